# A replay forgot an overcharged deposit, or refunded it twice

**How it showed.** An independent test (a model) found it. The total counted a balance and a deposit, and a wrong fee came out of the deposit. If the deposit was returned first, nothing was refunded. If the refund was paid and withdrawn, the next replay paid it again.

**Cause.** `adjust` credits the balance, and the gap lay in the deposit. A trial refund therefore survived the payout, and a real one left two gaps that only cancelled out.

**Fix.** Both now check that the refund credits a field which is short by as much. If not, the key is in doubt when the gap falls, or when it seems to be owed more. In the second case its amount in doubt may count the refund again.

**Test.** `TestAnOverchargeThatLeftFromAnotherFieldThanRefundsCreditIsInDoubt` and `TestARefundThatWentToAnotherFieldIsNotPaidAgainOnceItIsPaidOut`.
