# A hand-over let an override that had come to nothing rename the history

**How it showed.** [Another fix](late-packet-voids-a-witness.md) changed the simulator's timing, and `founder-is-cut-off.txt` failed. Before either fix, `proven-founder-is-cut-off.txt` failed in 26 of 100 tellings, of which CI runs three.
The founder of a vain override returned while the lead was being handed over. The cluster stopped for three seconds, and began a new history. Nothing was lost.

**Cause.** A voter ignores such a founder only while it has a leader (rule 4 in `history.go`). In a hand-over nobody has one for a few milliseconds, and a single request of the founder's then spread its era.

**Fix.** A voter goes on ignoring it for a lease after it has lost its leader. That only withholds messages, so no quorum changes. An election that takes longer still lets the era spread.

**Cost.** An override that begins within 200 ms of a leader's loss, or longer on slow disks, may need a second campaign.

**Test.** Both stories now pass 100 tellings of 100. `founder-returns-in-a-vacancy.txt` catches the planted bug `vain-era-spreads-in-a-hand-over`, in 20 tellings of 20. It was not run on real processes, where it has not been seen.

**Attack.** An independent tester found no harm to an answer, since the change only withholds messages, and 120 new seeds of `TestWideVouch` passed.
What the fix leaves, we keep: if the first campaigns are lost, the era spreads as before, and in the telling that was read the cluster stopped for seven seconds. `founder-in-a-long-vacancy-only-renames.txt` shows that nothing is lost.
No fix was built for that. A longer wait only moves the limit, and without any limit a vouch beside an excused voter is ignored (`vouch-ignored-by-no-quorum`).
