# damaged-parquet-panics

**As it stands:** fixed. One flipped bit made an import panic, before it wrote anything.

**Found by** an independent test of exports.

**Cause.** The Parquet library panics at some damage.

**Fix.** Reading catches that, and reports the file as damaged.

**Test.** `no_flipped_bit_in_the_header_of_a_parquet_page_makes_an_import_panic`.

**Cost.** None.
