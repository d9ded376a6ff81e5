# Changes to fault tests, from eca5f8b1 to 05a162ac

**As it stands:** the three that are marked weaker here have been restored, by d57fffa5, 5d091548 and d19cd20e. [The status](status.md) has the later changes.

A second reader read all of these, and ran none. † marks a change that was not in a commit of its own. The three restorations and the story of restarts with whole disks came after that reading.

| commit | change | verdict |
|---|---|---|
| def6faff † | The engine's crash test of deltas demands over 300 writes that flush a delta, in place of 400, and its message does not say so. | Was weaker. fa525963 has restored 400, with more seeds |
| b75a7664 † | The mutant `dismissed-proxy-awaited` is deleted because no story catches it, while its rule stays in the client. | **Weaker.** Nothing demands that a client stop waiting for a dismissed proxy. Restore it, with a story whose client still reaches a proxy that the cluster cannot |
| a4031fa3 | The simulator and both harnesses run `confirm-start` when the status asks and three machines have stopped, within the same time limits. | **Weaker:** they help even if every disk is whole. One new story demands that such restarts need no word. They should help only after a disk was emptied or damaged |
| 4ef66997 † | The reader beside a frozen proxy meets 1,000 candidates 150 ms old, in place of 64 that are 25 ms old. | Was weaker in part. 457fc372 plays both cases |
| 0a82c24e † | One model of the pipeline replaces those of fences and of moving ranges. | **Weaker in part:** no model has the look that follows a fence. 6c7db7ec has restored the two moves of ranges |
| a4031fa3, 29c659cb | Two known failures must now pass: retired coordinators do not serve, and a blank witness confirms no replaced primary. | Stricter |
| 68e43e97 | A moved file's second link need not keep its old bytes, but its old name must be able to return and be removed without harm. | Removed with its mechanism, the copy before reuse. The rest is as strict |
| d7600049 | A large cluster must have its roles before a sudden load, keep them, and commit within half a second, on the same machines and load. | Stricter. Growth in a surge is removed with its mechanism |
| 89e7e45b | Two queries beside an older release's record must give exact answers in place of failing, and a story of mixed releases is added. | Stricter. On real processes the mixed story replaces the plain one, so a builder there may end with `IndexNotBuilt` |
| 9eafea1a | A second save or a load after a save must succeed with the right record and entries, in place of failing. | As strict |
| 25f6ea34 | The story of two largest commits delays the logs' word at the proxies, which now receive it, with the same sizes and assertions. | As strict |
| c56eecfe, 0f3be635, da9ef23d † | The tests and five mutants of nodes, clients and layers of protocol 11 are deleted. | Removed with their mechanism |
| 3614738b | A stop and restart from the last release under load replaces the rolling upgrade from it, and the rolling upgrade to the next release stays. | Only adds |
| 736d1930 †, 3a1de68c † | Unit tests of the sequencer's wait for logs, of stamped keys and of surges are deleted or rewritten. | Removed with their mechanism. Their mutants stay |
| 167f4636 | Three stories forge an earlier release's rows in their new place. | As strict |
| 9c728f56 | A story of leaps is renamed. | As strict |
| a0c753c6 | The engine's twin checks 108 bytes of metadata in place of 8. | Stricter |
| cc64f719 † | Quillbox's audit must notice a lost row "since", and a save has fewer mutations. | Stricter |
| 1533b076, 34901819 | The same seeds are played on more cores, and fresh seeds stay at 100 for each core. | As strict |
| c75b404b †, f3309743 †, 6bef6810 † | Stories and the engine's tests move to other crates with the same bodies, limits and seeds. | As strict |
| 5dd9986d †, 9db8facc †, 63ba2fa0 †, 7ccfb0c9 † | The new runner runs every test binary of the workspace and the doctests, and a job that never starts fails the run. | As strict in tests and limits. Real-process tests now have cores of their own, so they meet less stray load |
| 5dd9986d †, dcfbd340 † | A mutant that runs out of time fails in place of being skipped, and mutants also meet contended seeds. | Stricter |
| adb8203b †, def6faff †, 8f9e7eec † | The tests of deltas and of layouts follow the new flushes, merges and metadata, with the same checks of rows. | As strict, but for the first row |
| cc91dfa1 †, 759db880 † | Two cases of the new model are reshaped, and the versionstamp's has a third payload and a second check in place of one fault. | As strict for the flaws that they must catch |
| 35d9c65c †, 9ba0ad04 †, dc4160fd †, 2017af21 †, and mutants brought up to date † | The simulator keeps its memory, names a hung seed, and follows changed types and code. | As strict |
| 53d09370, 10db4866, 91c85f33, 36f3fe74, 06903d77 | A sparse load, the last release's folders, contended seeds, stalls on real processes and a story of another boot are added. | Only adds |
| 3603b530, 21183e1a, 36e163e5, 17cac287, 39e4d337, 3db35d4a, 93e365a0, e0fb036f, 87edd436, a7da129c, 8a8ddde9, c8a99639, 0953ab94, f71eb8cf, 2740a5b8, ba5e6eee, b89401cd, 6aa1841e, 58224fc5 and others, all † | New stories, tests and mutants come with their features and fixes. | Only adds |
