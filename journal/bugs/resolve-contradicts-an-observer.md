# `resolve` contradicted what a learner or an observer had released

**How it showed.** Four of seven voters got a payment right, but one of them and the other three did not hear each other's attestations. A learner heard all four, and answered.
In a second story, the voters that got it wrong heard all four, and passed that seal to their observers, which released the result. Either way no voter had released it, none was missing, and `resolve` for a wrong voter was accepted without `--accept-loss`.
In the second story the oracle then found a sound observer made to give up its state.

**Who found it.** An independent reviewer of [the earlier fix of `resolve`](resolve-forgets-an-answer.md).

**Cause.** `resolve` asked only what the voters had released. A learner counts attestations for itself, and a voter offers its observers a majority's seal before it has executed that batch.

**Fix.** Learners are held to the same checks as voters, for their boots and their progress. A voter remembers the furthest seal that it has offered, and reports it until it has released that batch itself.
`resolve` needs `--accept-loss` if any of these lies beyond the chosen voter. An observer releases only by such a seal, so none need be asked, and one that is lost or has restarted changes nothing.
The refusal can be overridden, since no voter may be left that could be chosen without it.

The command also promised that no answer would change when it spoke to a replica of 1.1.0, which checks none of this. It now asks for `--accept-loss` while any voter or learner runs that release.

**Test.** `resolve-asks-the-learner.txt` and `resolve-minds-the-observers.txt`, which were seen to fail without the fix, and each have a planted bug. `override-in-a-roll.txtar` has the real 1.1.0.

**Cost.** A report has one more field, at every level, and only while its sender lags. Reports are JSON, and 1.1.0 ignores it. While a learner is away, `resolve` needs the flag.

**Attack.** An independent reviewer read the fix, and found no fault. What a voter has offered is only in its memory, but a restart since then already needs the flag.
