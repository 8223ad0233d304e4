# Two replays with overlapping versions refunded twice

**How it showed.** One operator replayed `--version 2`, and another `--version 2,3`, before either paid. Both files were accepted.

**Cause.** A refund had one name, made from the whole list, and the rules declined only an equal name. Looking for the rest of the kind found three more ways to pay twice:

- `--version 2` also replaces the rollback 4 that brought it back, but the name did not say so. A replay of 4 then paid again, even after the first file was paid.
- Version 2 withholds a bundle, and version 3 charges too much for what the bundle would have covered. The refunds for 2 and for 3 each gave those charges back, though their lists share nothing.
- After a first refund under rules that were still too dear, a second file has the remainder. A restore undoes the first, a new replay pays in full, and the remainder's name is still free.

**Options.**

| Design | Verdict |
|---|---|
| One count for each account, whatever the versions | A replay does not see the refunds before its span, so it cannot know the count |
| The call gives the time that its replay reached, and the rules decline it if they have paid since | The rules must store a time, and a new project's record has only a balance. Commands that share a logged time are ambiguous |
| The call states the sum that was refunded before | It also needs a stored number, and two different pasts may have one sum |
| A name for each version, and the names of the payments that must have come first | Chosen. The rules still only remember names. The cost is two records for a refund, where there was one |

**Fix.** A refund `covers` each version that was replaced in its span, and each later one during which the key's gap changed. It is paid only `after` the refunds that were taken off it.
A key whose earlier refund replaced other versions, and covers one of these, is in doubt. That used to stop the whole replay. [refunds.go](../../internal/rerate/refunds.go) has the argument.

**Tests.** `TestReplaysOfOverlappingVersionsPayOnce`, and the seeded search `TestNoOrderOfReplaysPaymentsAndRestoresPaysTwice`, which compares every account with a ledger that always had the right price.
The search fails if any one of the three further fixes is taken out.
