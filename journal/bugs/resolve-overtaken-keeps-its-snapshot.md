# The snapshot of a `resolve` that was overtaken passed as attested

**How it showed.** An independent tester damaged the memory of two of three voters, ran `resolve` for one of those, and killed it before anyone had copied its snapshot. The other two restarted, agreed, and answered the disputed command with another balance. They then went down, and the chosen voter returned.

- Its status showed that command as released. `salvage` gave the wrong balance as final, under the history and index of the answer.
- A second voter returned without its snapshot, and copied the chosen one's. None served, even with all three running, until a `resolve` for the third.

The simulator then showed worse. If the others also go down before the log has a seal for their answer, nothing refutes the copy. The two voters then serve it, and contradict that answer within one history.

**Cause.** Every other snapshot holds a state that a majority has attested. The one that `resolve` wrote did not, and nothing in it said so. So a replica that loaded it showed it as released, offered it to others, and replayed from it after a seal had contradicted it.

**Fix of the stop.** The sound voter had replayed through the seal, but wrote no snapshot, since it did not serve. Now a replica that does not serve writes its released state, once a fork has held up a voter behind it for 10 s. The others copy that. It is attested like any other, so no format or result changes.
`resolve-overtaken-is-copied.txt` failed without this, and the tester's case then served the right balance by itself. Since the later fix, `rescue-after-wrong-replays.txt` guards it.

**Cost.** One more snapshot in a cluster that has stopped.

**Attack.** An independent tester ran the case on three real voters, once plainly and once with each of six disturbances. The sound voter was killed just after its snapshot, or all three were. Its snapshot folder was read-only for 35 s, or its rules' memory was damaged. Or `resolve` was run about 10 s after its start: for it, or for the wrong voter, which was refused. Each time all three then served the right balance. Eleven forks under load and faults left no wrong one among 11,154 answers.
But the snapshot did not wait for the cluster to stop, and was repeated every 10 s while its writer released more. With three of five voters serving and one held up by a fork, the fifth, which was partly cut off, wrote 4 in 45 s. Without the fork it wrote none. It now waits until no voter in reach serves: `no-rescue-while-others-serve.txt` fails without that. An independent tester read this condition, ran nothing against it, and found no fault. It can only withhold a snapshot. But each report of serving begins the 10 s anew, so a voter that serves now and then would put the rescue off. A large state and a lying peer were not tried.

**What failed,** for the wrong answers.

| Attempt | What defeats it |
|---|---|
| Withhold a snapshot whose hash a seal contradicts (weighed, not built) | The copy is made before its holder has the seal. And the seal names a later batch, so a sound snapshot on a faulty host looks the same |
| Mark the snapshot, and do not show its state as released | A replica with a state takes its catalog, voters and time from what it shows, so it panics as it loads |
| Mark the snapshot, and withhold it after a restart until something later is released | This ends the contradiction by a running cluster, but makes two stops. A right `resolve` no longer completes if the chosen voter restarts. And if the others have then lost their snapshots, nobody may copy the only one, and `resolve` is refused, since there is no fork |
| Have `salvage` heed such a mark (weighed, not built) | It could lower `final_index`, but not give the right balance. The chosen snapshot has replaced that disk's only attested state |

**Fix of the wrong answers.** The chosen state lies in `data/chosen/`, beside the attested snapshot, and nothing loads, shows or hands out what lies there. [choice.go](../../internal/replica/state/choice.go) has the five rules.
Keeping both is not enough. If a voter could attest the chosen state and fall back after a restart, it could contradict an answer from that. If any voter could copy it, one that has forgotten a later attestation could. So it is decided much as a value is in Paxos:

1. The order names the boots in reach. They stop attesting, and report how far they have released.
2. If none has got further, the chosen voter saves its state. Only those boots copy it, and only if they have been silent ever since.
3. A voter that holds it stays silent, even after a restart, until it has a final state that reaches as far, and has removed the chosen one.
4. Once a majority holds it, nothing else can find a majority, and each renames it to be its snapshot.

An order lapses after 5 s without those that it needs. Whoever does not hold the state is then free, and a new order replaces it.

**Its cost.**

- A `resolve` must be run again if the chosen voter is lost, or the others restart, before a majority has the copy. A holder's status says so. Until then holders count for no majority, so the rest may be unable to agree without them.
- A majority must copy the state, even voters that had the same results. If the chosen voter falls silent, the others wait 5 s before they attest again.
- It is refused unless a majority is in reach and runs 1.2.0. A `resolve` for a voter of 1.1.0 has the old bug, and already needs `--accept-loss`. A holder that goes back to 1.1.0 ignores what it holds.
- A data folder has one more folder, and a report and a snapshot's header have one more field. They come at every level, since release 1.1.0 ignores them, and a fork in a roll cannot wait for a raise.

