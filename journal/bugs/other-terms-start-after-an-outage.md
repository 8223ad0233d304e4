# A gateway with other terms started after an outage

**Found by** an independent test of the gateway, by a model.

**How it showed.** The cluster was away for 75 s. A gateway with a mistyped `--home-mcc` then claimed the terms first, and billed home as the world.

**Cause.** A claim covered only two minutes.

**Fix.** The terms are [a record](../gateways-compare-terms.md#a-record-after-all), which never lapses. Under the stored rules of earlier releases, a gateway that starts also looks for the claims of the last five minutes. A longer outage still defeats that, until the rules are replaced.

**Test.** `TestTheTermsOutlastAnOutage` and `TestTheTermsOutlastAShortOutageUnderRelease130sRules`.

**Cost.** Up to six more reads at the start.
