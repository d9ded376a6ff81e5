#!/usr/bin/env python3
"""Random histories of the commit pipeline in README.md, with recoveries.

    model.py [SEEDS [RULE...]]    checks the design, and then that it fails without each rule

Messages are delayed, reordered and lost. Any role may freeze. Logs restart, and two of each team may get an old or
empty disk. An old generation runs on for as long as its logs let it. Each cut has one batch, whose number is its
version. Keys are points. Not modelled: past maps of resolvers, chunks, versionstamps, turns, Paxos, a standby.
"""

import collections
import multiprocessing
import random
import sys
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

RULES = {
    "V1 fresh round": "a reader joins a round that has left",
    "V2 three answer": "two order logs are enough",
    "V3 median": "the lowest of three answers is taken",
    "V4 committed": "the version is given before three order logs have it",
    "C1 pending writes refuse": "reads are compared with ordered writes only",
    "C2 writers wait": "a writer passes a pending reader",
    "C3 only cuts end pending": "pending entries time out",
    "C3 cuts in order": "a resolver takes cuts as they come",
    "C4 every resolver": "one resolver's consent is enough",
    "C4 withdrawal is final": "a late verdict has a withdrawn transaction ordered",
    "C5 dismissed proxy": "its orders are still taken",
    "C5 old routing": "orders checked under it are still taken",
    "C6 floor for commits": "a new resolver passes older reads",
    "C6 floor for probes": "a new resolver proves older bases",
    "C6 proof reaches version": "a lagging resolver's proof counts",
    "D1 synced payload": "a log answers from memory",
    "D1 three holders": "two are enough",
    "D2 common holders": "a batch's payloads may be on different logs",
    "D3 three order logs": "two syncs commit a cut",
    "D3 no gaps": "an order log reports the highest cut that it has",
    "D4 kept until filed": "a payload is dropped once it is committed",
    "D4 cuts kept until filed": "a cut is dropped once it is committed",
    "D4 three files": "two logs file a batch",
    "D5 seal reports filed": "it reports the committed mark",
    "R1 order witness": "one order log is enough",
    "R1 unbroken witnesses": "two restarted logs are enough",
    "R1 restart seals": "a restarted log goes on",
    "R2 seal assembles": "recovery looks only at batches that logs have made",
    "U1 fence first": "the logs are searched at once",
    "U1 dismissal is unknown": "a dismissed proxy's commits count as refused",
}
KEYS, TEAMS, PARTS = range(6), 2, 2


class Violation(Exception):
    pass


class Obj:
    """A record with any fields, equal only to itself."""

    def __init__(self, **fields: object) -> None:
        self.__dict__.update(fields)

    if TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any: ...
        def __setattr__(self, name: str, value: object) -> None: ...


Generation = Obj
Proxy = Obj
Resolver = Obj
Log = Obj
Disk = Obj
Transaction = Obj
Check = Obj
Payload = Obj
Cut = Obj
Round = Obj
Recovery = Obj
Batches = list[list[Transaction]]
Stats = collections.Counter[str]


def need(fact: object, what: str) -> None:
    if not fact:
        raise Violation(what)


