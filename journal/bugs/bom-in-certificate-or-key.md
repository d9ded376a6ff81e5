# bom-in-certificate-or-key

**As it stands:** fixed. A certificate or a backup's key was refused once an editor had given it a byte order mark.

**Found by** an independent test of the operator's tools, on 262b3e54. The messages spoke of a foreign file, and of "another key".

**Cause.** The mark hid the certificate file's first line, and counted as part of the key.

**Fix.** `read_secret` drops it. A backup that was begun with a marked key needs the mark, so a key is tried both ways against the backup's label.

**Tests.** `a_byte_order_mark_is_no_part_of_a_certificate_file` and `a_key_fits_its_backup_with_or_without_a_byte_order_mark` failed before.

**Cost.** None that is known.
