# Compaction could keep a void cursor in place of a topic's first

**Found by** a model's reading of the exporter.

**How it showed.** Two exporters that began a topic at once saved their first cursors under one key. Compaction keeps the later, which is void, so no cursor would be left from before an early loss.

**Cause.** The key said only that a cursor was the first of its series.

**Fix.** A founding cursor's key has its exporter's random name.

**Test.** `TestCompactionKeepsAFirstCursorBesideAVoidOne` compares the keys. No broker compacted them.

**Cost.** One more small record stays in the cursor's topic.
