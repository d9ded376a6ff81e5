# The pause when a machine fails

The design is in [generations.md](generations.md). The targets: at 70% of the top rate, no gap in commits over
150 ms after a kill or 1 s after a freeze, and no save slower than three times that.

`cargo bench -p ledgerline-cli --bench scenarios -- failover --rate 18000`: Quillbox on 16 nodes with default
settings, on an idle 32-core VM, at bf37c7c. Each fault once; each node is away for three seconds. No error reached
the application, and the audit passed. A role shares its node with others, so a row may hit more than it names.

| node that fails | gap after a kill | slowest save | gap after a freeze | slowest save |
|---|---|---|---|---|
| log | 22 ms | 80 ms | 413 ms | 556 ms |
| sequencer | 29 | 119 | 503 | 729 |
| proxy | 37 | 87 | 446 | 694 |
| resolver | 24 | 69 | 536 | 929 |
| controller | 21 | 57 | 507 | 876 |
| coordinator | 12 | 50 | 27 | 115 |
| storage | 47 | 72 | 26 | 227 |
| distributor | 22 | 51 | 409 | 646 |
| two logs | 35 | 83 | **819** | about 2 s |
| controller and sequencer | 40 | 76 | 569 | 801 |
| controller and log | 16 | 58 | 565 | about 1 s |
| proxy and log | 18 | 41 | 488 | 752 |
| two storage servers | 14 | 60 | 12 | 52 |

An earlier run, on 7 nodes that shared 8 cores with the clients at 4,000 saves a second (73e8515), had a longest gap of
122 ms after a kill and 508 ms after a freeze. On a badly overloaded machine we once saw 155 ms after a kill.

A recovery itself takes 3 to 15 ms, so after a freeze nearly all of the pause is the 400 ms of patience. Lowering that
would be easy, and we did not: at saturation on a shared disk, single syncs of over 100 ms are ordinary.

Two frozen logs take two patiences. The likely reason, which we did not confirm: a complaint names only one of them, so
the first attempt to recover can recruit the other before its heartbeat has timed out.

Partitions and power cuts on separate machines are in [scale.md](scale.md).

## No recovery without a fault

Ten minutes at saturation (1,000 clients in a closed loop, 16,900 saves a second, five nodes and the clients on one
8-core VM, ad447cb) caused no recovery. The longest gap in commits was 222 ms.

## Stopping cleanly

`-- rolling --nodes 6 --rate 8000`, with TLS, four times on that VM at ad447cb: the longest gaps were 27, 54, 56 and
33 ms, and no error reached the application.
