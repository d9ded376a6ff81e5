# keep-six-minutes

**As it stands:** fixed. One parser each reads every duration and size that a user types (`cli/src/units.rs`). `expire` says which moments will go, and needs a yes.

**How it showed.** To restic, `6m` is six months. Here it deleted all but six minutes.

**Siblings.** humantime reads `1 30s` as 130 s, and a month as 30.44 days. bytesize reads `2G` as 7% less than Docker does, `100Mb` as bytes, and `1.5` as one byte, and saturates. All are now refused, with the form to write.

| who must say yes | outcome |
|---|---|
| Everybody | The guide's daily `expire --keep 14d` from cron would stop working |
| Only a user at a terminal | A script with `14s` for `14d`, or a digit too many in `--before`, deletes everything |
| Everybody but a script that keeps a day or more by `--keep` | Chosen |

**Tests.** Those of `units.rs`, and the slips in `a_store_that_is_down_shows_in_status_and_leaves_no_gap`.

**Cost.** A node whose flags have `10m` or `8G` does not start until they say `10min` or `8GiB`.
