# shell-buffers-range

**As it stands:** fixed. The shell held a whole range in memory before it printed any, and overran its timeout.

**Found by** a review of the shell.

**How it showed.** Listing 300 MB with `--timeout 3s` printed nothing, and failed after 10.3 s with 1.2 GB in memory.

**Cause.** The rows were fetched and formatted inside the transaction, with nothing to interrupt the formatting.

**Fix.** A range of over 8 MiB or 200,000 rows is [printed as it is read](../../crates/cli/src/commands/shell/listing.rs), from a snapshot, and `--timeout` bounds the whole listing.

**Test.** `a_long_range_is_printed_as_it_is_read_and_at_one_version`.

**Cost.** The start of a long range is read twice. A listing that fails may have printed some rows.
