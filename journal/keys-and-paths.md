# What each key can do, at each path

An independent tester compared [the page on access](../docs/access.md) with real processes, at commit 22f8ae3 and format level 3. This page records that commit, and later fixes do not change it.

## The run

One cluster began with nine voters and four observers. Two voters were removed, and a learner was admitted but never started.
Twenty-two keys each tried up to 98 requests at replicas in nine states, which made 18,756 in all.

- **The client port:** every HTTP path over HTTP/1.1 and HTTP/2, every RPC, the framed protocol, calls in another's name, and paths with `..` or escapes in them.
- **The peer port:** a link, a knock (a handshake that only tells the list of voters), a snapshot and an observer's branch. Each key claimed to be an observer, itself and another voter.

| Replica | How it was made |
|---|---|
| Serving | A voter and an observer with no fault |
| Halted | A voter and an observer whose log could not be written. Both still reached every voter |
| Cut off | A voter and an observer that reached no other replica on either port |
| Empty | A voter and an observer on empty disks, which reached only the others' client ports. Then the voter again, reaching nobody |

One set of names was revoked, and one voter removed, before those faults: these are called *early*. Another set and another voter followed after the faults: these are *late*.
The requests began once `rulebook revoke` had returned, so the ten seconds in which a replica still gives records had passed. HTTP/1.1 and HTTP/2 agreed, but for requests that timed out or met a revocation as it arrived.

## At a replica that serves

Voters and observers gave the same rights on the client port. A dash is `403 forbidden`.

| Key | Calls | Describe, ping, health | Status, versions, metrics, console | Feed | Record | Rehearsal | Snapshot and released log | Operator's RPCs |
|---|---|---|---|---|---|---|---|---|
| Caller with one method | That one | Yes | - | - | - | - | - | - |
| Default caller | All | Yes | Yes | - | - | Yes | - | - |
| Monitor | - | Yes | Yes | - | - | - | - | - |
| `--read feed` | - | Yes | - | Yes | - | - | - | - |
| `--read archive,status` | - | Yes | Yes | - | - | - | Yes | - |
| Every method and topic | All | Yes | Yes | Yes | Yes | Yes | Yes | - |
| Operator | All | Yes | Yes | Yes | Yes | Yes | Yes | Yes |
| Observer, learner | - | Yes | Yes | - | - | The held plan | - | - |
| Voter | Only in others' names | Yes | Yes | - | - | The held plan | - | - |

No certificate, or another cluster's, failed in the TLS handshake at both ports of every replica. Revoked names and removed voters got `403 revoked` for everything.
No path with `..` or an escape gave more than its plain form.

| Key | At a voter's peer port | At an observer's |
|---|---|---|
| Caller, operator | Fails in TLS | Fails in TLS |
| Observer | Branch, snapshot, knock | The same |
| Voter, learner | Link, snapshot, knock, under its own number only | Knock |
| Revoked observer, removed voter | Refused, and told the list of voters | Knock |

## At a replica that does not serve

No call was answered. A caller got the health checks, and from the `Status` RPC only the replica's name, state and reason. Monitors and replicas' keys got the status, the metrics and the console.
An operator also got what the disk held, and the feed if it named the history. Keys that should get nothing got this:

| Key | Halted voter | Empty voter | Voter or observer, cut off | Halted observer | Empty observer, or empty voter that reaches nobody |
|---|---|---|---|---|---|
| Revoked caller | Nothing | Nothing | Late: **`ReportArchive`** | Late: **`ReportArchive`** | **`ReportArchive`** |
| Revoked monitor | Nothing | Nothing | Late: status | Late: **status, and the others' too** | Status |
| Revoked operator | Nothing | Nothing | Late: an operator's rights | Late: **status, feed and rehearsal** | Status. At the voter, an operator's rights |
| Revoked observer | Nothing | Nothing | Late: **status, held plan, snapshot, branch** | Late: **the same** | **Status.** At the voter, **a branch** too |
| Removed voter | Nothing | Status, link | Late: status. At the voter, link and snapshot | Late: status | Status. At the voter, a link |

Early names got nothing where a cell says "Late". The table leaves out what any caller gets there. Bold marks what the documents did not allow.
The empty observer could reach the voters, so it should have refused the monitor and the operator too. An observer that does not serve refused every revoked name once an operator's request had made it ask the voters.

## Differences from the documents

1. **An observer that does not serve rarely asks who is revoked.** It fetches rehearsals and statuses with its own key, so a revoked operator read a record that was written after the revocation.
2. **The ten seconds do not cover the peer port, replicas' keys or `ReportArchive`.** A revoked observer copied the snapshot of a replica that was cut off.
3. **The table of permissions is not exact.** `Position` needs only any credentials. `--read archive` alone copies every record, and only the commands need `status` too. Replicas' keys read the status and `/v1/rehearsal/held`.

The matrix shows which requests are admitted, and not what can be sent afterwards. Separate runs showed more:

4. **A learner's key could do much more than [the page on voters](../docs/voters.md#limits) said.** It proposed a batch of its own, which revoked an operator, and another that halted every voter for good.
   It sent parcels under a voter's boot, so that the voter's clients got other calls' answers. A false format level halted every voter, and the highest term crashed them at each start.
   With a list of observers' addresses it made every later handshake too large.
5. **An observer that had been paused took another ten seconds,** in two of six runs, after `rulebook revoke` had waited out the first.
6. **A replica that rejoined after an override kept a revocation that the override had lost.** The status listed the name as revoked, while the other voters ran its calls.
7. **The commands took a withheld status for a true one.** In an outage, `rulebook level` told a caller that the cluster was at level 0.
8. **Revoking an operator could stop a connected majority.** A voter that had only heard of the revocation ignored the promotions which that operator had signed, and so followed neither new voter.

The page on access now has the facts of 3, and each of the others has [its own entry](README.md).

## Not tried

Format level 2, the port of `--monitor`, a replica that has halted at a fork or an override, expired certificates, and streams that were open when the fault began.
Operators' RPCs were mostly sent empty, so the run shows that they passed the check of permissions, and no more.
