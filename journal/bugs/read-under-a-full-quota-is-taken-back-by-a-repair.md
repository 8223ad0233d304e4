# Under a full quota, a repair took back a balance that had been answered

**Who found it.** The guarantees admitted it, and an independent test of the stated limits, by a model, listed it.

**How it showed.** 200 reads gave 1,500 from conversions that had no room. After a repair, about 160 of them gave 1,050, with no write between.

**Cause.** The conversion was dropped, and the answer that rested on it was kept.

**Fix.** From level 5 such a read is refused as `state_full`, retryably. To pin the key to the code that it had shown would take room too.

**Test.** `step-x-quota.txt` and `TestEqualAccountsEndEqual`.

**Cost.** Availability. While the quota is overdrawn by an eighth, a key whose due steps add bytes cannot be read.
