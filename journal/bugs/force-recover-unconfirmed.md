# force-recover-unconfirmed

**As it stands:** fixed. `force-recover` and `declare-lost` show what they would do, and change nothing without `--yes` or an answer at a terminal.

**How it showed.** Where every lost shard could go back to a former owner, `force-recover` changed the map unasked, although its help said otherwise. No data was lost.
`declare-lost` asked only at a terminal, and went on in a script.

**Cause.** Each command had its own prompt, and the write-off asked only if it gave keys up.

**Fix.** Both use `terminal::Consent`. The plan lists the ranges that go back, each with its node.

**Tests.** `a_declaration_needs_a_yes_and_behind_a_forwarder_the_name_of_the_machine_too`, and `an_excluded_machine_with_the_only_copy_is_not_drained_and_gets_it_back`.

**Cost.** A script that runs `declare-lost` needs `--yes`.
