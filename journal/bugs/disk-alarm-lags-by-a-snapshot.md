# The alarm of a short disk lagged by one snapshot

**Who found it.** [A review](../reviews/finishing.md), by a model.

**How it showed.** The alarm came at 85% to 89% of the room, and not at 80%.

**Cause.** It went by the last snapshot's size, because growth that is counted uncompressed [had raised false alarms](growth-counts-twice-against-the-disk.md).

**Fix.** Once the last snapshot holds at least half of the state, the alarm expects the rest to compress as that did. With less, the early snapshot comes well before 80%.
A disk that fills within seconds still gives only seconds of warning: no threshold could give more.

**Test.** `TestTheAlarmDoesNotWaitForTheNextSnapshot` fails without the fix.

**Cost.** Growth that compresses much better than the rest can raise the alarm until the next snapshot.
