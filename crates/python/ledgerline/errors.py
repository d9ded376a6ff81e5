"""What the store and the layers raise. A bad argument is a `TypeError`, a `ValueError` or an `OverflowError`."""


class Error(Exception):
    """The base of all the others. Its first argument is the message, and the rest are its fields."""

    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class StoreError(Error):
    """An error of the store's, with FoundationDB's `code`. Unless it is `NotCommitted`, `run` does not retry."""

    def __init__(self, message: str, code: int) -> None:
        super().__init__(message, code)
        self.code = code


class NotCommitted(StoreError):
    """The attempt took no effect. Let it pass through a transaction's body, and `run` tries again."""


class OutcomeUnknown(StoreError):
    """The transaction may have taken effect, once. Repeat it only if that is harmless."""


class BoundPassed(StoreError):
    """A bounded add would have passed its bound, so the transaction took no effect. It is not retried."""


class Refused(Error):
    """The call has written nothing, and retrying cannot help."""


class Inconsistent(Error):
    """What was read cannot be right."""


class Duplicate(Error):
    """Record `id` was not saved, since record `holder` has the same value in the unique `index`."""

    def __init__(self, message: str, index: int, id: int, holder: int) -> None:
        super().__init__(message, index, id, holder)
        self.index, self.id, self.holder = index, id, holder


class IndexNotBuilt(Error):
    """The query might have missed records. Call `RecordStore.build_indexes`."""

    def __init__(self, message: str, index: int) -> None:
        super().__init__(message, index)
        self.index = index


class SyncAfresh(Error):
    """The store's history no longer passes through the position. Discard your copy, and begin without one."""


class TooFarBehind(Error):
    """The cluster no longer has all changes after a feed's position."""
