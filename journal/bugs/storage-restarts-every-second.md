# storage-restarts-every-second

**As it stands:** open. On a full disk where each failed write undoes earlier ones, storage starts again every second, and no clear helps.

**Found by** a story of small clears on a full disk, on the model engine.

**Cause.** A failed write undoes the unsynced ones before it, so the server started from the same position each time, and never stayed to look for clears ahead.

**Fix, taken back.** In 4b55a642 it synced every segment of its first window. c28b4d80 took that back, with its story and the rest of [clear-behind-unwritten-rows](clear-behind-unwritten-rows.md).
