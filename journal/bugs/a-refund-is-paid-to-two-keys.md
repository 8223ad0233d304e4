# One overcharge was refunded to two keys

**How it showed.** Ada was charged 9 too much, and a replay wrote her refund. Before it was paid, she transferred her whole balance to Cy. A second replay found that Cy would have got 9 more, and paid him too. Ada then had 9 too much, and a key is never charged.

**Cause.** The rules remember refunds by account, and what is owed can pass from one account to another in any call whose amount depends on a balance. The search over replays and payments had no calls with two keys.

**Fix.** If one call lowers what a key is owed and raises what another is, the other is in doubt. A replay cannot know whether an earlier file exists, so that holds even if none does.
Calls under the first wrong version are exempt, since no file can be written until it ends. A transfer of a stated amount, as Lanterna's is, changes nothing that is owed, and casts no doubt.

**Test.** `TestWhatIsOwedIsPaidOnceThoughItPassesToAnotherKey`.
