# A name that exceeded its pace got no answer at all, even after it had stopped

**How it showed.** An independent tester of [the pace](a-flood-starves-a-replica.md) made 300 look-ups a second, and gave each up after a second. From the fifth second none was answered, and a top-up waited for 8 to 27 s after the load had ended.

**Cause.** Our fix made requests queue without a bound, and those whose senders had gone were paid for all the same. Calls waited behind them.

**Fix.** A request waits for 0.1 s at most, and is otherwise refused as `overloaded`, at no charge to later ones. Only refusals, wrong calls and frames slow a connection's reader.
They have a purse of their own, whose debt is a second at most.

**Test.** `TestRequestsBeyondThePaceAreRefusedAndLeaveNoDebt`, which fails without the fix. The test of the floods is unchanged.

**Cost.** A burst of over 2,200 requests, or 220 look-ups, is partly refused and must be sent again. A flood now gets up to 20,000 refusals a second, where it got no answer.

**Attack.** Another independent tester flooded a real replica with look-ups on 90 connections, beside that name's commands, and found nothing.
