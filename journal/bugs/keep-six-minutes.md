# keep-six-minutes

**As it stands:** fixed. One parser each reads every duration and size that a user types (`cli/src/units.rs`). `expire` says which moments will go, and needs a yes.

**How it showed.** To restic, `6m` is six months. Here it deleted all but six minutes.

**Siblings.** humantime reads `1 30s` as 130 s, and a timeout of `10M` as ten months. bytesize reads a rate of `100Mb` as bytes, and `1.5` as one byte, and saturates. All are now refused, with the form to write.

**Wrong guess.** The first fix refused a bare `m`, and sizes such as `8G`, in every flag. A node with `--memory 8G` would then have stopped starting after an upgrade, for no gain. Only `--keep` and `--hold-limit` refuse `m`.

| who must say yes | outcome |
|---|---|
| Everybody | The guide's daily `expire --keep 14d` from cron would stop working |
| Only a user at a terminal | A script with `14s` for `14d`, or a digit too many in `--before`, deletes everything |
| Everybody but a script that keeps a day or more by `--keep` | Chosen |

**Tests.** Those of `units.rs`, and the slips in `a_store_that_is_down_shows_in_status_and_leaves_no_gap`.

**Cost.** A node with `--hold-limit 30m` does not start until that says `30min`.
