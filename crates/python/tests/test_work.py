"""Queues, counters, jobs and blobs."""

import io
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
from common import Case, db

# Dies with a lease, in the transaction that acknowledges it, or after that.
WORKER = """
import itertools
steps = itertools.count(FIRST)
def step():
    if next(steps) == 10: os.kill(os.getpid(), 9)
def finish(tx, leases):
    for lease, is_held in zip(leases, jobs.acknowledge_all(tx, leases)):
        if is_held: tx.add(name.encode() + lease.job.payload, 1)
    step()
jobs = ll.JobQueue(db, name, deliveries_max=1000)
while leases := jobs.take_many(3, 0.2, timeout=0.3):
    step()
    db.run(finish, leases)
    step()
"""


class Queues(Case):
    def test_items_leave_in_order(self) -> None:
        queue = ll.Queue(self.name)
        queue.push(db, b"a", b"b", b"c")
        self.assertEqual((queue.peek(db, 2), queue.pop(db)), ([b"a", b"b"], b"a"))
        self.assertEqual({queue.pop(db, among=8) for _ in range(3)}, {b"b", b"c", None})


class Counters(Case):
    def test_racing_threads_get_exactly_the_quota(self) -> None:
        used, queue = ll.Counter((self.name, "used"), least=0, most=25), ll.Queue((self.name, "queue"))

        def is_granted(_: int) -> bool:
            try:
                db.run(lambda tx: (queue.push(tx, b""), used.add(tx, 1)))
            except ll.BoundPassed as error:
                self.assertEqual(error.code, 6100)
                return False
            return True

        with ThreadPoolExecutor(8) as pool:
            self.assertEqual(sum(pool.map(is_granted, range(60))), 25)
        self.assertEqual((used.peek(db), len(queue.peek(db, 100))), (25, 25))

    def test_a_bounded_add_sees_the_writes_before_it(self) -> None:
        key = self.name.encode()
        db.run(lambda tx: (tx.add(key, 3), tx.add_within(key, -3, 0, 9)))
        self.assertRaises(ll.BoundPassed, db.run, lambda tx: tx.add_within(key, -1, 0, 9))


class Jobs(Case):
    def test_each_job_takes_effect_once_although_workers_are_killed(self) -> None:
        jobs = ll.JobQueue(db, self.name, deliveries_max=1000)
        db.run(lambda tx: [jobs.push(tx, b"%03d" % number) for number in range(120)])

        def counts() -> list[int]:
            return [value[0] for _, value in db.run(ll.Transaction.get_range, self.key, self.key + b"\xff")]

        statuses = []
        while len(counts()) < 120:
            workers = [self.spawn(WORKER.replace("FIRST", str(first))) for first in range(3)]
            statuses += [worker.wait() for worker in workers]
            self.assertLessEqual(set(statuses), {0, -9})
        self.assertIn(-9, statuses)
        self.assertEqual(counts(), [1] * 120)

    def test_a_lost_lease_does_nothing(self) -> None:
        jobs = ll.JobQueue(db, self.name)
        id = jobs.push(db, b"a")
        first, second = jobs.take(0), jobs.take(600)
        self.assertEqual(second.job, (id, b"a", 2))
        self.assertEqual([jobs.extend(db, first, 1), jobs.release(db, first), jobs.acknowledge(db, first)], [False] * 3)
        self.assertEqual(jobs.take_many(1, 1, timeout=0.05), [])
        self.assertTrue(jobs.extend(db, second, 600))
        self.assertEqual(jobs.acknowledge_all(db, [second, second]), [True, False])

    def test_dead_letters_are_paged_revived_and_discarded(self) -> None:
        jobs = ll.JobQueue(db, self.name, deliveries_max=1)
        ids = sorted(jobs.push(db, b"") for _ in range(3))
        jobs.push(db, b"later", delay=600)
        for lease in jobs.claim_many(db, 10, 600):
            jobs.release(db, lease)
        self.assertEqual([it.id for it in jobs.dead_letters(db, limit=2)], ids[:2])
        self.assertEqual([it.id for it in jobs.dead_letters(db, after=ids[1])], ids[2:])
        self.assertEqual([jobs.revive(db, ids[0]), jobs.discard(db, ids[0]), jobs.discard(db, ids[1])], [True, False, True])
        self.assertEqual(jobs.take(600).job.id, ids[0])

    def test_a_job_is_found_behind_any_number_that_have_died(self) -> None:
        jobs = ll.JobQueue(db, self.name, deliveries_max=1, spread=1)
        db.run(lambda tx: [jobs.push(tx, b"dies") for _ in range(200)])
        for _ in range(2):
            jobs.claim_many(db, 100, 1)
        time.sleep(1)
        jobs.push(db, b"lives")
        self.assertEqual(len(jobs.take_many(1, 600, timeout=0)), 1)

    def test_bad_jobs_are_refused(self) -> None:
        jobs = ll.JobQueue(db, self.name)
        self.assertRaises(ll.StoreError, jobs.push, db, bytes(100_001))
        self.assertRaises(TypeError, jobs.push, db, "text")
        for seconds in (-1, float("nan"), float("inf")):
            self.assertRaises(ValueError, jobs.push, db, b"", delay=seconds)
        self.assertEqual(jobs.claim_many(db, 10, 1), [])


class Blobs(Case):
    def test_every_kind_of_source_comes_back_whole(self) -> None:
        blobs, data = ll.BlobStore(db, self.name), random.randbytes(2_500_001)
        sources = {"bytes": data, "file": io.BytesIO(data), "pieces": iter([data[:7], b"", data[7:]])}
        for name, source in sources.items():
            blobs.publish(db, name, blobs.upload(source))
            self.assertEqual(b"".join(blobs.download(blob := blobs.open(db, name))), data)
            self.assertEqual(blobs.read(db, blob, 2_499_990, 100), data[2_499_990:])
        self.assertEqual([(name, it.size) for name, it in blobs.list(db, after="bytes", limit=1)], [("file", len(data))])
        self.assertEqual([blobs.remove(db, "pieces"), blobs.remove(db, "pieces")], [True, False])
        self.assertRaises(ll.Refused, list, blobs.download(blob))

    def test_a_failed_upload_shows_nothing_and_is_swept(self) -> None:
        def failing() -> Iterator[bytes]:
            yield bytes(1_500_000)
            raise EOFError

        blobs = ll.BlobStore(db, self.name)
        self.assertRaises(EOFError, blobs.upload, failing())
        self.assertRaises(TypeError, blobs.upload, io.StringIO("text"))
        upload = blobs.upload(b"swept")
        self.assertEqual(blobs.sweep(0), 3)
        self.assertRaises(ll.Refused, blobs.publish, db, "name", upload)
        self.assertEqual(db.run(ll.Transaction.get_range, ll.pack((self.name,)), ll.pack((self.name + "0",))), [])
