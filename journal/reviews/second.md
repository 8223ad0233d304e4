# Review of the reviews' own changes

An independent review read the fixes that the reviews of speed and size made, and the last changes to scripts. It found no clear fault.
It ran two planted bugs, and the new tests of storage and of turns three times under the race detector. All else was only read.

## The product

| Change | Verdict |
|---|---|
| A read of the log is repeated under the save lock | No deadlock. The first read has let go of its lock, the order is that of `close`, and no save reads entries |
| Snapshot turns | They nest among an odd number. Learners count, so while one joins they may not |
| The kept log goes by the disk's room | Sound. It never lowers the limit below what it was in 1.2.0 |
| Events are taken before packets | Sound. One that comes later rings for another turn |
| Overdue attestations | Sound. Only an attestable one is sent, once to each member |
| The early order to campaign, and the sweep's pace | Sound. The slowest pace still holds |
| The feed's head at a seal | Sound |
| Tails, quotas, the lean form and the front door | Read more briefly, with no finding |

## Changed tests

| Test | Verdict |
|---|---|
| `slow-heir-is-awaited`, deleted | As strict as 1.2.0: the unchanged `slow-leader-is-removed` was seen to catch the planted bug. No story now drops the early order on purpose, though an heir at another site still gets it |
| `late-packet-comes-last.txt` | Seen to catch `no-challenge`, and to pass without it. The old story stays |
| `4-noisy-host.txt` | As strict: one exact value follows the new rule |
| `4-sweep.txt` | The review only added two cases |
| The scripts' `until` waits | Stricter: a peer's state no longer satisfies them |
| `sip_test.go` | As strict: both BYEs are still required and answered |
| `quotas.txtar` | Slightly looser. After `--fit` it required a limit in GiB, and now only that no limit is still 1 MiB |
| `from-1.2.0.txtar` | No assertion changed. Its first four new voters now replay only the old log after a snapshot |

`from-1.2.0.txtar` can no longer fail as it did, whichever voters rehearse. Only a new voter refuses, and each of the four starts from a snapshot that follows the provisioning.
Loading it empties the memory of calls, and a rehearsal begins at the latest index that any rehearser gives. The only writes after that are top-ups of accounts that were not provisioned.
Calls that a restart has forgotten give a warning, and no refusal.
