"""Somebody with no certificate: `stranger.py ATTACK SECONDS HOST...`. It prints how many connections it made."""

import asyncio
import contextlib
import os
import resource
import ssl
import sys

GREETING = b"ledger:t"  # What a caller says before its TLS handshake.


def client_hello():
    context, out = ssl.create_default_context(), ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), out, server_hostname="node").do_handshake()
    return out.read()


def unfinished(length):
    """All but the end of a ClientHello."""
    hello = (b"\1" + length.to_bytes(3, "big") + bytes(length))[:-100]
    records = [hello[at : at + 16_384] for at in range(0, len(hello), 16_384)]
    return b"".join(b"\x16\3\1" + len(it).to_bytes(2, "big") + it for it in records)


def pages(*paths):
    return b"".join(b"GET %s HTTP/1.1\r\nHost: node\r\n\r\n" % it for it in paths) * 20


# The port, what is sent, the connections to each node at once, and whether each stays until it is closed.
ATTACKS = {
    "silence": (4500, b"", 3000, True),
    "short-hellos": (4500, GREETING + unfinished(7000), 3000, True),
    "long-hellos": (4500, GREETING + unfinished(65_000), 1000, True),
    "hellos": (4500, GREETING + client_hello(), 200, False),
    "noise": (4500, GREETING + os.urandom(50_000), 200, False),
    "pages": (9500, pages(b"/health", b"/ready", b"/metrics", b"/"), 100, False),
    "unfinished-pages": (9500, b"GET /metrics HTTP/1.1\r\nX: " + b"x" * 60_000, 3000, True),
}


async def main(attack, seconds, *hosts):
    (port, data, count, stays), made = ATTACKS[attack], 0

    async def call(host):
        nonlocal made
        while True:
            try:
                reader, writer = await asyncio.open_connection(host, port)
            except OSError:
                await asyncio.sleep(0.1)
                continue
            made += 1
            with contextlib.suppress(OSError, EOFError):
                writer.write(data)
                await (reader.read() if stays else reader.readexactly(500))
            writer.transport.abort()

    print("connected", flush=True)
    calls = [asyncio.create_task(call(host)) for host in hosts for _ in range(count)]
    await asyncio.wait(calls, timeout=float(seconds))
    print(made, "connections", flush=True)
    os._exit(any(it.done() for it in calls))


resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
asyncio.run(main(*sys.argv[1:]))
