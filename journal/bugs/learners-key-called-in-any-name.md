# A learner's key could call in any name

**Who found it.** An independent review (a model) of what a stolen key can do. It was a known issue.

**How it showed.** A packet with a learner's key had the leader order a call in the name `back-office`.

**Cause.** A learner served callers, so the leader took its word for their names.

**Fix.** A learner takes no calls. It refuses them with the retryable `joining`, and is not ready at `/readyz`, so that clients and balancers go to the voters.
From a learner the leader takes only pings that leave no trace, its vote on a module, and calls with an observer's stamp, which the list of relays bounds.
Holding its own callers to that list was rejected, since `not_relayed` would have told them to ask an operator for something that they do not need.

**Test.** `TestALearnersKeyCannotCallInAnothersName`, which was an expected failure.

**Cost.** A newcomer shares no callers' load until it is promoted. Its key can still copy the state and cause elections (`TestALearnersKeyCannotCauseAnElection`).
