# Keeping the tree readable, and its tests quick

**As it stands:** what can be checked about the tree is a test. `crates/tidy` fails on a cycle between sibling modules of the client or the server, a broken link, a
guide that names a missing file, or a journal entry that does not open like this one. `cli/tests/documents.rs` runs the tutorial and the README's session. [ci-time.md](ci-time.md) tells how the tests are run now.

## The problem

At 1aea678 the code had over twenty metaphors of its own, comments without subjects, six files in a cycle around storage's `Server`, and 1.2 assertions in 1,000 lines of the server.
The tutorial that came next was never run by a test. With its first build, CI had grown to 806 s.

## Cycles

We count siblings only: two modules of one parent, each with all below it, that name each other's items, directly or through others. A name that the parent re-exports counts
for the module that defines it, or a `pub use` would hide any cycle. After the client's `Cluster` and storage's `Server` were split, the test found four more, in the log (two), the planner, and between `host` and `health`.

A child that uses its parent's type does not count. So `impl Proxy`, `impl Log`, `impl Planner`, `impl Controller` and `impl Store` are each still spread over several files that call each other's methods, and
the test cannot see that. Counting those would mean splitting each by ownership, as was done for the first two. We have not.

## Documents

The tutorial's shell blocks run in one `bash -e`, and the text block after each must appear in its output. The test replaces only the build, the folder and the ports. To be testable on a busy machine, the
tutorial had to stop sleeping for things: it now polls, and stops the backup before it restores. Commands that need real machines cannot be run, so their subcommands and options are checked against `--help`.

## The suite's time

Cargo runs test binaries one after another. At about 57a806a on 32 cores they took 415 s, most of it with most cores idle:

| binary | seconds | queue |
|---|---|---|
| the fault harness; the operations tests | 137; 51 | first |
| the bindings; the engine; the client; the others | 65; 24; 15; 17 | second |
| fresh seeds; the server and the models; the stories; the fuzzer | 46; 33; 25; 3 | simulated, at the lowest priority |

The first two never overlap, since each needs the machine most. On fewer than eight cores, or with arguments, cargo runs them in turn as before.
We did not try cargo-nextest. It gives each test a process of its own, which would undo the lock by which the bindings' tests take turns.
