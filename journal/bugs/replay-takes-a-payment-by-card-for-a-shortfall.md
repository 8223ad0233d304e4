# A replay takes a payment by card for an unpaid shortfall

**How it showed.** An independent test (a model) found it. A purchase empties the wallet, takes the rest from a card, and adds that to a counter. The card so pays an earlier overcharge, and the key is neither refunded nor in doubt.

**Cause.** The counter grows just as Lanterna's `overrun` does, which notes what nobody paid.

**Still open.** Nothing in the entries tells the two apart. Doubting both would put [35 of 192 subscribers](../what-a-key-is-owed.md) in doubt in Lanterna's test, where 4 are now.

**Test.** `TestAnOverchargeThatACardPaidIsInDoubtThoughTheRulesCountWhatCardsPay`, which is expected to fail.
