# One caller could have everybody's writes refused, and held the long quota for thirty days after it was revoked

**How it showed.** [An attack](../attacks.md#what-is-left) filled the quota of `receipts` with large replies. Every keyed call was then refused, and every replica answered 503 at `/readyz`.
A caller's sequences filled the long-lived quota, and revoking it freed nothing.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Only long-lived receipts had [an overdraft](../kept-receipts.md#one-caller-could-take-the-whole-long-lived-quota) for callers that hold little. A sequence counts 4 KiB, whoever owns it.

**Fix.** From level 3, ordinary receipts have the same overdraft. The caller that holds most is refused first, so as its receipts expire, the others take the room. A replica stays ready until nobody has room.
A revoked name's sequences count the 256 bytes that they take. We did not drop them: the set knows an owner by four bytes of a hash, so that could forget another name's position, and run its calls twice.
Nor do they count nothing, since a name that was chosen to collide could then begin any number. A revoked name's long-lived receipts take real memory, and count until they expire, within 25 hours.
Below level 3 nothing changes.

**Test.** `TestOneCallerCannotFillTheReceiptsOfAll` and `TestARevokedNamesSequencesGiveBackTheirRoom` failed before the fix. `quotas.txtar` required the 503 after one caller had filled the quota. It now requires a 200 there, and the 503 once the overdraft is gone too. Its figure for memory, and those of `TestQuotasMustFitTheSmallestMachine`, now include the overdraft.

**Cost.** Results change at level 3. Receipts may take an eighth more memory, which the check of a new quota allows for. Each kept receipt costs two updates of a small map, at every level, and each batch a hash of every revoked name. Neither was measured.

**Attack.** An independent tester had 58,000 calls of three names refused for a full quota on real processes, and revoked a name at levels 2 and 3 and across a raise, with a kill and a wipe. Nothing was found, but the runs were short.
