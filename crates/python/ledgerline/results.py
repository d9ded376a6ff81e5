"""What calls return."""

from typing import Any, Generic, NamedTuple, TypeVar

R = TypeVar("R")
T = TypeVar("T")


class Page(NamedTuple, Generic[T]):
    """Some of a query's results. Pass `next` as `after` for more. It is None on the last page."""

    items: list[T]
    next: str | None


class Total(NamedTuple):
    """The records that have one value in an aggregate index, and the sum of their amounts."""

    count: int  # type: ignore[assignment]
    sum: int


class Usage(NamedTuple):
    """A store's records, their encoded size, and its saves and deletes so far."""

    records: int
    bytes: int
    changes: int


class Slot(NamedTuple, Generic[R]):
    """What a store holds under one id. `revision` counts its saves and deletes."""

    id: int
    record: R | None
    revision: int


class Changes(NamedTuple, Generic[T]):
    """Changes in the order of their commits. Save `position` with what you make of them, and go on from it."""

    items: list[T]
    position: str


class Mutation(NamedTuple):
    """`kind` is 0 for a set, 1 for a clear up to `operand`, 3 for one of `key`, or an atomic operation's number."""

    version: int
    kind: int
    key: bytes
    operand: bytes


class ChangedRecord(NamedTuple, Generic[R]):
    """`store` is what follows the feed's prefix in that of the record's store. `key` names it among all stores'."""

    store: tuple[Any, ...]
    key: bytes
    slot: Slot[R]


class RecordChanges(NamedTuple, Generic[R]):
    """First drop each record whose key lies in a range of `cleared`, and then apply `records`."""

    cleared: list[tuple[bytes, bytes]]
    records: list[ChangedRecord[R]]
    position: str


class Job(NamedTuple):
    """`id` is the same in each delivery. `deliveries` says how often it has been taken."""

    id: tuple[int, int, int]
    payload: bytes
    deliveries: int
