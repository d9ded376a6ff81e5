# snapshot-not-erased

**As it stands:** open. A node can keep a snapshot that has ended.

**Found by** the simulator, on seeds 840036932 and 840047700 of 80c322e9: two in about 50,000. It is not traced, and has no story.
