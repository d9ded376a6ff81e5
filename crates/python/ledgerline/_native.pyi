"""The types of the native module. Times are in seconds.

A `tx` is the transaction to work in, or a database, for a transaction of the call's own.
A `prefix` is a tuple, a string that stands for a tuple of one, or the prefix's own bytes.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from os import PathLike
from typing import (
    Any,
    Concatenate,
    Generic,
    ParamSpec,
    Protocol,
    Self,
    TypeAlias,
    TypeVar,
    final,
)

from .results import Changes, Job, Mutation, Page, RecordChanges, Slot, Total, Usage

_R = TypeVar("_R")
_T = TypeVar("_T")
_P = ParamSpec("_P")
_Scope: TypeAlias = Transaction | Database
_Prefix: TypeAlias = tuple[Any, ...] | str | bytes
_JobId: TypeAlias = tuple[int, int, int]

class _File(Protocol):
    def read(self, size: int, /) -> bytes: ...

VERSION: str

def open(cluster_file: str | PathLike[str]) -> Database:
    """Returns at once. Open one for each process, and share it among threads. It works after a fork too."""

def pack(items: tuple[Any, ...]) -> bytes:
    """Encodes None, bool, int, float, bytes, str, UUID and tuples of them, so that the bytes sort as they do."""

def unpack(packed: bytes) -> tuple[Any, ...]: ...

@final
class Database:
    def run(self, body: Callable[Concatenate[Transaction, _P], _T], /, *arguments: _P.args, **keywords: _P.kwargs) -> _T:
        """Calls `body` with a transaction and commits, again and again until exactly one call has taken effect.

        An exception from `body` ends that with nothing committed, unless it is `NotCommitted`.
        """

    def with_options(self, *, timeout: float | None = None, retry_limit: int | None = None, tag: str | None = None) -> Database:
        """The same connection. `timeout` is for all attempts of a transaction, which otherwise waits out any outage."""

    def position(self) -> str:
        """The present, for a feed to begin at."""

    def hold_changes(self, name: str, position: str) -> None:
        """Has the cluster keep the changes after `position` for up to an hour. Call it every few seconds."""

    def release_changes(self, name: str) -> None: ...

@final
class Transaction:
    """One attempt. It ends when its body returns."""

    @property
    def snapshot(self) -> Transaction:
        """The same transaction, with reads that cause no conflict."""

    def read_version(self) -> int: ...
    def get(self, key: bytes) -> bytes | None: ...
    def get_all(self, keys: Sequence[bytes]) -> list[bytes | None]:
        """In one round trip."""

    def get_range(self, begin: bytes, end: bytes, *, limit: int | None = None, reverse: bool = False) -> list[tuple[bytes, bytes]]: ...
    def set(self, key: bytes, value: bytes) -> None: ...
    def clear(self, key: bytes) -> None: ...
    def clear_range(self, begin: bytes, end: bytes) -> None: ...
    def add(self, key: bytes, amount: int) -> None:
        """Adds to a counter of eight little-endian bytes, without reading it."""

    def add_within(self, key: bytes, amount: int, least: int, most: int) -> None:
        """Likewise, and the commit raises `BoundPassed` unless the result is within the bounds."""

    def atomic(self, kind: int, key: bytes, operand: bytes) -> None:
        """Any of FoundationDB's atomic operations, by its number in the C API."""

    def watch(self, key: bytes) -> Watch:
        """Return it from the body, and then wait."""

@final
class Watch:
    def wait(self, timeout: float | None = None) -> bool:
        """Whether the key has changed from what its transaction saw."""

@final
class Index(Generic[_R]):
    def __new__(
        cls,
        id: int,
        type: object,
        value: Callable[[_R], object],
        *,
        version: int | None = 1,
        unique: bool = False,
        aggregate: bool = False,
        amount: Callable[[_R], int] | None = None,
        expiry: bool = False,
    ) -> Self:
        """`value` gives a record's value of `type`, a list or set of those, or None for none unless `type` has None.

        Raise `version` whenever `value` or `amount` changes. An `aggregate` index, or one with an `amount`, keeps totals.
        One for `expiry` holds the milliseconds since 1970 from which `RecordStore.expire` may delete the record.
        """

    @property
    def id(self) -> int: ...
    def equal(self, value: object) -> Query[_R]: ...
    def prefix(self, first: tuple[Any, ...]) -> Query[_R]:
        """The tuples that begin with these elements."""

    def between(self, begin: object = None, end: object = None) -> Query[_R]:
        """From `begin` up to, but not including, `end`. None leaves that side open."""

