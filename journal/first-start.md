# A first start on empty volumes

## The problem

`init` wrote each voter's first disk, and the operator moved it to its machine. That is safe, because an empty disk then always means a loss, and [counts for nothing](trusting-a-disk.md).
But a container starts on an empty volume, and putting a disk there first is awkward.

Nothing that a voter can see tells a first start from the loss of every volume. Whatever it is given at each start, it is given again after the loss.
If it starts afresh then, callers see an empty ledger under the old history's name, and indexes are answered twice.

## The options

| Option | Verdict |
|---|---|
| Keep the first state with the credentials, and use it whenever the volume is empty | This is the confusion itself. A module is also too large for a Kubernetes secret |
| A flag such as `serve --new` | It stays in the deployment's manifest, and is there after the loss |
| The same, with an expiry time | It only shortens the danger, and makes safety depend on a clock |
| Ask the witness in `/dev/shm` whether this voter has run before | A new container or machine has none, just when it matters |
| An operator's command that sends the state to voters that are empty | Better, but a deployment script that runs it every time brings the confusion back |
| The same, marked as done in the operator's folder | If the mark comes first, an interrupted run cannot be finished. If it comes last, the cluster may have served before it |
| The same, with a record of *which volumes* it is for | Chosen |

An empty voter draws a random name for its volume. `rulebook bootstrap` writes all the names to the operator's folder, syncs that file, and only then sends anything.
Running it again is harmless, since the state only ever goes to those volumes, and only while their logs are empty. The name lies in the log's folder, so it cannot outlive the log.

A bootstrapped disk is an ordinary first disk, and the rules for trusting disks are unchanged. A cluster that has served has batches on a majority of its first volumes,
so a repeated bootstrap can reach at most a minority, which is no worse than a minority of old disks.

The record has one weakness: operators copy that folder, since it holds the authority's key. A copy from before the first run knows nothing, and no voter can know more once all volumes are gone.
So each record also holds a nonce, from which the first term's *era* follows, as an [override's](histories.md) does. A second first start then has another history name, and a real volume
that returns halts, where it would have mixed two logs with equal terms. This needed no new packet, and no new rule in consensus.

## A wrong first draft

In the first design a volume counted as unused only while its term was zero. But the voters run while they wait. One that already has the state rejects their pre-votes with its term, and they save that term.
After an interruption they would have been neither unused nor usable, for good. We found this by thinking it through, before any test did. Now only a batch uses a volume up, and a bootstrap keeps the term and the vote that it finds.
`bootstrap-cut-short.txtar` waits for a voter to reach that state.

## What holds it

`empty-volumes.txtar` and `bootstrap-cut-short.txtar` run three real voters. They lose one, two and all volumes, during the first start and after it, and use a stale copy of the folder.
`bootstrapped.txtar` adds an observer, an archive and an override to such a cluster.
`TestABootstrapThatIsCutShortCanBeRepeated` cuts the power before every change that a bootstrap makes to a disk. The simulator and the Spin model do not cover bootstrap.

## What is left

- If a majority of the volumes is lost during the first start, the command cannot prove that the cluster never served. [The operator can begin again](bugs/volumes-lost-during-bootstrap.md), with the same credentials.
- A restored state goes to every voter from the operator's machine, and is written twice on each volume. We have only tried small ones.