class World:
    def __init__(self, seed: int, without: str | None) -> None:
        self.r, self.without, self.acked, self.step = random.Random(seed), without, 0, 0
        self.mail: dict[int, list[tuple[object, Callable[..., object], tuple[object, ...]]]] = collections.defaultdict(
            list
        )
        self.frozen: dict[object, int] = {}
        self.history: Batches = []
        self.committed: dict[Transaction, int] = {}
        self.refused: set[Transaction] = set()
        self.txns: list[Transaction] = []
        self.stats = Stats()
        self.generations: list[Generation] = []
        self.sealing: Recovery | None = None
        pick = self.r.choice  # each seed has its own mix of troubles
        self.loss, self.late, self.sync_time, self.filing = (
            pick([0, 0, 0.01, 0.05]),
            pick([0, 0.03, 0.15]),
            pick([2, 2, 25]),
            pick([0.02, 0.3]),
        )
        self.staged_on = pick([3, 4, 4])  # a proxy may leave out a log that is behind
        self.faults = {
            f: pick([0, 0, 1, 3])
            for f in (
                self.freeze,
                self.restart,
                self.power_cut,
                self.replace_resolver,
                self.dismiss_proxy,
                self.begin_recovery,
            )
        }
        self.open([])

    def rule(self, name: str) -> bool:
        assert name in RULES
        return name != self.without

    def after(self, delay: int, to: object, handler: Callable[..., object], *args: object) -> None:
        self.mail[self.step + 1 + delay].append((to, handler, args))

    def send(self, to: object, handler: Callable[..., object], *args: object) -> None:
        if self.r.random() >= self.loss:
            self.after(self.r.randrange(60 if self.r.random() < self.late else 2), to, handler, *args)

    def open(self, batches: Batches) -> None:
        """A generation that begins after `batches`, each a list of the transactions that committed."""
        n = len(batches)
        g = Obj(
            base=batches,
            cuts={},
            last=n,
            filed=n,
            files={},
            synced={},
            orders=[],
            withdrawn=[],
            closed=[],
            dismissed=[],
            routing=0,
            proxies=[],
        )

        def log(team: int) -> Log:  # `memory` and each of `disks`: payloads, cuts, batches and the filed mark
            state = Obj(payloads={}, cuts={}, batches={}, filed=n)
            return Obj(
                g=g,
                team=team,
                sealed=False,
                kind="unbroken",
                bad=False,
                memory=state,
                disks=[self.copy(state)],
                known={},
                committed=n,
                writing=False,
                waiters=[],
            )

        g.teams = [[log(t) for _ in range(4)] for t in range(TEAMS + 1)]
        g.order_team, g.resolvers = g.teams[TEAMS], [self.resolver(g) for _ in range(PARTS)]
        g.proxies += [self.proxy(g) for _ in range(2)]
        self.generations.append(g)

    def copy(self, s: Disk) -> Disk:
        return Obj(payloads=dict(s.payloads), cuts=dict(s.cuts), batches=dict(s.batches), filed=s.filed)

    def resolver(self, g: Generation) -> Resolver:
        return Obj(
            floor=g.last, checked=g.last, routing=g.routing, early={}, writes={}, pending={}, waiting=[], gone=set()
        )

    def proxy(self, g: Generation) -> Proxy:
        return Obj(
            g=g, commits=[], readers=[], rounds=[], payloads=[], synced={}, committed=len(g.base), is_dismissed=False
        )

    def some_proxy(self) -> Proxy:
        g = self.r.choice(self.generations[-2:]) if self.r.random() < 0.4 else self.generations[-1]
        proxies: list[Proxy] = g.proxies[-3:] if self.r.random() < 0.3 else g.proxies[-2:]
        return self.r.choice(proxies)

    # The checker. What is committed is shown by storage, and must never be taken back.
    def publish(self, batches: Batches) -> None:
        common = min(len(batches), len(self.history))
        need(batches[:common] == self.history[:common], "P1: a committed batch changed")
        for batch in batches[common:]:
            self.history.append([])
            for t in batch:
                need(t not in self.committed, "P4: committed twice")
                need(t not in self.refused, "a refused commit was revived")
                later = [u for it in self.history[t.version :] for u in it] if t.reads else []
                need(not any(k in u.writes for u in later for k in t.reads if k in KEYS), "P3: a read was overwritten")
                self.history[-1].append(t)
                self.committed[t] = len(self.history)

    def snapshot(self, key: int, version: int) -> list[Transaction]:
        return [t for batch in self.history[:version] for t in batch if key in t.writes][-1:]

    # Clients
    def begin(self) -> None:
        t = Obj(
            key=self.r.choice(KEYS),
            floor=self.acked,
            state="asking",
            version=None,
            base=self.r.randint(max(0, len(self.history) - 8), len(self.history)),
        )
        t.reads = {t: 1, t.key: 1} if self.r.random() < 0.8 else {t: 1}  # `t` itself stands for its fence key
        t.writes = {self.r.choice([t.key, self.r.choice(KEYS)]): 1}
        self.txns.append(t)
        p = self.some_proxy()
        self.send(p, self.on_reader, p, t)

    def on_granted(self, t: Transaction, version: int, proof: int | None) -> None:
        need(version >= t.floor, "P2: a read version misses an earlier commit or read")
        need(version <= len(self.history), "P2: a read version is not committed")
        if proof is not None and t.base <= version and (version <= proof or not self.rule("C6 proof reaches version")):
            need(self.snapshot(t.key, t.base) == self.snapshot(t.key, version), "P2: an early read is stale")
            self.stats["early reads"] += 1
        if any(self.history[self.acked : version]):
            self.acked = max(n + 1 for n in range(version) if self.history[n])
        t.version, t.state, t.proxy = version, "committing", self.some_proxy()
        self.send(t.proxy, t.proxy.commits.append, t)

    def on_outcome(self, t: Transaction, version: int | None) -> None:
        if t.state == "fence":
            return self.search(t.attempt) if version else None
        t.state = "done"
        need(self.committed.get(t) == version, "P4: a wrong outcome")
        if version:
            self.acked = max(self.acked, version)
        else:
            self.refused.add(t)
        self.stats["commits" if version else "refusals"] += 1

    def doubt(self) -> None:
        t = self.r.choice(self.txns[-15:])
        if t.state != "committing":
            return
        if t.proxy.is_dismissed and not self.rule("U1 dismissal is unknown"):
            return self.on_outcome(t, None)
        if not self.rule("U1 fence first"):
            return self.search(t)
        p = self.some_proxy()
        self.send(p, p.commits.append, Obj(state="fence", attempt=t, reads={}, writes={t: 1}, version=None))

    def search(self, t: Transaction) -> None:
        self.stats["resolved"] += 1
        self.on_outcome(t, self.committed.get(t))

    # Proxies
    def on_reader(self, p: Proxy, t: Transaction) -> None:
        (p.rounds[-1].readers if p.rounds and not self.rule("V1 fresh round") else p.readers).append(t)

    def proxy_round(self, p: Proxy) -> None:
        g = p.g
        if p.readers:
            p.rounds.append(round := Obj(readers=p.readers[:], proofs={}, answers=[]))
            for t in p.readers:
                self.send(r := g.resolvers[t.key % PARTS], self.on_probe, r, p, round, t)
            for log in g.order_team:
                self.send(log, self.on_confirm, log, p, round)
            p.readers.clear()
        if p.commits:
            payload = Obj(
                proxy=p, team=self.r.randrange(TEAMS), holders=[], routing=g.routing, since=self.step, checks=[]
            )
            payload.checks = [Obj(t=t, proxy=p, payload=payload, awaited=0, passes=0, state="open") for t in p.commits]
            p.commits.clear()
            p.payloads.append(payload)
            for log in self.r.sample(g.teams[payload.team], self.staged_on):
                self.send(log, self.on_stage, log, payload)
            for c in payload.checks:
                for part, r in enumerate(g.resolvers):  # a fence goes to all resolvers, and is read at one
                    reads = [k for k in c.t.reads if (k if k in KEYS else c.t.key) % PARTS == part]
                    writes = [k for k in c.t.writes if k not in KEYS or k % PARTS == part]
                    if reads or writes:
                        c.awaited += 1
                        self.send(r, self.on_check, r, c, reads, writes)
        for payload in p.payloads[:]:
            ready = [c for c in payload.checks if c.state == "open" and self.has_passed(c)]
            if ready and len(payload.holders) >= (3 if self.rule("D1 three holders") else 2):
                for c in ready:
                    c.state = "ordered"
                self.send(g, g.orders.append, Obj(payload=payload, checks=ready, holders=set(payload.holders)))
            if self.step > payload.since + 25 and self.r.random() < 0.1:
                for c in payload.checks:
                    self.withdraw(c)
            if all(c.state in ("withdrawn", "answered") for c in payload.checks):
                if self.without != "C4 withdrawal is final":
                    p.payloads.remove(payload)
                self.send(g, g.closed.append, payload)
        if self.r.random() < 0.5:  # committed cuts ride to the logs
            for log in self.r.choice(g.teams[:TEAMS]):
                self.send(log, self.on_committed, log, p.committed)

    def has_passed(self, c: Check) -> bool:
        return bool(c.passes == c.awaited or c.passes and not self.rule("C4 every resolver"))

    def withdraw(self, c: Check) -> None:
        if c.state != "open":
            return
        c.state = "withdrawn"
        self.send(c.t, self.on_outcome, c.t, None)
        self.send(c.proxy.g, c.proxy.g.withdrawn.append, c)

    def on_verdict(self, c: Check, passes: bool) -> None:
        if not passes:
            return self.withdraw(c)
        c.passes += 1
        if c.state == "withdrawn" and c.passes == c.awaited and not self.rule("C4 withdrawal is final"):
            c.state = "open"

    def on_synced(self, p: Proxy, log: Log, number: int, asked: Round | None) -> None:
        g = p.g
        p.synced[log] = max(p.synced.get(log, 0), number)
        if asked and len(asked.answers) < 3:
            asked.answers.append(number)
        committed = sorted([0] * 4 + list(p.synced.values()))[-3 if self.rule("D3 three order logs") else -2]
        if committed > p.committed:
            self.publish(g.base + [self.content(g.cuts[n]) for n in range(len(g.base) + 1, committed + 1)])
            for n in range(p.committed + 1, committed + 1):
                for outcome, checks in (
                    (n, [c for o in g.cuts[n].orders for c in o.checks]),
                    (None, g.cuts[n].withdrawn),
                ):
                    for c in checks:
                        if c.proxy is p and c.state == "ordered":
                            c.state = "answered"
                            self.send(c.t, self.on_outcome, c.t, outcome)
            p.committed = committed
        for round in p.rounds[:]:
            if len(round.answers) < (3 if self.rule("V2 three answer") else 2):
                continue
            version = sorted(round.answers)[1 if self.rule("V3 median") else 0]
            if version > p.committed and self.rule("V4 committed"):
                continue
            p.rounds.remove(round)
            for t in round.readers:
                self.send(t, self.on_granted, t, version, round.proofs.get(t))

    def content(self, cut: Cut) -> list[Transaction]:
        return [c.t for o in cut.orders for c in o.checks]

    # Resolvers
    def on_probe(self, r: Resolver, p: Proxy, round: Round, t: Transaction) -> None:
        if r.writes.get(t.key, 0) <= t.base and (t.base >= r.floor or not self.rule("C6 floor for probes")):
            self.send(p, round.proofs.__setitem__, t, r.checked)

    def on_check(self, r: Resolver, c: Check, reads: list[object], writes: list[object]) -> None:
        if c.payload.routing > r.routing:
            return self.after(3, r, self.on_check, r, c, reads, writes)
        if c.payload.routing < r.routing or {c, c.payload, c.proxy} & r.gone:
            return self.send(c.proxy, self.on_verdict, c, False)
        too_old = reads and c.t.version < r.floor and self.rule("C6 floor for commits")
        is_pending = any(k in it.writes for it in r.pending.values() for k in reads) and self.rule(
            "C1 pending writes refuse"
        )
        if too_old or is_pending or any(r.writes.get(k, 0) > c.t.version for k in reads):
            return self.send(c.proxy, self.on_verdict, c, False)
        readers = [
            other
            for other, it in r.pending.items()
            if any(k in it.reads for k in writes) and self.rule("C2 writers wait")
        ]
        self.stats["writers that waited"] += bool(readers)
        r.pending[c] = Obj(reads=reads, writes=writes)
        r.waiting.append((c, readers))
        if not self.rule("C3 only cuts end pending"):
            self.after(30, r, r.pending.pop, c, None)
        self.release(r)

    def release(self, r: Resolver) -> None:
        for entry in [it for it in r.waiting if not any(other in r.pending for other in it[1])]:
            r.waiting.remove(entry)
            self.send(entry[0].proxy, self.on_verdict, entry[0], entry[0] in r.pending)

    def on_cuts(self, r: Resolver, cuts: list[Cut]) -> None:
        for cut in cuts:
            if cut.number <= r.checked or cut.number > r.checked + 1 and self.rule("C3 cuts in order"):
                continue
            r.checked = cut.number
            for c in (c for o in cut.orders for c in o.checks if c in r.pending):
                r.writes.update((k, cut.number) for k in r.pending.pop(c).writes)
            r.gone.update(cut.withdrawn, cut.closed, cut.dismissed)
            r.routing = max(r.routing, cut.routing)
            r.pending = {
                c: it
                for c, it in r.pending.items()
                if c.payload.routing == r.routing and not {c, c.payload, c.proxy} & r.gone
            }
        self.release(r)

    # The sequencer
    def sequencer_round(self, g: Generation) -> None:
        for _ in range(
            TEAMS if (g.orders or g.withdrawn or g.closed or self.r.random() < 0.1) and g.last - g.filed < 60 else 0
        ):
            g.last += 1
            cut = g.cuts[g.last] = Obj(
                number=g.last,
                orders=[],
                withdrawn=g.withdrawn[:],
                closed=g.closed[:],
                dismissed=g.dismissed[:],
                routing=g.routing,
            )
            g.withdrawn.clear()
            g.closed.clear()
            common = set(g.teams[g.last % TEAMS])
            for o in [o for o in g.orders if o.payload.team == g.last % TEAMS]:
                if (
                    o.payload.proxy in g.dismissed
                    and self.rule("C5 dismissed proxy")
                    or o.payload.routing != g.routing
                    and self.rule("C5 old routing")
                ):
                    cut.withdrawn += o.checks
                elif cut.orders and len(common & o.holders) < 3 and self.rule("D2 common holders"):
                    continue
                else:
                    cut.orders.append(o)
                    common &= o.holders
                g.orders.remove(o)

        # Streams, which send again from where their receiver is. A part may overtake another.
        def since(n: int) -> list[Cut]:
            return [g.cuts[it] for it in range(n + 1, g.last + 1)][self.r.random() < 0.1 :]

        for r in g.resolvers:
            if r.checked < g.last:
                self.send(r, self.on_cuts, r, since(r.checked))
        for log in g.order_team:
            if g.synced.get(log, 0) < g.last or self.r.random() < 0.2:
                self.send(
                    log, self.on_cut, log, since(g.synced.get(log, len(g.base))), g.filed, self.known_committed(g)
                )
        if self.r.random() < self.filing:
            committed = self.known_committed(g)
            for team in g.teams[:TEAMS]:
                for log in self.r.sample(team, self.r.choice([2, 4])):
                    self.send(log, self.on_append, log, committed, g.filed)

    def known_committed(self, g: Generation) -> int:
        return sorted([len(g.base)] * 4 + list(g.synced.values()))[-3]

    def on_filed(self, g: Generation, log: Log, numbers: list[int]) -> None:
        for n in numbers:
            g.files.setdefault(n, set()).add(log)
        while len(g.files.get(g.filed + 1, ())) >= (3 if self.rule("D4 three files") else 2):
            g.filed += 1

    # Logs
    def sync(self, log: Log, then: Callable[[Disk], None]) -> None:
        log.waiters.append(then)
        if not log.writing:
            log.writing, waiters, log.waiters = True, log.waiters, []
            self.after(
                self.r.randrange(self.sync_time), log, self.on_written, log, log.memory, self.copy(log.memory), waiters
            )

    def on_written(self, log: Log, memory: Disk, disk: Disk, waiters: list[Callable[[Disk], None]]) -> None:
        if memory is not log.memory:
            return
        log.disks.append(disk)
        log.writing = False
        for then in waiters:
            then(disk)
        if log.waiters:
            self.sync(log, lambda _: None)

    def on_stage(self, log: Log, payload: Payload) -> None:
        if log.sealed:
            return
        log.memory.payloads[payload] = True

        def answer(_: Disk | None) -> None:
            self.send(payload.proxy, payload.holders.append, log)

        if self.rule("D1 synced payload"):
            self.sync(log, answer)
        else:
            answer(None)

    def reach(self, disk: Disk) -> int:
        n: int = disk.filed
        if not self.rule("D3 no gaps"):
            return int(max(n, *disk.cuts, 0))
        n = max(n, getattr(disk, "dropped", 0))
        while n + 1 in disk.cuts:
            n += 1
        return n

    def on_cut(self, log: Log, cuts: list[Cut], filed: int, committed: int) -> None:
        if log.sealed:
            return
        m, g = log.memory, log.g
        m.filed = max(m.filed, filed)
        if not self.rule("D4 cuts kept until filed"):
            log.committed = max(log.committed, committed)
        m.cuts = {
            n: cut for n, cut in {**m.cuts, **{it.number: it for it in cuts}}.items() if n > max(m.filed, log.committed)
        }

        def tell(disk: Disk, dropped: int = log.committed) -> None:
            disk.dropped = dropped
            for p in g.proxies[-3:]:
                self.send(p, self.on_synced, p, log, self.reach(disk), None)
            self.send(g, lambda n: g.synced.__setitem__(log, max(n, g.synced.get(log, 0))), self.reach(disk))

        self.sync(log, tell)

    def on_confirm(self, log: Log, p: Proxy, round: Round) -> None:
        if not log.sealed:
            self.send(p, self.on_synced, p, log, self.reach(log.disks[-1]), round)

    def assemble(self, log: Log, cuts: list[Cut]) -> None:
        for cut in cuts:
            if cut.number % TEAMS == log.team and all(o.payload in log.memory.payloads for o in cut.orders):
                log.known[cut.number] = self.content(cut)

    def on_committed(self, log: Log, committed: int) -> None:
        if log.sealed:
            return
        m, g = log.memory, log.g
        log.committed = max(log.committed, committed)
        self.assemble(log, [g.cuts[n] for n in range(m.filed + 1, log.committed + 1)])
        spent = m.filed if self.rule("D4 kept until filed") else log.committed
        for cut in (g.cuts[n] for n in range(max(len(g.base), spent - 20) + 1, spent + 1)):
            for payload in [it for it in m.payloads if it in cut.closed or it.proxy in cut.dismissed]:
                del m.payloads[payload]

    def on_append(self, log: Log, committed: int, filed: int) -> None:
        if log.sealed:
            return
        self.on_committed(log, committed)
        log.memory.filed = max(log.memory.filed, filed)
        log.memory.batches.update(log.known)
        self.sync(log, lambda disk: self.send(log.g, self.on_filed, log.g, log, list(disk.batches)))

    # Faults, and the controller
    def freeze(self) -> None:
        g = self.r.choice(self.generations[-2:])
        roles = [g] + g.proxies[-2:] * 2 + g.resolvers * 2 + [log for team in g.teams for log in team] + g.order_team
        self.frozen[self.r.choice(roles)] = self.step + self.r.randrange(80)

    def restart(self, team: list[Log] | None = None) -> None:
        logs = team
        team = team or list(self.r.choice(self.generations[-1].teams))
        logs = logs or self.r.sample(team, self.r.choice([1, 1, 2]))
        for log in self.r.sample(logs, len(logs)):
            if (log.bad or sum(it.bad for it in team) < 2) and self.r.random() < 0.8:
                log.bad, log.disks = True, log.disks[: self.r.randint(1, len(log.disks))]
            log.kind = "blank" if len(log.disks) == 1 and log.bad and self.r.random() < 0.5 else "disk"
            log.memory, log.known, log.waiters, log.writing, log.sealed = (
                self.copy(log.disks[-1]),
                {},
                [],
                False,
                self.rule("R1 restart seals"),
            )
        if self.r.random() < 0.6:
            self.begin_recovery()

    def power_cut(self) -> None:
        for team in self.generations[-1].teams:
            self.restart(team)

    def replace_resolver(self) -> None:
        g = self.generations[-1]
        g.routing += 1
        g.resolvers[self.r.randrange(PARTS)] = self.resolver(g)
        self.stats["resolvers replaced"] += 1

    def dismiss_proxy(self) -> None:
        g = self.generations[-1]
        g.proxies[-2].is_dismissed = True
        g.dismissed.append(g.proxies[-2])
        g.proxies.append(self.proxy(g))
        self.stats["proxies dismissed"] += 1

    def begin_recovery(self) -> None:
        self.sealing = attempt = Obj(
            g=self.generations[-1], replies=[{} for _ in range(TEAMS + 1)], cuts=None, since=self.step
        )
        self.seal(attempt, attempt.g.order_team)

    def seal(self, attempt: Recovery, team: list[Log]) -> None:
        for log in self.r.sample(team, self.r.choice([2, 4, 4])):
            self.send(log, self.on_seal, log, attempt)

    def on_seal(self, log: Log, attempt: Recovery) -> None:
        log.sealed, m = True, log.memory
        if attempt.cuts and self.rule("R2 seal assembles"):
            self.assemble(log, attempt.cuts)
        mark = m.filed if self.rule("D5 seal reports filed") or log.team == TEAMS else max(m.filed, log.committed)
        self.send(
            self,
            self.on_sealed,
            attempt,
            log,
            Obj(kind=log.kind, filed=mark, cuts=list(m.cuts.values()), batches={**m.batches, **log.known}),
        )

    def has_witness(self, replies: dict[Log, Obj]) -> bool:
        kinds = collections.Counter(it.kind for it in replies.values())
        return (
            kinds["unbroken"] + (0 if self.rule("R1 unbroken witnesses") else kinds["disk"]) >= 2
            or len(replies) == 4
            and kinds["blank"] <= 2
        )

    def on_sealed(self, attempt: Recovery, log: Log, reply: Obj) -> None:
        g, replies = attempt.g, attempt.replies
        if attempt is not self.sealing or log.team == TEAMS and attempt.cuts is not None:
            return
        replies[log.team][log] = reply
        if log.team == TEAMS:
            if self.has_witness(replies[TEAMS]) or reply.kind == "unbroken" and not self.rule("R1 order witness"):
                attempt.cuts = [cut for it in replies[TEAMS].values() for cut in it.cuts]
                for team in g.teams[:TEAMS]:
                    self.seal(attempt, team)
            return
        if not all(map(self.has_witness, replies[:TEAMS])):
            return
        batches, self.sealing = list(g.base), None
        for n in range(
            len(batches) + 1, max(it.filed for team in replies for it in team.values()) + 1
        ):  # these stay in the retired logs
            copies = [it.disks[-1].batches[n] for it in g.teams[n % TEAMS] if n in it.disks[-1].batches]
            need(copies, "P1: a filed batch is on no disk")
            batches.append(copies[0])
        while copies := [
            it.batches[len(batches) + 1]
            for it in replies[(len(batches) + 1) % TEAMS].values()
            if len(batches) + 1 in it.batches
        ]:
            batches.append(self.r.choice(copies))
        need(
            not any(self.history[len(batches) :]) and len(batches) >= len(self.history),
            "P1: a recovery lost a committed batch",
        )
        self.publish(batches)
        self.open(batches)
        self.stats["recoveries"] += 1

    def is_awake(self, role: object) -> bool:
        return self.frozen.get(role, 0) <= self.step

    def run(self, steps: int = 400) -> Stats:
        r, moved = self.r, (0, 0)
        for self.step in range(steps):
            due = self.mail.pop(self.step, [])
            r.shuffle(due)
            for to, handler, args in due:
                if self.frozen.get(to, 0) > self.step:
                    self.mail[self.frozen[to]].append((to, handler, args))
                else:
                    handler(*args)
            if r.random() < 0.3:
                self.begin()
            if self.txns and r.random() < 0.1:
                self.doubt()
            for g in self.generations[-2:]:
                for p in g.proxies[-3:]:
                    if self.is_awake(p) and r.random() < 0.4:
                        self.proxy_round(p)
                if self.is_awake(g) and r.random() < 0.3:
                    self.sequencer_round(g)
            for fault, weight in self.faults.items():
                if r.random() < weight * (0.03 if fault == self.freeze else 0.002):
                    fault()
            if len(self.history) > moved[0]:
                moved = (len(self.history), self.step)
            if self.step > moved[1] + 40 and (not self.sealing or self.step > self.sealing.since + 25):
                self.begin_recovery()
                moved = (moved[0], self.step - 15)
        return self.stats


