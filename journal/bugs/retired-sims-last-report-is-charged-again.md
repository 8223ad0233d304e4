# A retired SIM's last report was charged again, to the IMSI's next holder

**Found by** an independent test of the gateway, by a model. It skewed the replica's clock, to save waiting 70 minutes.

**How it showed.** A swapped SIM reported 30 s before its hour ended, by a clock that was 100 s fast. The IMSI went to another account, which paid for a copy.
By reading, and then in the test kit: an account from before v6 that registered an IMSI which another had held and lost paid for that one's copies too.

**Cause.** The timer `forget` allowed only for the dates before the swap. And an original SIM counted from time 0, whoever had held it.

**Fix.** Each report of a retired SIM keeps `forget` beyond its date. An original SIM that follows another holder counts from the moment at which `swap_sim` stores it.

**Test.** `TestARetiredSIMsLastReportIsNotChargedToTheNextHolder` and `TestTheOwnerOfAForgottenIMSIPaysForNoEarlierUse`.

**Cost.** One read of a timer for each report of an old SIM. `provision` has no fuel to look for a last holder, which matters only if it draws, among 10^10, an IMSI that another account has lost.