@final
class Query(Generic[_R]): ...

@final
class Schema(Generic[_R]):
    """A type of record. Make it once. Its functions must depend on nothing but their argument."""

    def __new__(cls, encode: Callable[[_R], bytes], decode: Callable[[bytes], _R], indexes: Sequence[Index[_R]] = ...) -> Self: ...

@final
class RecordStore(Generic[_R]):
    """Records under ids from 0 to 2**64 - 1. It is only a prefix, so make as many as you like."""

    def __new__(cls, prefix: _Prefix, schema: Schema[_R]) -> Self: ...
    def load(self, tx: _Scope, id: int) -> _R | None: ...
    def load_all(self, tx: _Scope, ids: Iterable[int]) -> list[_R | None]:
        """In one round trip."""

    def slots(self, tx: _Scope, ids: Iterable[int]) -> list[Slot[_R]]:
        """Like `load_all`, with revisions."""

    def save(self, tx: _Scope, id: int, record: _R) -> None: ...
    def delete(self, tx: _Scope, id: int) -> None: ...
    def save_all(self, tx: _Scope, records: Mapping[int, _R | None]) -> None:
        """Saves each, or deletes it for None, in the round trips of one."""

    def entries(self, tx: _Scope, query: Index[_R] | Query[_R], *, limit: int | None = None, reverse: bool = False) -> list[tuple[Any, int]]:
        """Each value with its record's id."""

    def page(self, tx: _Scope, query: Index[_R] | Query[_R], *, limit: int = 100, reverse: bool = False, after: str | None = None) -> Page[tuple[Any, int]]: ...
    def total(self, tx: _Scope, index: Index[_R], value: object) -> Total: ...
    def totals(self, tx: _Scope, query: Index[_R] | Query[_R], *, limit: int = 100, reverse: bool = False, after: str | None = None) -> Page[tuple[Any, Total]]: ...
    def usage(self, tx: _Scope) -> Usage: ...
    def changes(self, tx: _Scope, after: str | None = None, *, limit: int = 100) -> Changes[Slot[_R]]:
        """The records that have changed since the position `after`, or without one, all."""

    def next_changes(self, db: Database, after: str | None = None, *, limit: int = 100, timeout: float | None = None) -> Changes[Slot[_R]]:
        """Like `changes`, but waits for some. After `timeout` it returns none."""

    def expire(self, db: Database) -> int:
        """Deletes the records whose time has come, and returns their number."""

    def purge_deleted(self, db: Database, keep: float) -> int:
        """Removes the traces of records that were deleted at least `keep` ago, and returns their number. Call it regularly.

        A follower that has missed one of those deletes gets `SyncAfresh`.
        """

    def build_indexes(self, db: Database, parallel: int = 16) -> None:
        """Builds the new and changed indexes, beside any writers, and on from where any builder stopped."""

    def index_progress(self, tx: _Scope, index: Index[_R]) -> tuple[int, int] | None:
        """How many records the index has, and of how many. None if it has no version."""

    def reindex(self, db: Database) -> None:
        """Builds the indexes that have no version."""

    def audit(self, tx: _Scope) -> list[Slot[_R]]:
        """Reads a store of up to some megabytes, and raises `Inconsistent` unless every row is what the records call for."""

    def create(self, tx: _Scope, label: bytes) -> None:
        """Gives the store a label, which `header` returns. A store needs none."""

    def header(self, tx: _Scope) -> bytes | None: ...
    def destroy(self, tx: _Scope) -> None: ...

@final
class ChangeFeed:
    """Every mutation of a range of keys. It yields a few times a second, even if nothing has changed."""

    def __new__(cls, db: Database, begin: bytes, end: bytes, after: str) -> Self: ...
    def __iter__(self) -> Self: ...
    def __next__(self) -> Changes[Mutation]: ...