def search(job: tuple[str | None, range]) -> tuple[str | None, Stats | tuple[int, str]]:
    without, seeds = job
    total = Stats()
    for seed in seeds:
        try:
            total += World(seed, without).run()
        except Violation as v:
            return without, (seed, str(v))
    return without, total


if __name__ == "__main__":
    n, ok = int(sys.argv[1]) if len(sys.argv) > 1 else 4000, True
    rules = [it for it in RULES if len(sys.argv) < 3 or any(it.startswith(name) for name in sys.argv[2:])]
    with multiprocessing.Pool(4) as pool:
        results = [it for _, it in pool.map(search, [(None, range(i, n, 4)) for i in range(4)])]
        failures = [it for it in results if isinstance(it, tuple)]
        total = sum((it for it in results if not isinstance(it, tuple)), Stats())
        print("the design", f"FAILS: {failures}" if failures else f"passes {n} histories: {dict(total)}", flush=True)
        for rule, result in pool.imap(search, [(rule, range(n)) for rule in rules]):
            ok &= isinstance(result, tuple)
            verdict = f"seed {result[0]}, {result[1]}" if isinstance(result, tuple) else "NOT CAUGHT"
            print(f"without {rule} ({RULES[str(rule)]}): {verdict}", flush=True)
    sys.exit(0 if ok and not failures else 1)
