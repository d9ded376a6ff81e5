# Packages, and the Python binding

**As it stands:** a release is `0.PROTOCOL.N`. `scripts/package` builds a Debian package for servers, one for clients, a tarball and a wheel. The wheel's module binds the Rust client and layers with PyO3, and the C library lies beside it.

## The problem

A new user had nothing to install. The C library came only with the server, and needed `LD_LIBRARY_PATH`. The layers existed only in Rust, so a Python service had to write the record format again, and got its header wrong.

## The binding

A call polls its future on the caller's thread with the GIL, and parks without it. So a schema's functions are plain calls, the network thread never needs the GIL, and no future has to be `Send`.

| not taken | why |
|---|---|
| The layers in Python, on FoundationDB's binding | Every rule twice, and the two would drift apart |
| The layers behind more C functions, on that binding's transactions | The wheel would not work alone, and each callback would pass through `ctypes`. The price of the choice is that one transaction cannot mix `fdb` and the layers |
| Polling on the network thread | Each `encode` would take the GIL there, and hold up every other transaction |
| `asyncio` methods | A second copy of each call. `to_thread` does for now |
| maturin | It builds with features of its own, so the suite would compile everything twice. `wheel pack` takes the libraries that are built |
| Inferring an index's type from its entries | An empty index has none. So [a query of the wrong type](bugs/second-page-is-empty.md) would again find nothing in silence |

`import ledgerline` only loads `libfdb_c.so`. The binding then asks for that name, and the loader matches it by its soname. That was tried with the bindings 7.3.79, 7.4.8 and 8.0.1.

The client's Debian package takes the system's folders, and the server's keeps its own copy in `lib/ledgerline`. Had the server's depended on the other, `dpkg --install` of it alone would fail, and it could not stay beside FoundationDB's.

The suite builds the guide's Rust program from a git URL, which cargo cannot match with the workspace's build. Unoptimised, that and the wheel's tests take about 140 s of a core.

## What binding the layers found

| found | now |
|---|---|
| `AnyValue` could hold neither an integer from 2^63 up nor a UUID, and recursed without a limit | It is a type of our own |
| A timeout around `take` could waste a delivery, and one around `next_changes` miss changes that were there | `take_within` and `changes_within` always end with a look |
| A time of expiry that was a float was never due | The save is refused |
| Blobs could not be listed, nor dead letters paged | `list`, `dead_letters_after` |
| Tombstones stayed for ever | [They are purged](record-layer.md#purging-tombstones) |

[The record layer's costs](record-layer.md#costs) has the timings from both languages.
