# `export` replaced a file that it had not written

**As it stands:** fixed. An export replaces its target only when it goes on with one that had begun.

An export to one file keeps its parts in `FILE.parts`, and took that folder as proof that `FILE` was its own. But an attempt that fails early, as on a
mistyped `--snapshot`, leaves the folder empty. A file that got the name afterwards was replaced by the next export, without a word.
The proof is now the folder's `_export.json`. `an_export_goes_on_after_an_interruption_and_is_loaded_only_if_it_is_whole` has the case.
