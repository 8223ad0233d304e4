# A withdrawn vote refused an activation, and a rewrite could outgrow a voter that did not rehearse

**Found by** earlier reviews, each by a model, which left these leads.

| Lead | What came of it | Test |
|---|---|---|
| An activation sent straight by RPC counts a withdrawn vote as a refusal | True. From level 5 it gets the retryable `not_ready` | `TestAnActivationWaitsForAWithdrawnVote` |
| Only voters that rehearse check their memory against a rewrite | True. Each now also checks the smallest voter's | `TestARewriteMustFitAVoterThatDoesNotRehearse` |
| A resume overrules a later failed probation | [Fixed before](resume-rewrites-a-rolled-back-versions-verdict.md) | |
| A repair with the failed module ends the refusal of its conversion | No bug. The operator has chosen that code, the sweep stays paused, and it fails its probation again | `TestAProbationBlamesTheVersionThatBroughtAFlaw` |
| After a change of layout, a probation has no second opinion | None is possible, since no earlier rules can read the records. A failure there pauses the sweep, and changes no price | |

**Cost.** None.
