# An account that took its IMSI back paid for another's call

Found by an independent test of the fixes, by a model.

**How it showed.** A report dated while another account held the IMSI was charged to its owner.

**Cause.** A `since` of 0 meant both original and held for ever.

**Fix.** A SIM that is taken back stores the negated time.

**Test.** `TestWhoTakesAnIMSIBackPaysForNoEarlierUse`.

**Cost.** Such a report is refused, and nobody pays for it.
