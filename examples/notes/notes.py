"""A note service, with unique titles, pages, a quota, a worker and a search index. See docs/applications.md."""

import argparse
import os
import sys
import time
from typing import NamedTuple

import ledgerline as ll

QUOTA_BYTES = 100
PAGE_NOTES = 2
LEASE_SECONDS = 2


class Note(NamedTuple):
    user: str
    title: str
    body: str
    # The worker counts them.
    words: int | None = None


# rust/src/main.rs has the same encoding and indexes.
BY_TITLE: ll.Index[Note] = ll.Index(0, tuple[str, str], lambda note: (note.user, note.title), unique=True)
BY_USER: ll.Index[Note] = ll.Index(1, str, lambda note: note.user, amount=lambda note: len(note.body.encode()))
NOTES = ll.RecordStore("notes", ll.Schema(ll.pack, lambda packed: Note(*ll.unpack(packed)), [BY_TITLE, BY_USER]))

# Under each note's id, its user and its words.
BY_WORD: ll.Index[tuple[str, ...]] = ll.Index(0, tuple[str, str], lambda entry: [(entry[0], word) for word in entry[1:]])
SEARCH = ll.RecordStore("search", ll.Schema(ll.pack, ll.unpack, [BY_WORD]))
SEARCH_POSITION = ll.pack(("search position",))

db = ll.open(os.environ["LEDGERLINE_CLUSTER"])
jobs = ll.JobQueue(db, "word counts")


class OverQuota(Exception):
    pass


def save(tx: ll.Transaction, id: int, note: Note) -> None:
    """An exception commits nothing, so a note that is over the quota is neither saved nor counted."""
    NOTES.save(tx, id, note)
    if NOTES.total(tx, BY_USER, note.user).sum > QUOTA_BYTES:
        raise OverQuota(f"{note.user} has room for only {QUOTA_BYTES} bytes")
    jobs.push(tx, ll.pack((id,)))


def page(tx: ll.Transaction, user: str, after: str | None) -> ll.Page[Note]:
    entries = NOTES.page(tx, BY_TITLE.prefix((user,)), limit=PAGE_NOTES, after=after)
    notes = NOTES.load_all(tx, [id for _, id in entries.items])
    return ll.Page([note for note in notes if note], entries.next)


def finish(tx: ll.Transaction, lease: ll.Lease) -> None:
    (id,) = ll.unpack(lease.job.payload)
    if jobs.acknowledge(tx, lease) and (note := NOTES.load(tx, id)):
        NOTES.save(tx, id, note._replace(words=len(note.body.split())))


def work(seconds: float, idle: float | None) -> None:
    """If this process dies with a job, another worker gets that when the lease ends."""
    while leases := jobs.take_many(1, LEASE_SECONDS, timeout=idle):
        print(f"note {ll.unpack(leases[0].job.payload)[0]}, delivery {leases[0].job.deliveries}", flush=True)
        time.sleep(seconds)
        db.run(finish, leases[0])


def search_position(tx: ll.Transaction) -> str | None:
    position = tx.get(SEARCH_POSITION)
    return position.decode() if position else None


def apply_changes(tx: ll.Transaction, position: str | None, changes: ll.Changes[ll.Slot[Note]]) -> None:
    """The position commits with the entries, so indexers can die, or run side by side."""
    if search_position(tx) == position:
        SEARCH.save_all(tx, {id: note and (note.user, *note.body.lower().split()) for id, note, _ in changes.items})
        tx.set(SEARCH_POSITION, changes.position.encode())


def forget_search(tx: ll.Transaction) -> None:
    SEARCH.destroy(tx)
    tx.clear(SEARCH_POSITION)


def index(idle: float | None) -> None:
    while True:
        position = db.run(search_position)
        try:
            changes = NOTES.next_changes(db, position, timeout=idle)
        except ll.SyncAfresh:  # As after a restore.
            db.run(forget_search)
            continue
        if not changes.items:
            return
        db.run(apply_changes, position, changes)


def search(tx: ll.Transaction, user: str, word: str) -> list[Note]:
    ids = [id for _, id in SEARCH.entries(tx, BY_WORD.equal((user, word.lower())), limit=100)]
    return [note for note in NOTES.load_all(tx, ids) if note]


def show(notes: list[Note], after: str | None = None) -> None:
    for note in notes:
        print(f"{note.title}: {note.body}" + ("" if note.words is None else f" ({note.words} words)"))
    if after:
        print("more after", after)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", nargs="+", help="save ID USER TITLE BODY, list USER [AFTER], search USER WORD, work, or index")
    parser.add_argument("--idle", type=float, help="have `work` or `index` end after so many seconds with nothing to do")
    parser.add_argument("--slow", type=float, default=0, help="have each job take so many seconds")
    options = parser.parse_args()
    match options.command:
        case ["save", id, user, title, body]:
            try:
                db.run(save, int(id), Note(user, title, body))
            except ll.Duplicate as duplicate:
                sys.exit(f"note {duplicate.holder} has that title")
            except OverQuota as error:
                sys.exit(str(error))
        case ["list", user]:
            show(*db.run(page, user, None))
        case ["list", user, after]:
            show(*db.run(page, user, after))
        case ["search", user, word]:
            show(db.run(search, user, word))
        case ["work"]:
            work(options.slow, options.idle)
        case ["index"]:
            index(options.idle)
        case _:
            parser.error("there is no such command")


if __name__ == "__main__":
    main()
