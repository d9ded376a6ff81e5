"""What is done to the cluster, and what the documents promise meanwhile. The ids are those of docs/verdicts.md.

A scenario takes a folder and its settings, and returns its `Rig` still running. It demands something
at once by `rig.demand`, or of a stretch of the record by `rig.window`.
"""

from . import (  # noqa: F401
    applications,
    backups,
    commands,
    details,
    disks,
    folders,
    hostile,
    links,
    load,
    machines,
    placement,
    programs,
    status,
    transactions,
    upgrades,
)
from .common import ALL, NOT_DRAWN  # noqa: F401
