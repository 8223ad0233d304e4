# Review: watching declines

An independent review of jumps in a probation, the plan's effects, and declines in the status, console and metrics.

## Found and changed

The share of declines cannot tell faulty rules from empty accounts. That one fact had four results:

- Rules that declined half of all charges stayed.
- A rush of empty accounts rolled back 20 of 1,808 sound upgrades.
- A main caller could force a rollback with accounts that do not exist. Anyone can become the main caller of a quiet method.
- A method needed 100 earlier calls.

Declined calls now get [a second opinion](../watching-declines.md#a-second-opinion) from the previous rules. `TestAJumpIsTheSameHoweverItIsRun` fails without it.
All four remain after a change of layout, where a failed probation only pauses the sweep. The review wrote this change, so it has had no second reader.

## The audit's change

Its strict upgrades now announce `settle` and `trap`. The checker, terms, load and faults are the same, and a return at any other call is still a violation, in any method.
So it is as strict about the limit on failures. But no episode was left that upgraded with the usual options, and nothing checked a jump.

The new episode `jump` does both. The verdict's counts must equal the answers that callers got, and the version must end at the last of those calls (`TestAJumpMustFitTheAnswers`).

    go run ./internal/proof/audit -seed 41001 -rate 500 -accounts 8000 -only probation,jump,phantom,lapse,noreturn,echo,garble,stepback

That ran once, on three cores and at a third of the usual rate, and passed: 223,423 commands, 27 versions, 7 returns by probation and 39 kills. The jumps came at 120 of 219 charges, and at 11 of 11 settlements.

## Attacked, and held

- The counts change in place. Undo, snapshots and pins each copy them, and a schedule that fails to load puts back slices that nothing has written. The test above runs jumps through rewinds, restores and four workers.
- Beside 1.2.0 no jump counts. A probation that spans the raise compares nothing, and the next one does (`jumps-need-level-4.txtar`).
- A sheet that has lost a prefix goes back, and one that meets only empty accounts stays (`sheet-x-probation.txtar`).
- The simulator's tests pass, but its random runs upgrade without a probation. So they cover the counting, and no verdict.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| The audit | Above | As strict, now that `jump` exists |
| `TestThePlanShowsWhatCallsWrite`, `console.txtar` | They expect more | Stricter |
| `runbook-sites.txtar` | One call before the scrape, so that the new metric has a series | As strict |
| The verb `repeat` | It takes arguments | The same without them |
| `TestWhatIsAJump`, `TestTheUsualLimitsOnTheWorkloads` | Their cases now stand for a change of layout | The same expectations, and more cases |
