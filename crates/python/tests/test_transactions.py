"""The retry loop, and what threads, signals and forks do to it."""

import os
import pickle
import signal
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import ledgerline as ll
from common import Case, db, next_line


def increment(tx: ll.Transaction, key: bytes) -> int:
    count = int(tx.get(key) or 0) + 1
    tx.set(key, b"%d" % count)
    return count


class Transactions(Case):
    def test_racing_threads_each_commit_once(self) -> None:
        with ThreadPoolExecutor(8) as pool:
            counts = pool.map(lambda _: db.run(increment, key=self.key), range(80))
        self.assertEqual(sorted(counts), list(range(1, 81)))

    def test_reads_see_the_transactions_writes(self) -> None:
        a, b, c, end = (self.key + last for last in (b"a", b"b", b"c", b"z"))

        def body(tx: ll.Transaction) -> None:
            for key in (a, b, c):
                tx.set(key, b"\1")
            tx.add(a, 2)
            tx.atomic(12, b, b"\5")
            tx.clear(c)
            self.assertEqual(tx.get_all([a, b, c]), [b"\3" + bytes(7), b"\5", None])
            self.assertEqual(tx.snapshot.get_range(a, end, limit=1, reverse=True), [(b, b"\5")])
            tx.clear_range(b, end)

        db.run(body)
        self.assertEqual([key for key, _ in db.run(ll.Transaction.get_range, a, end)], [a])

    def test_an_exception_commits_nothing(self) -> None:
        def body(tx: ll.Transaction) -> None:
            tx.set(self.key, b"1")
            raise KeyError

        self.assertRaises(KeyError, db.run, body)
        self.assertIsNone(db.run(ll.Transaction.get, self.key))

    def test_the_bodys_retryable_error_is_retried_up_to_the_limit(self) -> None:
        attempts = []

        def body(tx: ll.Transaction) -> None:
            attempts.append(tx)
            raise ll.NotCommitted("too old", 1007)

        with self.assertRaises(ll.NotCommitted) as caught:
            db.with_options(retry_limit=2).run(body)
        self.assertEqual((len(attempts), pickle.loads(pickle.dumps(caught.exception)).code), (3, 1007))

    def test_no_write_is_silently_lost(self) -> None:
        def generator(tx: ll.Transaction) -> object:
            yield tx.set(self.key, b"1")

        self.assertRaises(TypeError, db.run, generator)
        for kept in db.run(lambda tx: (tx, tx.snapshot)):
            self.assertRaises(ll.Refused, kept.set, self.key, b"1")
            self.assertRaises(ll.Refused, ll.Queue(self.name).push, kept, b"1")

    def test_bad_writes_are_refused_where_they_are_made(self) -> None:
        for code, key, value in [(2102, bytes(10_001), b""), (2103, self.key, bytes(100_001)), (2004, b"\xffa", b"")]:

            def body(tx: ll.Transaction, key: bytes = key, value: bytes = value) -> None:
                tx.set(self.key, b"1")
                self.assertRaises(ll.StoreError, tx.set, key, value)

            with self.assertRaises(ll.StoreError) as caught:
                db.run(body)
            self.assertEqual(caught.exception.code, code)
        self.assertRaises(TypeError, db.run, ll.Transaction.set, "text", b"")
        self.assertIsNone(db.run(ll.Transaction.get, self.key))

    def test_a_watch_fires_after_a_change_and_not_before(self) -> None:
        db.run(lambda tx: self.assertRaises(ll.Refused, tx.watch(self.key).wait))
        watch = db.run(ll.Transaction.watch, self.key)
        self.assertFalse(watch.wait(0.1))
        db.run(increment, self.key)
        self.assertTrue(watch.wait())

    def test_a_bad_cluster_file_is_named(self) -> None:
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "absent")
        self.assertRaisesRegex(OSError, "absent", ll.open, path)
        path.write_text("nonsense")
        self.assertRaisesRegex(OSError, "absent", ll.open, path)

    def test_a_timeout_ends_all_attempts(self) -> None:
        def body(tx: ll.Transaction) -> None:
            raise ll.NotCommitted("too old", 1007)

        with self.assertRaises(ll.StoreError) as caught:
            db.with_options(timeout=0.1).run(body)
        self.assertEqual(caught.exception.code, 1031)

    def test_a_signal_interrupts_a_wait_and_a_waiting_thread_holds_up_no_exit(self) -> None:
        child = self.spawn(
            "import signal, threading\n"
            "signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))\n"
            "jobs = ll.JobQueue(db, name)\n"
            "threading.Thread(target=jobs.take, args=(1,), daemon=True).start()\n"
            "jobs.take_many(1, 1, timeout=0)\n"
            "threading.Timer(0.2, print, ['waiting']).start()\n"
            "jobs.take(1)"
        )
        self.assertEqual(next_line(child), "waiting")
        child.send_signal(signal.SIGTERM)
        self.assertEqual(child.wait(), 7)

    def test_children_of_fork_go_on_with_the_parents_database(self) -> None:
        jobs, watch = ll.JobQueue(db, self.name), db.run(ll.Transaction.watch, self.key)
        children = []
        for _ in range(4):
            if pid := os.fork():
                children.append(pid)
                continue
            status = 1
            try:
                self.assertRaises(ll.Refused, watch.wait)
                del watch
                for _ in range(10):
                    db.run(increment, self.key)
                jobs.push(db, b"")
                status = 0
            finally:
                os._exit(status)
        self.assertEqual([os.waitpid(pid, 0)[1] for pid in children], [0] * 4)
        self.assertEqual((db.run(increment, self.key), len(jobs.take_many(10, 60))), (41, 4))
