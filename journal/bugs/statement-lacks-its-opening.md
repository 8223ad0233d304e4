# A statement's running balance began at zero

**How it showed.** For a subscriber whose only movement in the feed was a transfer received, `statement.sql` printed no opening line, and took the transfer for the balance.

**Cause.** The opening follows from the first balance in the feed, and a transfer shows only its sender's. The unknown opening was NULL, which the sum and the filter both passed over.

**Fix.** An unknown opening and its running balances are printed empty, and the reader may supply one balance, from which all follow. Putting the receiver's balance in the reply would have shown it to the sender.

**Test.** `reports-with-no-balance.txtar`.
