# An exporter that stopped late undid a reset

**Found by** a model's reading of the exporter.

**How it showed.** An exporter saved its last cursor just after another had run with `--reset`. The next run resumed from the old place, in the old history, and under the old reset's name.

**Cause.** The last cursor always won.

**Fix.** A cursor counts the resets before it, and says how far its exporter had read the other cursors. A run takes the one with most resets among those that the last had not seen. A running exporter goes over to another's reset at its next save. Each reset's cursors have keys of their own, so that compaction keeps them.

**Test.** `TestAnExporterThatStopsLateUndoesNoReset` and `TestARunningExporterFollowsAnothersReset`.

**Cost.** Two exporters of one topic read each other's cursors each second.
