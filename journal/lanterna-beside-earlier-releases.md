# What Lanterna cannot mend beside its earlier releases

Stored modules and old gateways cannot change. These are the faults that remain for that reason, with what we weighed or tried.
That was release 1.4.0. [A new layout](a-clean-record-for-lanterna.md) and [a block of IMSIs](bugs/swap-sim-gives-away-an-old-imsi.md) have since ended all four.

## A copy under an unrelated name, just after the upgrade

The rules of 1.3.0 note no caller. Let an account forget a young request under them, and let the next call come after the upgrade, with a date that is no newer. Under the same name it is new, or it would have found its receipt. Under another it may be a copy. The rules see the same state and the same call.

We built a guess: trust no receipt for a request that is three seconds old at the account's first call under the new rules. By reading, it would refuse sound requests, reports among them, whenever a leader was lost during that upgrade. That takes one fault, and the bug takes a change of name as well, so we removed it.

Then we built the only rule that never charges such a copy: trust no receipt for any date that the old rules may have forgotten. The expected failure passed.
But a plain upgrade, under one name, then refused a busy account's new event and new report of the same second. After 20 events from a clock that was 60 s fast, it refused 41 of the next 100 events and 40 of 100 reports, where the present rules refuse none.
So either choice is a wrong answer in one of the two pasts, and no fix exists. We keep the one that a plain upgrade never meets.

[A successor's name](successors.md) shares the receipts, so replacing a key as the manual says no longer meets this (`successor.txtar`). `TestACopyOfWhatRelease130RanIsKnownUnlessItIsYoungAndForgotten` bounds the rest.

## A copy at a gateway of 1.3.0

It sends no IMSI beside a number, and no counters of other units. A receipt answers only the same arguments, so it gets `id_reused`.

| Option | Why not |
|---|---|
| Send those only when the rules decline for want of them | The old gateway's own requests would be declined too |
| Give the longer call another id | The old gateway's copy would run, and a busy account may have forgotten the first |
| Send them in a command of their own | Twice the commands, for good |

None of these was built. The third would work, but it would halve every gateway's rate to spare one misordered upgrade a wrong code.
The copy charges nothing (`successor.txtar`), and the fault needs the rules to be replaced before the gateways, against the changelog's order.

## A begun kilobyte under the rules of 1.2.0

They keep the rest of a kilobyte with each session, and later ones keep one sum. That sum could be left with one session, but nothing says which will report next, and a copy in each would be free usage.
`TestRandomHistoriesOutlastAnUpgradeFromRelease120AndARollback` bounds the harm to a kilobyte for each session and grant, which costs at most 0.000095.

We tried leaving the rest with its session. The expected failure passed, but after a rollback to 1.3.0's rules another session paid for the same kilobyte again. The two releases look for it in different places, and 1.3.0's would count it twice if it lay in both.
The record is written before anyone knows which will return, so it suits the later one.

## An IMSI from before v6

To refuse one, `swap_sim` would have to find the account that has it. Rules cannot scan, no conversion or job may write a second key, and v1 to v4 have no table to keep an index in. Two states that differ only in a third account's `imsi` look the same to the command, so it must refuse both or neither.
We tried refusing every unknown IMSI of Lanterna's own range. The expected failure passed, and 12 tests failed, since no new SIM could be given out.
A switch by which the operator declares all SIMs registered would work, but only on trust, and it would stop `swap_sim` in every cluster until then. We did not build that.
The owner takes it back when it is registered (`TestAnAccountFromBeforeV6TakesItsIMSIBack`).
