# A provisioned account paid for its IMSI's last holder

**Found by** reading the rules, by a model, and then shown in the test kit.

**How it showed.** One account paid for a message by its IMSI, and swapped the SIM. An hour later `provision` opened another with that IMSI, and a copy of the event was charged to it.

**Cause.** `swap_sim` dates a SIM whose IMSI another account has held, so that older requests are refused. `provision` had a copy of that code without the date.

**Fix.** Both use one function.

**Test.** `TestWhoIsProvisionedWithAForgottenIMSIPaysForNoEarlierUse`.

**Cost.** The costliest of 3,000 calls that open 32 accounts takes 945,000 fuel, and took 930,000. The look-up alone made it 985,000, so `provision` no longer checks the IMSIs that it has just made.
