"""The record store, and its feeds."""

import contextlib
import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import ledgerline as ll
from common import Case, Item, db, field, next_line, schema


class Records(Case):
    def test_random_changes_agree_with_a_model(self) -> None:
        name = field(0, str, "name", unique=True)
        tags = field(1, int, "tags", amount=lambda item: item["size"])
        store, model, copy, position = self.store(name, tags), {}, {}, None
        draw = random.Random(1)
        for _ in range(150):
            id = draw.choice([*range(12), 2**64 - 1])
            item = {"name": draw.choice("abcdefghij"), "tags": draw.choices(range(4), k=3), "size": draw.randint(-5, 5)}
            item["padding"] = "x" * draw.choice([0, 25_000])
            holders = [other for other, it in model.items() if it["name"] == item["name"] and other != id]
            if draw.random() < 0.3:
                store.delete(db, id)
                model.pop(id, None)
            elif holders:
                with self.assertRaises(ll.Duplicate) as caught:
                    store.save(db, id, item)
                self.assertEqual((caught.exception.index, caught.exception.id, caught.exception.holder), (0, id, *holders))
            else:
                store.save(db, id, item)
                model[id] = item
            sizes = [it["size"] for it in model.values() if 2 in it["tags"]]
            self.assertEqual(store.total(db, tags, 2), (len(sizes), sum(sizes)))
            self.assertEqual(store.entries(db, name), sorted((it["name"], id) for id, it in model.items()))
            changes, position = store.changes(db, position)
            copy |= {slot.id: slot.record for slot in changes}
            self.assertEqual({id: it for id, it in copy.items() if it}, model)
        self.assertEqual({slot.id: slot.record for slot in store.audit(db)}, copy)
        self.assertEqual((store.load_all(db, model), store.usage(db).records), (list(model.values()), len(model)))

    def test_racing_saves_keep_a_unique_value_and_a_quota(self) -> None:
        name, owner = field(0, str, "name", unique=True), field(1, str, "owner", aggregate=True)
        store = self.store(name, owner)

        def save(tx: ll.Transaction, id: int) -> None:
            store.save(tx, id, {"name": str(id // 4), "owner": "ada"})
            if store.total(tx, owner, "ada").count > 5:
                raise OverflowError

        def attempt(id: int) -> None:
            with contextlib.suppress(ll.Duplicate, OverflowError):
                db.run(save, id)

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(attempt, range(48)))
        self.assertEqual((len(store.audit(db)), store.totals(db, owner)), (5, ([("ada", (5, 0))], None)))

    def test_pages_of_every_query_join_up(self) -> None:
        pair = ll.Index[Item](0, tuple[int, str | None], lambda item: tuple(item["pair"]))
        store = self.store(pair)
        entries = [((id // 6, [None, "", "a"][id // 2 % 3]), id) for id in range(24)]
        store.save_all(db, {id: {"pair": value} for value, id in entries})
        for query, expected in [
            (pair, entries),
            (pair.equal((1, None)), entries[6:8]),
            (pair.prefix((1,)), entries[6:12]),
            (pair.prefix(()), entries),
            (pair.between((1,), (2, "a")), entries[6:16]),
            (pair.between((3,)), entries[18:]),
            (pair.between(end=(0, "")), entries[:2]),
            (pair.between((1,), (1,)), []),
        ]:
            for reverse in (False, True):
                found, after = store.page(db, query, limit=3, reverse=reverse)
                while after:
                    items, after = store.page(db, query, limit=3, reverse=reverse, after=after)
                    found += items
                self.assertEqual(found, expected[::-1] if reverse else expected)

    def test_every_type_of_value_comes_back(self) -> None:
        for type, value in [(int, 2**64 - 1), (float, 2), (bool, False), (bytes, b"\0"), (uuid.UUID, uuid.UUID(int=9))]:
            index = ll.Index[Item](0, type, lambda _, value=value: value, aggregate=True)
            store = ll.RecordStore((self.name, type.__name__), schema(index))
            store.save(db, 1, {})
            self.assertEqual((store.entries(db, index.equal(value)), store.total(db, index, value).count), ([(value, 1)], 1))

    def test_a_query_that_could_find_nothing_is_refused(self) -> None:
        size, pair = field(0, int, "size"), field(1, tuple[str, int], "pair")
        store = self.store(size, pair)
        for query, *bounds in [
            (size.equal, "7"),
            (size.equal, 7.0),
            (size.equal, True),
            (size.between, (7, 10), (8, 0)),
            (size.prefix, (7,)),
            (pair.equal, ("a",)),
            (pair.prefix, (7,)),
            (pair.between, ("a", 7, 10)),
            (pair.between, "a"),
        ]:
            self.assertRaises(TypeError, query, *bounds)
        self.assertRaises(ValueError, store.entries, db, field(0, str, "name"))
        self.assertRaises(ll.StoreError, store.entries, db, size.between(8, 7))
        self.assertRaises(ll.Refused, store.total, db, size, 7)
        self.assertRaises(ll.Refused, store.page, db, size, limit=0)
        self.assertRaises(ll.Refused, store.page, db, size, after="1501")
        self.assertRaises(ValueError, store.page, db, size, after="page two")
        self.assertRaises(ValueError, store.changes, db, "1501")

    def test_a_bad_record_raises_its_own_error_and_writes_nothing(self) -> None:
        store = self.store(field(0, str, "name"), ll.Index(1, int, lambda item: 1 // item.get("size", 1)))
        bad = [(TypeError, {"name": 7}), (TypeError, {"name": object()}), (ZeroDivisionError, {"size": 0})]

        def body(tx: ll.Transaction) -> None:
            for error, item in bad:
                self.assertRaises(error, store.save_all, tx, {1: {}, 2: item})
            self.assertRaises(OverflowError, store.save, tx, -1, {})
            store.save(tx, 3, {})

        db.run(body)
        self.assertRaises(ll.StoreError, store.save, db, 1, {"name": "x" * 10_000})
        self.assertRaises(ll.StoreError, store.save, db, 1, {"padding": "x" * 10_000_000})
        self.assertEqual(store.audit(db), [(3, {}, 1)])

    def test_a_bad_schema_is_refused(self) -> None:
        self.assertRaises(ValueError, schema, field(0, str, "a"), field(0, str, "b"))
        self.assertRaises(ValueError, schema, field(0, int, "a", expiry=True), field(1, int, "b", expiry=True))
        self.assertRaises(ValueError, field, 0, list[str], "a")
        self.assertRaises(TypeError, ll.Index, 0, str, "a")
        self.assertRaises(TypeError, ll.RecordStore, ["a"], schema())

    def test_records_expire_when_due(self) -> None:
        store, now = self.store(field(0, int, "ends", expiry=True)), int(time.time() * 1000)
        store.save_all(db, {1: {"ends": now - 1}, 2: {"ends": now + 10**8}, 3: {}})
        self.assertEqual((store.expire(db), [it.record is None for it in store.slots(db, [1, 2, 3])]), (1, [True, False, False]))
        self.assertRaises(ll.Refused, self.store(field(0, float, "ends", expiry=True)).save, db, 4, {"ends": 1.5})

    def test_a_purge_spares_new_followers_the_deleted_records_and_refuses_those_that_missed_them(self) -> None:
        store = self.store()
        store.save_all(db, {id: {} for id in range(4)})
        early = store.changes(db).position
        store.save_all(db, {2: None, 3: None})
        current = store.changes(db, early).position
        self.assertEqual([store.purge_deleted(db, keep) for keep in (3600, 3600, 0)], [0, 0, 2])
        self.assertRaises(ll.SyncAfresh, store.changes, db, early)
        self.assertEqual(store.changes(db, current).items, [])
        self.assertEqual(store.changes(db, store.changes(db, limit=1).position).items, [(1, {}, 1)])

    def test_a_killed_builder_is_followed_by_another_and_no_device_syncs_again(self) -> None:
        old = self.store()
        for first in range(0, 3000, 500):
            old.save_all(db, {id: {"size": id % 7} for id in range(first, first + 500)})
        position = old.changes(db, limit=5000).position
        builder = self.spawn(
            "def size(item, seen=[]):\n"
            "    seen.append(item)\n"
            "    if len(seen) == 1000: print('halfway'); os.kill(os.getpid(), 9)\n"
            "    return item['size']\n"
            "ll.RecordStore(name, schema(ll.Index(0, int, size))).build_indexes(db, 1)"
        )
        self.assertEqual((next_line(builder), builder.wait()), ("halfway", -9))
        new = self.store(size := field(0, int, "size"))
        self.assertIn(new.index_progress(db, size)[0], range(1, 1000))
        self.assertRaises(ll.IndexNotBuilt, new.entries, db, size)
        new.build_indexes(db)
        self.assertEqual([id for _, id in new.entries(db, size.equal(3))], list(range(3, 3000, 7)))
        self.assertEqual(new.changes(db, position).items, [])

    def test_an_index_without_a_version_is_built_by_reindex(self) -> None:
        self.store().save(db, 1, {"size": 7})
        store = self.store(size := field(0, int, "size", version=None))
        self.assertRaises(ll.IndexNotBuilt, store.entries, db, size)
        store.reindex(db)
        self.assertEqual(store.entries(db, size), [(7, 1)])

    def test_a_follower_waits_for_changes_and_learns_of_a_destroy(self) -> None:
        store = self.store()
        items, position = store.next_changes(db, timeout=0.05)
        self.assertEqual(items, [])
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(store.next_changes, db, position)
            store.create(db, b"label")
            store.save(db, 1, {})
            items, position = waiting.result()
        self.assertEqual((items, store.header(db)), ([(1, {}, 1)], b"label"))
        self.assertEqual(store.next_changes(db, timeout=0).items, items)
        store.destroy(db)
        self.assertRaises(ll.SyncAfresh, store.next_changes, db, position)

    def test_feeds_give_records_and_mutations_from_a_held_position(self) -> None:
        start = db.position()
        db.hold_changes(self.name, start)
        self.addCleanup(db.release_changes, self.name)
        for user in ("ada", "bob"):
            ll.RecordStore((self.name, user), schema()).save(db, 1, {"of": user})
        db.run(ll.Transaction.set, self.key, b"raw")
        found = []
        for changes in ll.RecordFeed(db, self.name, schema(), depth=1, after=start):
            if len(found := found + [(it.store, it.slot.record) for it in changes.records]) > 1:
                break
        self.assertEqual(found, [(("ada",), {"of": "ada"}), (("bob",), {"of": "bob"})])
        raw = next(it.items for it in ll.ChangeFeed(db, self.key, self.key + b"\0", start) if it.items)
        self.assertEqual([it[1:] for it in raw], [(0, self.key, b"raw")])
        self.assertRaises(ll.TooFarBehind, next, ll.ChangeFeed(db, b"a", b"b", start.split("@")[0] + "@" + "0" * 16))
        self.assertRaises(ll.Refused, next, ll.ChangeFeed(db, b"b", b"a", start))
        self.assertRaises(ValueError, ll.ChangeFeed, db, b"a", b"b", "now")
