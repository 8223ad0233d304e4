# The new rules for reports misjudged three late requests

**Found by** an independent test of [those rules](../reports-that-cannot-be-taken-at-their-word.md), by a model. Each fault was in RULES.md, which the code and the model both followed.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A call of five hours that was stored through an outage, with no dates, was refused as `bad_units` | An undated session was taken to begin when its initial request arrived | Nothing tells when it began, so it gets a day, as a stray report does | `TestUsageThatComesLateIsCharged` |
| An initial request brought 3,000 s of an outage and was charged. Its repeat was told `bad_units` | Only the request that opened the session had a day | Every initial request has | `TestARepeatOfAnInitialRequestIsNotToldThatItsUsageWasRefused` |
| A report paid 375,000 in money beside 300 bundled seconds | A report by rating group overtook it and drew on its grant, in place of a newer one. It could draw only on shared grants that were older than itself | It may draw on the newer ones too | `TestAGuessCostsAnOvertakenReportNoCover` |

The tester had read the rules before it changed the model from the mended page, so the model is no independent witness of these changes.

**What stays.** A repeat that finds no receipt is judged by its own time. So if a report was refused by a few minutes, a later repeat can get 2001 for it. Neither charges anything.
