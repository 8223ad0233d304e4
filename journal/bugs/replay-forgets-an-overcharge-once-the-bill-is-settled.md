# A replay forgot an overcharge once the bill was settled

**How it showed.** An independent test (a model) found it. Ada paid a bill that was 5,400 too high, which set her balance to 0. She was neither refunded nor in doubt.

**Cause.** A gap may fall if some field has grown by as much, which is meant for a note of unpaid usage. Here that field was the balance.

**Fix.** A field that the refund credits is no such note, and a call that raises the total leaves nothing unpaid.

**Test.** `TestAnOverchargeThatARefillMadeUpIsInDoubt` and `TestAnOverchargeThatClosingTookFromADepositIsInDoubt`.
