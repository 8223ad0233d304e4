# Evidence for every right

## The problem

A learner's key looks like a voter's, and a voter can lead, and so write any log. Since [level 3](bugs/keys-that-no-list-ends.md) a member has a voter's rights only on evidence: the replica's own list, a known voter's, or an operator's signed order.
Five expected failures showed where a weaker word still did. Each let one or two stolen keys lose data, or stop the cluster.

| Who was believed | Why |
|---|---|
| Any member, by an empty disk (two tests) | It could not know that the cluster signed its changes |
| A learner that offered a snapshot | Its snapshot might be the last |
| A learner that said that its override was cut short | Nobody else could say so |
| A revoked operator's order, if the revocation was only heard of | An order has no date, so it might be an old and true one |

In each, the thief's message is the same bytes as an honest one. No check can tell them apart, so each fix decides who must act in the honest case.

## An empty disk assumes that changes are signed

The flag `signed` in the cluster file is gone, with the stand-ins, and the warnings by which voters protected a disk that lacked it. The honest case is a voter that was promoted below level 3, and has no order.

- *Keep the flag, and have `init` set it.* That does nothing for a cluster whose level was raised later, which is every old one.
- *Have an operator sign the old promotions.* That needs a cluster that serves, and the replica that waits may be needed for its majority.
- *Give the replica a current `cluster.json`.* Chosen. Its own list is evidence already, so this takes no new code but an alarm. It works while the cluster is down.

Only a replica that missed the promotion needs it, and only if every voter that it knows has gone. We expected that such voters would also need new certificates. They do not. `promoted-at-level-2.txtar` makes that cluster with release 1.2.0.

## A learner's word waits for an operator's

`vouch` already means "I accept that this may be wrong", so it covers both cases, and nothing new is sent between replicas.
For the snapshot we also weighed never copying it, and sending the operator to `salvage` and `restore`. That is less code, but makes a new cluster where a copy would do.

A source is now judged by the same evidence as a leader, and not by the log's roll. A sleeper's roll lacks the newer voters, and it would have waited for a vouch beside a cluster that served.

The cost: if an honest learner begins an override, and the power fails after a voter has its term, the operator must vouch again. We thought that `override-cut-short-by-a-learner.txt` showed that case. It passed with the fix, since no voter gets the term there. `override-cut-short-by-a-learner-waits.txt` does show it.

## A revocation voids orders, and the revoker signs them again

Voiding on hearsay was tried once before, and [stopped a majority](bugs/revoked-signer-stops-a-majority.md): a sleeper no longer believed two true promotions.

- *Date the orders.* The thief signs the date too.
- *Have the voters countersign.* A sleeper may know none of them.
- *Sign the standing orders again before the revocation.* Chosen. The state takes any list that follows its own, so this is an ordinary change of the list, and needs no new level.

Three things were not obvious.

1. The revoker signs what a replica tells it. A learner could name its own promotion, and get a good signature. So the client believes only a voter that the operator's own file lists, by its certificate.
   That was not enough. The first version signed the names in that voter's status, so a voter's key got any order signed at any revocation, even a caller's. The client now fetches the orders themselves, and checks each signature (`TestARevocationSignsNoOrderThatWasNeverGiven`).
2. A leaked key must be ended even if the renewal fails, as when the request meets a replica of release 1.2.0. So the revocation goes ahead, and each replica raises an alarm while a promotion's signer is revoked. That also finds the operators who were revoked before this release, and a promotion that slips in between the two steps.
3. Orders were checked once, in the handshake. A thief who shook hands before the replica heard of the revocation would have kept the right. They are now judged at each use (`TestAnOrderEndsAsSoonAsItsSignersRevocationIsHeard`).

What remains: a replica that has not heard of the revocation believes the order. And whoever can make a replica hear of a false revocation can keep it from believing a true order, until it serves or restarts. That costs time, and no data.
