# Calls ran the old version after the time of a scheduled upgrade

**How it showed.** An independent reviewer compared the documents with promise 59, by which every command from a schedule's time on runs the new version. The documents allowed two waits, during which calls ran the old one.

**Cause.** The new version could not run yet. Either some records were still two layouts old, or no majority was known to be able to run its module, as after a change of voters.

**Fix.** Both parts need level 3.

- A change of layout is not scheduled while a migration runs. It gets `migration_running`, as it does without `--at`, and the client waits for its turn. A later migration needs another version, which makes the schedule lapse anyway. So none can be in its way.
  To refuse calls until the migration had ended would have stopped the service for minutes, or for as long as the sweep was paused.
- While a due schedule awaits votes, calls are refused as `not_ready`, which is retryable. That includes reads, which would quote old prices. A resend still gets its receipt.
  Any majority that serves will vote, so if no voter has declined the module, this lasts about as long as a compilation. If one has, it ends 30 s after the schedule's time.
  So it does while a change of voters is unfinished, since a dead newcomer counts in the list before it counts in a quorum (`TestAScheduleHoldsNoCallForEverForAPromotion`).

**Cost.** Those calls are refused, and `rulebook cancel` ends that at once. An operator can no longer schedule a second new layout during the first one's migration. Results change at level 3.

**Test.** `TestAScheduleWaitsForNoVote`, `TestAScheduleWaitsForNoMigration`, `TestAScheduleHoldsCallsUntilANewVoterHasVoted` and the script `dry-run-paused` failed before the fix.
On three real replicas in the state below, calls were refused from the schedule's time for 30 s, and then ran the old version.

**Attack.** An independent tester held calls on three real replicas, in the state below and during a file of 150,000 calls, and found no bug. The hold was ended by the third voter's return, by `rulebook cancel`, and by killing the two and starting all three. Each call ran once, and no replica forked.
A resend got its receipt, HTTP gave 503 with `Retry-After`, and a rehearsal passed. The Diameter gateway answered 3004, and charged that request once when it came again. The feed had every write, and the archive could be restored.
Neither the Go client nor that of 1.1.0 tries such a call again by itself, so `call --batch` stops at a hold, and must be repeated. A hold after a change of voters was only read, not run.
The audit no longer excuses a schedule that waits for a migration at level 3.

## What no rule can avoid

Take three voters. The first is ready, the second has since become unable to run the module, and the third is down. The first two are a majority, so the cluster must serve.
Every answer needs the second's attestation, and it can attest nothing that the new version has run. So until the third returns, which may be never, a call either runs the old version or gets no answer.

Writes may be refused during an upgrade, but the service may stop only for a fork. So the refusals must end, and a call then runs the old version, under an alarm. Each answer names its version.
No replica can tell a dead voter from one that is still compiling, hence the 30 s. This is a stated limit, and `TestAScheduleThatNoMajorityCanRunLetsTheOldVersionServe` shows it.

Logs of level 2 must replay as they did, so a schedule that was taken there behind a migration still waits. `TestAScheduleWaitsForNoMigrationAtLevel2` is expected to fail.
