# What the drill's checks trust

**Indexes are a witness, and not a premise.** A search for a linearization cannot handle millions of commands, so the drill replays
in the order that the cluster claims, and checks that this order agrees with real time. Planted faults show why both halves are needed.
A stale read under a fresh index is caught only by the model, and one under its old index only by real time.

Porcupine is the second opinion, and is told no index. Its search is exponential in the commands that wait at once, so it gets the 200
busiest accounts that have at most 300 commands, and it may use logged times and versions to prune. A transfer's other end is played by one stand-in
account, since following transfers would join most accounts into one history. It decided all 200 in `every-fault`, through an outage of 13 s.

**Unknown fates.** We planned to settle them by resending at the end of the run. That cannot work: the client already resends until
the deadline, and after it no receipt is kept. Trying both possibilities doubles the work for each unknown command on an account.
So from the moment that such a write was sent, its account is in doubt, and so is any account that trades with one in doubt. Those answers are
not compared, and `checked` says so. With all seven dead for 64 s, 532 of 4,831 commands went unanswered, and 4,218 answers were still
checked. In an overloaded `rewrite-5m`, 110,441 unanswered commands cost 1.3 million checks, since the busiest accounts are hit first.

**Clocks on other machines** agree only within tens of milliseconds, which is longer than a command takes. So no wall clock is
used. Each load process is told to start after some delay, and the round trip of that message bounds its error. Its own commands are
compared exactly, and others' only beyond that bound and an allowance for drift. A stale read across machines by less than that is missed.

**The first runs** found no wrong answer. They shared 32 cores with other work, at load averages of 50 to 100, so their waits say little.

| Workload | Commands | Unanswered | Violations | Longest wait |
|---|--:|--:|--:|--:|
| `every-fault` | 9,000,000 | 0 | 0 | 13.1 s, when all seven were killed |
| `failover`, at a quarter of its rate | 5,100,000 | 0 | 0 | 1.9 s |
| `rewrite-5m` | 6,000,000 | 110,441 | 0 | Infinite: it got 21 cores, and stayed overloaded |

They did show that the lead could move to a replica that was still catching up, and then move again three times in 1.5 s. And `smoke`,
on two cores that other work also used, had one election and one refusal while its replicas compiled an upgrade.

## A repaired fork is still a fork

An independent review found that the drill would pass a run in which a replica miscomputed and then rebuilt itself, because the digests that it reports are
attested ones. On separate machines it also excused any replica that did not serve, and a command with no answer never failed a run.

The watch now keeps a diary of each replica's forks, disputes, halts, restarts and alarms, and the faults must explain every entry. It counts forks by the
counter in the status and not by the alarm, since a repair can fall between two polls. We considered a table of which fault explains which alarm,
and rejected it: alarms are prose, and the table would rot in silence. So any fault explains any alarm that begins and ends with it, while forks, halts and
restarts, which have fields of their own, need the right fault on the right replica.

On separate machines the operator declares faults by adding lines to a file. Times on the command line were the alternative, but nobody knows beforehand
when the load will start, or who will lead. The file also gives those runs the gap and catching-up figures, which used to be worked out by hand.

One weakness remains. The checker polls from one place, so if it is cut off it sees an outage that the clients do not, and excuses their unanswered commands.

**Alarms that are true of the host.** Soon after that change, runs with no fault failed on a shared machine: other work had slowed the disk, and the wall clock had been stepped.
Exempting those two alarms would have hidden a replica that raises them falsely. So the drill gathers its own evidence. It syncs a byte on the same disk ten times a second and
compares its two clocks, and an alarm that this bears out is reported in `host_alarms`. On separate machines it has no such evidence, and every alarm counts.
In one batch of test runs the host stalled and its clock jumped by 94 s. Four tests failed, for commands whose deadlines had passed or for alarms about unreachable voters.
The probe does not excuse those. For a while the drill's own hold-ups bore out such alarms (4dc650a), but on a busy host that let any false one pass, so we took it back.
