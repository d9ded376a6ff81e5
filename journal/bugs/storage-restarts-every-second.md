# storage-restarts-every-second

**As it stands:** fixed. On a full disk where each failed write undid earlier ones, storage started again every second, and no clear helped.

**Found by** a story of small clears on a full disk, on the model engine.

**Cause.** A failed write undoes the unsynced ones before it, so the server started from the same position each time, and never stayed to look for clears ahead.

**Fix and tests.** It syncs every segment of its first window: see [clear-behind-unwritten-rows](clear-behind-unwritten-rows.md).
