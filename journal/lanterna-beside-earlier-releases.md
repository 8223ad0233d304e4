# What Lanterna cannot mend beside its earlier releases

Stored modules and old gateways cannot change. These are the faults that remain for that reason, with what we weighed or tried. [Two more](bugs/upgrade-puts-off-the-notices-of-1.3.0.md) come from the v5 of release 1.3.0.

## A copy under an unrelated name, just after the upgrade

The rules of 1.3.0 note no caller. Let an account forget a young request under them, and let the next call come after the upgrade, with a date that is no newer. Under the same name it is new, or it would have found its receipt. Under another it may be a copy. The rules see the same state and the same call.

We built a guess: trust no receipt for a request that is three seconds old at the account's first call under the new rules. By reading, it would refuse sound requests, reports among them, whenever a leader was lost during that upgrade. That takes one fault, and the bug takes a change of name as well, so we removed it.

[A successor's name](successors.md) shares the receipts, so replacing a key as the manual says no longer meets this (`successor.txtar`). `TestACopyOfWhatRelease130RanIsKnownUnlessItIsYoungAndForgotten` bounds the rest.

## A copy at a gateway of 1.3.0

It sends no IMSI beside a number, and no counters of other units. A receipt answers only the same arguments, so it gets `id_reused`.

| Option | Why not |
|---|---|
| Send those only when the rules decline for want of them | The old gateway's own requests would be declined too |
| Give the longer call another id | The old gateway's copy would run, and a busy account may have forgotten the first |
| Send them in a command of their own | Twice the commands, for good |

The copy charges nothing (`successor.txtar`), and the fault needs the rules to be replaced before the gateways, against the changelog's order.

## A begun kilobyte under the rules of 1.2.0

They keep the rest of a kilobyte with each session, and later ones keep one sum. That sum could be left with one session, but nothing says which will report next, and a copy in each would be free usage.
`TestRandomHistoriesOutlastAnUpgradeFromRelease120AndARollback` bounds the harm to a kilobyte for each session and grant.

## An IMSI from before v6

To refuse one, `swap_sim` would have to find the account that has it. Rules cannot scan, no conversion or job may write a second key, and v1 to v4 have no table to keep an index in. To refuse every unknown IMSI would refuse each new SIM.
The owner takes it back when it is registered (`TestAnAccountFromBeforeV6TakesItsIMSIBack`).