@final
class RecordFeed(Generic[_R]):
    """Like `ChangeFeed`, for the records of all stores whose prefix is `prefix` and `depth` more elements."""

    def __new__(cls, db: Database, prefix: _Prefix, schema: Schema[_R], *, depth: int, after: str) -> Self: ...
    def __iter__(self) -> Self: ...
    def __next__(self) -> RecordChanges[_R]: ...

@final
class Counter:
    """A quota, stock or balance. It begins at 0, and its changes do not conflict with each other."""

    def __new__(cls, prefix: _Prefix, *, least: int | None = None, most: int | None = None) -> Self: ...
    def add(self, tx: _Scope, amount: int) -> None:
        """The commit raises `BoundPassed` if this would raise it above `most`, or lower it below `least`."""

    def peek(self, tx: _Scope) -> int:
        """Its value, without conflicting with anybody."""

    def get(self, tx: _Scope) -> int: ...
    def set(self, tx: _Scope, value: int) -> None: ...

@final
class Queue:
    """For work that fits in the transaction that pops it."""

    def __new__(cls, prefix: _Prefix) -> Self: ...
    def push(self, tx: _Scope, *items: bytes) -> None: ...
    def peek(self, tx: _Scope, limit: int) -> list[bytes]: ...
    def pop(self, tx: _Scope, *, among: int = 1) -> bytes | None:
        """Takes one of the `among` oldest. With a few times the number of consumers, they seldom conflict."""

@final
class JobQueue:
    """For longer work. A job stays until it is acknowledged, so it is done at least once."""

    def __new__(cls, db: Database, prefix: _Prefix, *, deliveries_max: int | None = None, spread: int | None = None) -> Self: ...
    def push(self, tx: _Scope, payload: bytes, *, delay: float = ...) -> _JobId: ...
    def take(self, lease: float) -> Lease:
        """Waits until a job is due, and leases it for that long."""

    def take_many(self, limit: int, lease: float, *, timeout: float | None = None) -> list[Lease]:
        """Up to `limit`, and 100 at most. After `timeout` it returns none."""

    def claim_many(self, tx: _Scope, limit: int, lease: float) -> list[Lease]:
        """Like `take_many`, without waiting."""

    def acknowledge(self, tx: _Scope, lease: Lease) -> bool:
        """Removes the job. False if the lease is lost: then write none of the job's results."""

    def acknowledge_all(self, tx: _Scope, leases: Sequence[Lease]) -> list[bool]: ...
    def extend(self, tx: _Scope, lease: Lease, time: float) -> bool: ...
    def release(self, tx: _Scope, lease: Lease, *, delay: float = ...) -> bool: ...
    def dead_letters(self, tx: _Scope, *, limit: int = 100, after: _JobId | None = None) -> list[Job]: ...
    def revive(self, tx: _Scope, id: _JobId) -> bool: ...
    def discard(self, tx: _Scope, id: _JobId) -> bool: ...

@final
class Lease:
    @property
    def job(self) -> Job: ...

@final
class BlobStore:
    """Named byte strings of any size, which appear whole or not at all."""

    def __new__(cls, db: Database, prefix: _Prefix) -> Self: ...
    def upload(self, source: bytes | _File | Iterable[bytes]) -> Upload:
        """Stores it in transactions of its own. Nobody sees it until it is published."""

    def publish(self, tx: _Scope, name: str, upload: Upload) -> None: ...
    def remove(self, tx: _Scope, name: str) -> bool: ...
    def open(self, tx: _Scope, name: str) -> Blob | None: ...
    def list(self, tx: _Scope, *, limit: int = 100, after: str | None = None) -> Sequence[tuple[str, Blob]]: ...
    def read(self, tx: _Scope, blob: Blob, offset: int, size: int) -> bytes: ...
    def download(self, blob: Blob) -> Download:
        """A megabyte at a time. Like `read`, it raises `Refused` if the blob has been replaced or removed."""

    def sweep(self, age: float) -> int:
        """Removes the unpublished uploads that began so long ago, and returns their number."""

@final
class Upload: ...

@final
class Blob:
    @property
    def size(self) -> int: ...

@final
class Download:
    def __iter__(self) -> Self: ...
    def __next__(self) -> bytes: ...
