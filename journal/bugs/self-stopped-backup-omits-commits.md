# self-stopped-backup-omits-commits

**As it stands:** fixed. After a plain `detach` of a standby that had tenants and was out of reach, its backup restored times whose commits only the primary had.

**Found by** an independent test of the fixes for standbys, on real processes.

**Cause.** Since the fix of [unheard-detach-undoes-revocation](unheard-detach-undoes-revocation.md) such a site stops by itself, which led into [stopped-backup-looks-fresh](stopped-backup-looks-fresh.md).

**Fix and test.** Those of that bug: `the_backup_of_a_stopped_site_restores_no_later_time`.
