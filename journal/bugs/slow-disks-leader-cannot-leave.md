# With slow disks the leader could never be removed, and that blocked every other change of voters

**How it showed.** On four real voters with syncs of 250 ms, `rulebook voters remove` of the leader still waited after 45 s. The leader refused its own clients, but went on leading.

**Who found it.** An independent review of release 1.1.0.

**Cause.** A leader must hand over before it is removed. The governor took no voter with a slow disk for a successor. And the Raft library gives a hand-over up after 200 ms, in which such a voter never has the whole log.

**Fix.** A leader that must go takes the best voter that serves, if none is fit. It keeps the hand-over open for as long as a quorum may need to save something.
Commands wait meanwhile, so the pause between two attempts grows by twice that time.

**Test.** `slow-disks-remove-leader.txtar` failed without the fix. `slow-leader-is-removed.txt` plays it in the simulator, and catches the planted bug `hand-over-within-a-lease`.

**Cost.** With slow disks, a hand-over may hold commands up for about three syncs more. With fast ones nothing changes. Not measured.

**Attack.** An independent reviewer read the longer hand-over for one that never ends, and found it bounded, also if the heir dies. New seeds of the storms with slow disks passed.
