# A consumer missed the writes that refilled a lost tail, and ignored all after them

**Found by** an independent test of the exporter, by a model.

**How it showed.** The brokers lost a tail that held repeats, and the exporter wrote past the consumer's offset before that asked again. Its offset was never out of range. Every later record followed one that it had not seen.

**Cause.** The manual's check saw the hole, and gave no way to fill it.

**Fix.** A consumer that ignores a record goes back, once, to the offset that it follows. The exporter cannot help, since it does not know where consumers are.

**Test.** `TestAConsumerGoesBackForWritesThatWerePutBelowItsOffset`.

**Cost.** One more step for consumers.
