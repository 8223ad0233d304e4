# Review: the fixed cost of a batch

An independent review of [turns, direct writes, fewer attestations and the zeros ahead of the log](../the-cost-of-a-batch.md). It found no loss and no wrong answer.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestDamageNeverYieldsWrongData`, `TestHarmToAnyLogFileIsAdmitted`, `flip-log`, the rig's `Damage` and `DamageTail` | They aim before a write-ahead file's final zeros | As strict: the harms, their number and the assertions are the same. They no longer reach the few zeros in which a last record or a trailer may itself end |
| `founder-in-a-long-vacancy-only-renames.txt` | The leader's appends are dropped for its last 20 ms | As strict: the waits and assertions are the same, and `history all 2` fails unless the vacancy is long. The simulator lets a packet follow its sender's hang-up, which TCP does not |
| The planted bug `wait-for-the-removed` | It moved with its code | The same edit |
| The planted bug `no-challenge` | The review gave it a new story, `late-packet-comes-last.txt` | The old story, which stays, caught it in 16 of 30 tellings. The new one does in all 30 |

## Found

- **Voters met a fork having released different amounts.** That was why `chosen-replays-wrongly.txt` failed in telling 28 of 400: `resolve` rightly refused a voter that was one command behind. The batch before an activation counted as ordinary,
  and so did an activation that failed on a miscomputing voter. Everyone is now told while a module is staged, and the story passes 1,000 tellings.
  Our first fix sent the previous attestation just ahead of the activation's. That failed one telling of 600, probably because an agreeing attestation that arrives late clears a dispute.
- **A bystander's last batch waited for reports if the leader had gone.** Only a newer attestation made a voter catch up with those whom it had not told. It now does so at any turn, and at once when it knows no leader (`TestBystandersNeedNoSealOrReportToRelease`).
- **A hang-up could overtake its peer's last heartbeat** within one turn, as it could in 1.2.0, and so put an election off by a lease. A turn now takes its events first. We found this by reading, and it has no test.
- **Starved hosts move the lead, and that is still open** (`TestOneUnluckySecondOnStarvedHostsMovesNoLead`). With seven voters and 2,500 clients on four cores, we saw two hand-overs for "it keeps stalling", of about 30 ms each.
  In a second run we printed the leader's view. The cluster never counted as overloaded, since the load waited in its clients and the voters were a fifth busy. Most voters stalled about once a second, and the leader up to 3.7 times.
  Those averages remember one second, so chance can put the leader at four times the rest. A longer memory would also delay the answer to a real fault, and we did not measure that.

## Attacked, and sound

- **The zeros.** `TestAnySectorsOfASaveOverThePavingMayBeLost` keeps every subset of a save's sectors, within a block and across two, and then cuts the power before each change of the next start. No earlier save was lost, and none was taken for damage.
- **Turns, the outbox, the spool and raw sockets,** by reading only: lost wake-ups, shutdown, partial writes, a peer that reads nothing, and closed descriptors, which Go's poller holds open during each call.
- **The gap after a killed leader.** Six kills each, with seven voters on four cores that had other work, left 141 to 176 ms, and 138 to 181 at 27c786c7. That is too noisy to show or rule out a rise of 10 ms.
