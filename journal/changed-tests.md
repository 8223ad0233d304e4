# Changed tests

Every change to an existing fault test, story, seed or workload, with its reason and its independent review.

## workloads/overload.json is restored

Commit 292aa1b lowered its rates from 10,000 and 100,000 a second to 5,000 and 60,000, and shortened it from 60 s to 50, without review.
The file is now byte for byte what it was before that commit. Review: pending.
