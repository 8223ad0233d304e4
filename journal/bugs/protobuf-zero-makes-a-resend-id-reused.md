# A resend in another spelling was refused as `id_reused`

**How it showed.** An independent tester of the clients sent a call by gRPC with an empty string written out, as Protobuf libraries do for an optional field. Its resend in JSON was refused, with the advice to use a new key.

**Cause.** A receipt's fingerprint was of the bytes as they were sent, and the rules accept more than one spelling.

**Fix.** From level 3 it is of their canonical form, by the version that ran the call. A resend matches by either that or its own bytes, so receipts from before the raise still match.
We did not rewrite the arguments at the front door, which would have refused a resend of the very same bytes across a roll.

**Test.** `TestAResendIsKnownHoweverItsArgumentsAreSpelt`, which fails without the fix. `FuzzCanonical` compares the form with a guest's.

**Cost.** A change of results at level 3. Arguments that hold a byte of zero are read once more, in the call's turn. A tester measured 3 ms for a list of 60,000 zeros, which no fuel bounds. A flood of such resends raised another caller's median wait from 4 ms to between 167 and 315 ms. That has since [been made cheaper](zeros-hold-up-the-log.md). Below level 3 the bug remains, and `TestAResendIsKnownInAnySpellingAtLevel2` is expected to fail.

**Attack.** Another independent tester sent real processes about 160,000 resends in other spellings, 34,000 of them across the raise, and 340,000 with other arguments. All were answered rightly. By reading only, a zero for an argument that only a later version has still gets `id_reused`.
