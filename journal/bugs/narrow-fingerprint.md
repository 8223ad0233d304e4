# A key that was reused for another command got the first one's answer, once in 2^32 times

**How it showed.** It was admitted in [kept-receipts.md](../kept-receipts.md). A search finds two such amounts for one account in well under a second.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** A receipt kept four bytes of its command's hash.

**Fix.** From level 3 it keeps eight. A bit of the outcome's byte marks the wider entry, so receipts from before the raise stay as they are, and are still compared by their four bytes until they expire.

**Test.** `TestAReusedKeyIsToldFromAResend` finds such a pair. At level 2 the second command gets the first one's receipt, which is the old behaviour. At level 3 it gets `id_reused`, after a snapshot too.

**Cost.** Four bytes more for each receipt, in its quota and in snapshots: 69 MiB for five minutes of 60,000 commands a second.

**Attack.** An independent reviewer ran histories that keep and resend receipts across a raise, with rewinds and snapshots, fuzzed snapshots that hold both widths, and found no fault. At levels 1 and 2, 50,440 commands, some with flipped bits, gave the same running hashes in release 1.1.0.
