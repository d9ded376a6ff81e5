# shell-line-ends

**As it stands:** fixed. The shell took a lone carriage return for a space, and refused a script with a byte order mark.

**Found by** a review of the shell.

**How it showed.** `range` and `exit`, with a carriage return between them, listed the keys from `exit` on.

**Cause.** `escape::split` ended statements only at `;` and line feeds.

**Fix.** A carriage return ends one too, a byte order mark is skipped, and a script that is not UTF-8 is told so.

**Test.** `a_script_is_read_however_it_was_saved_or_is_refused_with_the_cause`.

**Cost.** None.
