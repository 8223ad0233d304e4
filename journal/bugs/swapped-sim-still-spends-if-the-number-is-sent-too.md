# A swapped SIM still spent if its number was sent too

**Found by** an independent test of the gateway, by a model.

**How it showed.** After `swap_sim`, the old IMSI beside the phone number got grants, and paid for 200 messages.

**Cause.** The gateway dropped the IMSI when it had a number.

**Fix.** The rules get both. An old SIM is known by its row, and after that has gone by the account's having another. A pooled account has many, so its retired rows stay.

**Test.** `TestAnOldSIMOnlyReportsBesideItsNumberToo` and `imsi.txtar`.

**Cost.** 17 bytes in such a command. A pooled account's retired IMSI cannot go to another account.
