# A price for bytes

**The problem.** Admission counted commands, at the price of their execution. Independent tests (a model) stopped the cluster with plain calls as soon as anything else ran short: a link, a disk, the memory for undo logs, or the time to send replies.

**The search came first.** The simulator's links and disks were given a width, and `shortage_test.go` watches every packet for what a leader has sent and not committed. All thirteen cases failed.

| | Before | After, in 24 draws |
|---|---|---|
| Full links: the share of their capacity that was used | 0.00 to 0.59 | 0.92 to 0.98 |
| Full disks: the same | 0.96 to 0.97 | 0.92 to 0.99 |
| Another name's small call, at worst | 4.9 s, or no answer in 6 s | 0.4 to 1.7 s |
| Wide calls that were uncommitted in a stall | All that came: 2,000 to 4,000 | 490 to 690, which is their room |

## The design

| What | Its bound | Where |
|---|---|---|
| *Bulk*, the bytes beyond 128 for each command | A floor, plus what came through in the last 100 to 300 ms | Each replica's intake, and again at the leader |
| Bytes replaced | 128 MiB in unsettled batches, estimated for those not yet executed | The leader |
| Commands | The governor's window, now also while no majority can set the pace | The leader |
| Large replies | An eighth of the budget for each name | The front door |

The leader counts what it inherited, from its own execution. Rolls and urgent commands pass every bound. Followers never stop executing, so a release cannot deadlock.

## Options, and wrong guesses

These were weighed, and only those with numbers were built.

- **One price for each command, in the governor's window.** The governor learns of a load 50 ms late, and then only limits each client's count. A first burst of 36 MB is by then in the queues, and takes 17 s on links of 100 Mbit/s. A thousand clients with one call each cannot be limited at all. So the bound is where the bytes enter, and names take turns there.
- **Refusing at the door instead.** A floor that suits a narrow link would refuse a burst that a wide one carries in a moment. So the intake holds calls, and the door limits clients only after 300 ms of that.
- **Counting every byte.** Small calls would then meet a second window, and slow disks would cut their rate. With 128 bytes free they do not meet it.
- **Widening the window by the disks' sync time.** A disk that is short of bandwidth syncs the slower, the more it gets, so this feeds on itself. With up to 300 ms of it, small calls waited 1.2 to 1.4 s in three draws, and with 100 ms and lower floors, 0.6 to 0.9 s. The price is that large calls flow slowly through disks whose every sync is slow.
- **The bound alone was expected to end the elections.** On real links of 100 Mbit/s it left 50 in 30 s, and 22 calls a second of 69. Most were takeovers, since a full link loses packets and TCP is then silent for 200 ms. Now a leader reports when bulk has had to wait. For two seconds nobody takes over, the lead does not move for distance, and timeouts are 400 ms longer. That left 5 elections and 63 calls a second.
- **Trusting 4,000 calls whenever an overload lapses.** With wide calls that was 4 s of work, in the midst of a run. The trust is now bounded by the room for undo logs, and the longest wait fell from 4.1 s to 0.8.
- **Resending only the oldest parcel.** If it then shows in the log, nobody can tell whether the first copy did. The newest goes too, since its arrival proves the loss of the rest. A first version dated that proof by the resend, and so sent everything again after all. Its unit test showed that.

## What is left

- A leader whose link is full still hands over, until about half of the voters have found theirs as narrow.
- What a call replaces is known only once it has run. If a run of wide calls begins just as the disks stall, the batches ordered during the leader's first turn may each replace up to 64 MiB.
- The limits are the leader's, so they hold only once the leader runs this release. A log that was stored earlier replays as it did.
