# The snapshot of a `resolve` that was overtaken still passes as attested

**Open** in part: the stop is fixed.

**How it showed.** An independent tester damaged the memory of two of three voters, ran `resolve` for one of those, and killed it before anyone had copied its snapshot. The other two restarted, agreed, and answered the disputed command with another balance. They then went down, and the chosen voter returned.

- Its status showed that command as released. `salvage` gave the wrong balance as final, under the history and index of the answer.
- A second voter returned without its snapshot, and copied the chosen one's. None served, even with all three running, until a `resolve` for the third.

The simulator then showed worse. If the others also go down before the log has a seal for their answer, nothing refutes the copy. The two voters then serve it, and contradict that answer within one history.

**Cause.** Every other snapshot holds a state that a majority has attested. The one that `resolve` writes does not, and nothing in it says so. So a replica that loads it shows it as released, offers it to others, and replays from it after a seal has contradicted it.

**Fix of the stop.** The sound voter had replayed through the seal, but wrote no snapshot, since it did not serve. Now a replica that does not serve writes its released state, once a fork has held up a voter behind it for 10 s. The others copy that. It is attested like any other, so no format or result changes.
`resolve-overtaken-is-copied.txt` fails without this, and the tester's case now serves the right balance by itself.

**Cost.** One more snapshot in a cluster that has stopped.

**Attack.** An independent tester ran the case on three real voters, once plainly and once with each of six disturbances. The sound voter was killed just after its snapshot, or all three were. Its snapshot folder was read-only for 35 s, or its rules' memory was damaged. Or `resolve` was run about 10 s after its start: for it, or for the wrong voter, which was refused. Each time all three then served the right balance. Eleven forks under load and faults left no wrong one among 11,154 answers.
But the snapshot did not wait for the cluster to stop, and was repeated every 10 s while its writer released more. With three of five voters serving and one held up by a fork, the fifth, which was partly cut off, wrote 4 in 45 s. Without the fork it wrote none. It now waits until no voter in reach serves: `no-rescue-while-others-serve.txt` fails without that. An independent tester read this condition, ran nothing against it, and found no fault. It can only withhold a snapshot. But each report of serving begins the 10 s anew, so a voter that serves now and then would put the rescue off. A large state and a lying peer were not tried.

**What failed.**

| Attempt | What defeats it |
|---|---|
| Withhold a snapshot whose hash a seal contradicts (weighed, not built) | The copy is made before its holder has the seal. And the seal names a later batch, so a sound snapshot on a faulty host looks the same |
| Mark the snapshot, and do not show its state as released | A replica with a state takes its catalog, voters and time from what it shows, so it panics as it loads |
| Mark the snapshot, and withhold it after a restart until something later is released | This ends the contradiction by a running cluster, but makes two stops. A right `resolve` no longer completes if the chosen voter restarts. And if the others have then lost their snapshots, nobody may copy the only one, and `resolve` is refused, since there is no fork |
| Have `salvage` heed such a mark (weighed, not built) | It could lower `final_index`, but not give the right balance. The chosen snapshot has replaced that disk's only attested state |

A whole fix must keep the attested snapshot beside the chosen one, until a majority has attested that.

**Tests.** `resolve-overtaken-looks-final.txt` and `resolve-overtaken-is-served.txt` are expected to fail.
