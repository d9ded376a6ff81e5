# second-page-is-empty

**As it stands:** fixed. `index_between` from `(value, last_id + 1)` silently found nothing.

**Found by** writing a note service from the guide.

**Cause.** A bound is a value, so that one was packed as a nested tuple, which sorts apart from all text. The same befell any bound of the wrong type, and `index_equal` with the first elements of a tuple.

**Fix.** `page` takes a continuation, and `index_prefix` the first elements. A query that finds nothing is refused if no value of the type that it reads could lie between its bounds (`can_hold` in `layers/src/records/query.rs`).
A reader of `AnyValue`, and `total`, name no type, and so get no such check. In Python each index declares its type, and every bound and saved value is held against that.

**Test.** `bounds_that_could_never_find_an_entry_are_refused`.
