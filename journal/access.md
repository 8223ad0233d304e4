# Permissions and revocation

**The problem.** An independent check found that any caller could call any method, and so create money with Lanterna's `provision`.
Shutting one out meant replacing the authority, which restarts every replica three times. All callers also shared one space of ids, so one that guessed
another's idempotency key and arguments got that caller's answer. [docs/access.md](../docs/access.md) describes what we built.

## Where permissions live

| Option | For | Against |
|---|---|---|
| **In the certificate** (chosen) | It is checked at the port, before a command costs the cluster anything. It works with no majority, and credentials are still made offline | It cannot be narrowed later, except by revoking |
| A table in the replicated state | It can be edited live | Issuing needs a running cluster, and a replica that is starting cannot tell who may read its status |
| Only in the rules | No new mechanism | Every refused call is ordered and saved seven times, and it cannot guard the status |

The grant is a list of URIs, `rulebook:call:topup` and `rulebook:read:status`, which any X.509 tool prints. A permission to read a feed will be one more topic.
Each handler used to check the role for itself. Now one gate stands before all of them, and an RPC that its table does not list is for operators only.
The test asks the service for its list of RPCs and tries each, so a new one cannot be left open unnoticed.

## The name in the log

Rules must see the same name on every replica, so it travels with the command. We considered a number for each name, which needs a registry in the state,
and a name once for each parcel, which would make a command meaningless apart from its parcel. We measured the plain way first: the name, just before the method's.

Bytes for each command, in synthetic batches of Lanterna's calls with random ids:

| Commands in a batch | No name | One name of 13 bytes | Eight names, mixed |
|---|--:|--:|--:|
| Uncompressed, as a batch under 4 KiB is | 54.2 | 68.2 | 62.1 |
| 120, compressed (2 ms at 60,000 a second) | 35.5 | 36.2 | 37.9 |
| 480, compressed | 34.8 | 35.4 | 36.8 |

Parsing the name, hashing the id with it and looking it up among 100 revoked names add about 30 ns to a command (55 against 85 ns, on a busy machine), with no allocation.
That is 0.2% of a core at 60,000 a second, so we built neither of the others. Rules fetch the name through an import, and pay nothing unless they ask.

## Whose id is it?

Putting the name only in a receipt's fingerprint would hide the answer, but the second caller would get `id_reused`. That tells it that the key exists, and lets it spoil
another caller's keys by using them first. So the machine keeps a receipt under a seeded hash of the id and the name, and the log keeps the id as the client chose it.
The price is that a resend under another name is a new command. One of our own tests did just that, and [had to change](changed-tests.md).

## Revoking

We revoke names and not serial numbers. The name is what an operator knows, what the log already carries, and what survives a rotation, which reissues every certificate.

A check at the port is not enough, since a replica that is cut off has not heard, and passes on its clients' commands when it returns. So the machine refuses by name too, and before it looks
for a resend. That makes the revocation's index exact, and it also prevents a lockout without any list of operators: nobody may revoke itself, and a revoked name cannot revoke, so the last to revoke is left.

The replicated state alone is not enough either. After all voters restart, nothing is released until there is a majority, and that is just when `vouch` is used, which can lose answers.
So each replica also keeps the names in a small file. It has a checksum, because one flipped bit turns `gy1` into `gy3`.

Observers at first had only the check at the port. The audit then revoked one whose parent was another observer, and in nine runs of nine a call sent afterwards still ran:
the parent heard some milliseconds later, and the command bore only its caller's name. Waiting for every replica to confirm would have let one that is cut off hold up a revocation.
So each parent now stamps a command with the name of the child that it came from, which the connection proves, and the machine refuses one with a revoked stamp. A stamp on the parcel
would be smaller, but the machine would then need to know about parcels. A stamp takes two bytes and the name, for each level of the tree, before compression. Commands sent to a voter have none.

A new connection in a revoked name is not refused in the TLS handshake. It would see only an alert, and the Go client would try other replicas until its timeout.
It gets a 403 that says why, takes no seat from anyone, and is closed within ten seconds.

In five runs on real processes, a caller with 768 calls outstanding through two voters and an observer was revoked. None was answered with an index past the revocation, and each ended with `revoked`.
Between 305 and 768 calls were left unknown, of which up to 151 had run. That is the cost of closing at once: letting them finish first would let a hostile caller hold its connection by not reading.

A schedule used to outlive its operator's revocation, so a thief could leave an upgrade behind to activate later. The revocation now makes it lapse at the same index.
It lapses rather than disappears, so that an operator who merely replaced a key gets an alarm, and can schedule it again.

## What an observer's key can forge

The voters take a caller's name from the observer that saw its certificate. A stolen observer's key could therefore top up any account in any name, and the feed would bill it to that name.

| Option | Verdict |
|---|---|
| Callers sign each command | The only full cure. Rejected: a caller with `curl` cannot sign, and at roughly 60 µs a signature, 60,000 a second would take several cores on every voter |
| The observer forwards the caller's certificate | Rejected. A certificate is public, so it proves nothing without the handshake |
| Each observer's certificate lists the names that it may use | Rejected. A parent can alter what its children send, so a call would need the leave of every observer on its way. The tree arranges itself, so calls would be refused at random |
| One list for all observers, in the replicated state | Chosen. Commands already bear a stamp that an observer cannot remove, so the machine knows which came through one, and the list takes effect at one index |

This bounds the forgery and does not end it. The list is off until an operator sets one, because the cluster does not know which names exist.

## What we got wrong, and what is left

- Revocations are in a backup, so restoring one in which `operator` was revoked would have made a cluster whose only operator was locked out. We saw that while reading `restore`.
  The first fix broke `dev --restore`, which has no authority, and an existing script caught it.
- Nothing records which names were issued, so revoking a mistyped name succeeds. The command warns when the name had no connection.
- An observer is trusted with the names that [it may pass on](#what-an-observers-key-can-forge).