**Its limit,** by reasoning, and not seen in a run. A holder that loses its copy, before the log has sealed an answer from it, may replay from an older snapshot. If a majority then gets the same other results, that is the case of a majority that miscomputes alike.

**Tests.** `resolve-overtaken-looks-final.txt` and `resolve-overtaken-is-served.txt` failed before, and pass unchanged. `resolve-overtaken.txtar` plays the case on real processes, with `salvage`, and `resolve-in-a-roll.txtar` has the real 1.1.0.
Five planted bugs each remove a rule, and a story catches each. `resolve-is-repeated.txt` shows the way on.
`TestResolves` disturbs a `resolve` at random, with restarts, partitions, failing copies, mended hosts and further orders. The payment must get only one result, and the cluster must serve again once the operator has done what the statuses ask.
In seed 5018754 two orders were given on either side of a partition, and the power then failed. The status asked for the rival disks to be set aside, as after any two such overrides. The test's operator did not yet know that step, and now does.

**Attack** on that fix. An independent tester found two bugs in it, on real processes. Both are fixed.

- *Removing voters made a lapsed choice final.* Two of five voters held the chosen state, and then all five agreed on other results. The two kept it until their next snapshot, and two removals made them a majority, so it became their snapshot.
  When the third voter was lost and they restarted, the cluster stopped, and `salvage` failed. Without the removals it served.
  A holder now removes the state as soon as it has released as far, and attests only after that. Holders become a majority only through a change that one of them attests, so that is enough.
  The cost is that one whose disk cannot remove it abstains, with an alarm. `resolve-overtaken-and-voters-removed.txt` fails without the fix, and the real case now serves the right balance.
- *A copy that broke off stayed in `data/chosen/`* until another order, and could be as large as the state. The voter's next snapshot now removes it (`TestASnapshotClearsAwayACopyOfAChosenStateThatBrokeOff`).

With the first fix, 44 clusters of three, five or seven real voters were resolved, many with a learner or an observer, amid kills, pauses, mended hosts, slow or full disks, lost snapshots and further orders. Each gave the disputed record only one value, and all served again once the statuses were obeyed.
A `resolve` also finished with syncs of 3 s, in 59 s where it had taken 33, and with six million records, whose copy took 20 s. A second order during that copy lapsed, and the first still finished.
These worked too: a `vouch` for a holder and then a new order, an archive and its restore, and five voters of which two ran 1.1.0, with a backup, a restore and a roll back. `rejoin`, cut links and forged reports were not tried.
By reading, the new fields and stream give an observer nothing. But [a learner could make every order lapse](learner-holds-up-every-resolve.md).

**Attack** on those two fixes. Another independent tester repeated the removals on five real voters, and the right balance stood.
But a failure to remove the file was only logged. With `data/chosen/` mounted read-only, both holders attested and served with the file still there, so a restart would have made them holders again.
No wrong answer came of it in two runs. The removal now fails, and is tried again, and the holder abstains meanwhile (`TestAChosenStateThatCannotBeRemovedIsStillHeld`, which fails without that).
The removal of a copy that broke off was only read.

**Attack** on that. A third tester kept `data/chosen/` read-only at both holders of five real voters, and tried to remove two others. The first removal could not finish, and each holder had an alarm that named the file.
Two other voters then stopped and advised `resolve`, which was not run. After a restart with the folders writable, the holders adopted nothing, alone or with the rest, and the right balance stood, in both runs.

**Attestations from before the order.** This note used to admit, by reasoning, that one could count if it was delayed until the order had lapsed. Writing its story showed four ways, and in each a replica released results that the chosen state replaced.

| Story | What counted | Rule now |
|---|---|---|
| `resolve-outlasts-a-delayed-attestation.txt` | One that arrived after the order had lapsed | A boot that has heeded an order counts only those that were made since it ceased to |
| `resolve-outlasts-an-attestation-to-an-earlier-boot.txt` | One that reached a later boot, which knew of no order | One counts only for the boot that it is addressed to |
| `resolve-voids-a-holders-attestation.txt` | One that was heard in time, and stayed in the tally. Here it was the holder's own, so no packet need be late | Heeding an order empties the tally |
| `resolve-needs-all-to-heed-at-once.txt` | The chosen voter took an old report for heeding, though its sender had restarted and answered | Once all have said that they heed it, each must say so again |

The last rule gives one moment at which all were silent, and the others keep anything from before that moment from counting after it. No rule depends on the speed of a clock.
An attestation carries no time, and we wanted no new format for a roll from 1.2.0. But each report repeats the sender's latest, and echoes the receiver's clock, which dates it. A bare attestation counts again once it lies beyond the log's end in such a report.
It costs a `resolve` one more round of reports, or 100 ms. A voter of release 1.2.0 keeps the old behaviour. Each rule has a planted bug. These cases were not played on real processes.
