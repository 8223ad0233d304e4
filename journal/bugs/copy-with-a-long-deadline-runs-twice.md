# A copy with a long deadline ran twice

**Found by** an independent test of the limits, by a model.

**How it showed.** A key had a life of 5 s. A copy was sent at once, with a deadline 110 s away, and a proxy held it for 85 s. It ran again.

**Cause.** The receipt had expired, and the deadline had not passed. Nothing in the copy said when it was sent.

**Fix.** A call may now say when it was first sent, and ours always do. [The time of first sending](../first-sending.md) has the design, and the proof that a replica can do no more for a sender that does not.

**Tests.** `TestACopyThatWasSentInTimeRunsOnceWhateverItsDeadline` and the others in `internal/server/first_sent_test.go`. The first was an expected failure in the state machine, which sees the same bytes in both pasts of that proof. It now drives the Go client.
