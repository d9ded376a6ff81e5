# mapped-range-tuples

**As it stands:** fixed.

**How it showed.** An index entry whose value was 20,000 bytes of `0x05` ended the reading process with SIGSEGV. A record with the id 2^64 - 1, as the Python binding packs it, was not found.

**Cause.** The mapper unpacked the key and the value of every entry, which recurses for each nested tuple, and packed the chosen elements anew, which may give other bytes. Its template went the same way.

**Fix.** `packed_elements`, in the layers, finds where elements end with a loop and a count of the depth. The mapper copies their bytes, and looks only at a side that it names.
The console also unpacks stored keys, but only their first 256 bytes.

**Tests.** `no_depth_of_nesting_overflows_the_stack` and `elements_keep_the_bytes_that_their_binding_gave_them`. Earlier tests packed their tuples with the same library that unpacked them.

**Cost.** The C API now depends on the layers' crate. Text that is not UTF-8 is no longer an error in a tuple.

**Second reader.** Mapped 12,000 random entries that the Python binding had packed, with every type, nesting, and integers of up to 255 bytes. Each found its record.
Of 1,500 values that were mostly cut or changed, each gave an answer or error 2030 or 2042.
