# anyhow-body-is-not-retried

**As it stands:** fixed. A retryable error from a layer ended `try_run` if the body returned `anyhow::Error`.

**Found by** an independent test of clients and layers.

**How it showed.** A paused application got `TooOld` from `try_run`.

**Cause.** The loop looks for the client's error in the chain of causes, and `#[error(transparent)]` leaves it out of that.

**Fix.** The errors of the layers and of feeds give the client's as their source.

**Test.** `the_retry_loop_finds_a_layers_error_inside_anyhow`.

**Cost.** A program that prints the whole chain shows that message twice.
