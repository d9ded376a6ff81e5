"""Ledgerline's client and layers: transactions, records with indexes, queues, jobs, counters, blobs and feeds.

Importing it also gives FoundationDB's binding, `fdb`, the C library that it needs to reach Ledgerline.
"""

import ctypes
from pathlib import Path

from ._native import (
    VERSION,
    Blob,
    BlobStore,
    ChangeFeed,
    Counter,
    Database,
    Index,
    JobQueue,
    Lease,
    Query,
    Queue,
    RecordFeed,
    RecordStore,
    Schema,
    Transaction,
    Upload,
    Watch,
    open,
    pack,
    unpack,
)
from .errors import (
    BoundPassed,
    Duplicate,
    Error,
    Inconsistent,
    IndexNotBuilt,
    NotCommitted,
    OutcomeUnknown,
    Refused,
    StoreError,
    SyncAfresh,
    TooFarBehind,
)
from .results import (
    ChangedRecord,
    Changes,
    Job,
    Mutation,
    Page,
    RecordChanges,
    Slot,
    Total,
    Usage,
)

__version__ = VERSION
__all__ = [
    "Blob",
    "BlobStore",
    "BoundPassed",
    "ChangeFeed",
    "ChangedRecord",
    "Changes",
    "Counter",
    "Database",
    "Duplicate",
    "Error",
    "Inconsistent",
    "Index",
    "IndexNotBuilt",
    "Job",
    "JobQueue",
    "Lease",
    "Mutation",
    "NotCommitted",
    "OutcomeUnknown",
    "Page",
    "Query",
    "Queue",
    "RecordChanges",
    "RecordFeed",
    "RecordStore",
    "Refused",
    "Schema",
    "Slot",
    "StoreError",
    "SyncAfresh",
    "TooFarBehind",
    "Total",
    "Transaction",
    "Upload",
    "Usage",
    "Watch",
    "open",
    "pack",
    "unpack",
]

# `fdb` asks for the library by its name, and the loader gives it one of that name that is loaded already.
ctypes.CDLL(str(Path(__file__).with_name("libfdb_c.so")))
