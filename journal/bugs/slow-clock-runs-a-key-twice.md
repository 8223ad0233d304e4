# After a restart with a slow clock, a keyed call ran twice

**How it showed.** Every voter stopped, and later a bare majority returned, one with a slow clock. They took a payment with a key. Once the rest returned, a resend was paid again, well within the key's lifetime.

**Who found it.** An independent tester, on real processes.

**Cause.** No voter had a reckoning of [the time](../the-loop.md#time) left, and the clocks only showed that it lay between the slow one and the others. The last logged time passed for a reckoning, however old it was, so the cluster went on from there.
With more clocks heard, the time jumped by the length of the outage, and past the end of the receipt.

**Fix.** It has two parts.

1. A voter notes its reckoning in its witness's file, against the machine's monotonic timer. Its next process reports that as inherited. If no voter has a reckoning of its own, and a majority's notes agree within a minute, they go on from the earliest that a majority has reached. They log no time until a majority of the clocks has bounded it.
2. With no reckoning anywhere, the last logged time counts only if a majority of the clocks say that it is at most a minute old. Otherwise the clocks must agree within a minute, as at the first start.

The first alone leaves the bug after `vouch`. The second alone would stop a bare majority with one wrong clock after a mere restart of processes.
Going by the later clocks is no cure: one slow clock among four looks just like three fast ones, and a time that is ahead is so for good.

**Test.** `slow-clock-after-a-restart.txt` and `slow-clock-after-a-power-cut.txt` both failed without the fix. `TestTheNotedTimeRunsOnUntilTheMachineRestarts` covers the file.
We also ran seven real processes, with one clock half an hour slow, an outage of 150 s, and a key of 60 s. Before the fix the payment ran twice, after a restart and after `vouch`.
With it, the four served at the right time after the restart. After `vouch` they refused until the rest returned. Each time the payment ran once.

**Attack.** An independent tester found two regressions on three real processes, which the build before the fix did not have. The fix had let a note count like a running voter's reckoning.

- A voter's note was half an hour slow, since most clocks had been so when it stopped, or since its machine's timer had lost as much. On its return it held back the one voter that had stayed up, and a keyed call ran twice (`old-note-of-the-time.txt`).
- One machine's clock and timer gained half an hour while its voter was down. After a power cut of the others and `vouch`, its note moved logged time ahead for good (`timer-drifts-while-down.txt`).

So notes now count only as the first part says. Both stories fail without that, and the real processes then kept the right time, or waited. The tester wrote this remedy.
With it, nothing failed in the first case on seven voters, in rolls to and from 1.1.0 with a slow clock, with one voter, in `rulebook dev` resumed later, or in a restore beside the witnesses of a cluster that was a day ahead.
While the clocks disagree, `vouch` takes effect, but waits out its timeout and guesses at a large state. `rulebook status` gives the true reason.

**Second attack.** Another tester attacked that remedy, and the note's own field in a report. On real processes, the first case on seven voters, both regressions, and rolls to and from 1.1.0 kept the right time, or waited.
So did restarts of all five voters, with one clock fast and one slow, from which three returned first, and seven voters of which one had a wrong note. A few calls timed out on starved cores, while replicas loaded their state or caught up.
The field is needed: without it, one fast note beside a voter of 1.1.0 moved logged time half an hour ahead. `TestAVoterWithOnlyANoteReportsNoTime` fails without it.
But it leaves the first bug [open beside such a voter](#beside-release-110).

## Cost

**The cluster can stop where it used to serve at a wrong time.** That needs every voter present to have restarted, no majority of notes that agree, some others to be missing, and enough wrong clocks, fast or slow: one among four after `vouch`, or three among six without an excused voter.
A bare majority also waits if one machine's timer has drifted with its clock, by over a minute, while its voter was down.
The cluster serves again once the clocks are set right, or the others return. This is a limit (`split-clocks-wait-after-a-power-cut.txt`), and the lesser evil.
Those voters cannot know the time, so to serve they would have to keep receipts by some other measure than logged time. That changes the replicated state, and we did not build it.

Where they do serve, the time may still lag by a minute, and then jump. A resend before `kept_until` is safe, and at level 3 the receipt's extra minute makes up the lifetime.

A voter writes 16 bytes to `/dev/shm` every 50 ms. They lie past what earlier releases read, so no format level is needed. Speed was not measured.

## Beside release 1.1.0

A voter of that release has neither part of the fix. It goes on from the last logged time, and the others take that for a running voter's reckoning, whatever their notes say.
On three real processes, with one such voter, one slow clock and an outage of 130 s, a key of 60 s ran twice, as it did before the fix. That went with the support for voters of release 1.1.0, and so did its test.

While notes were reported as reckonings, that case kept the right time. But such a voter believes a single reckoning, so a wrong note could then move the time ahead for good.
We chose the fault that 1.1.0 already has, and that ends with the upgrade.

## Seeds

With the fix, 500 new seeds passed in each of `Seeds`, `Outages`, `Wide` and `WideVouch`. Seed 910274 of `TestStormsAtTheHighestLevel/WideReckless` failed with "two leaders", and does so without the fix too.
By its log, two of three voters had old disks, a power cut undid their `vouch`, and the third was emptied by `rejoin`. No disk then remembered the term that was led again. That is beyond the promises, and the test is unchanged.
