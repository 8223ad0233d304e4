# What a client may conclude

## The problem

An independent test of release 1.5.0 (a model) found eleven bugs in the clients. Most were in all three generated runtimes, which are faithful copies of one policy. In each, a client concluded something from too little: that a write had not run, that a reply had its own type, or that a replica had failed.

## One table

`TestEveryClientEndsItsCallsAlike` puts a scripted backend behind the real server. So one script serves HTTP/1.1, HTTP/2 and the Go client's stream, and a real state machine counts what ran. A proxy for HTTP, which the older tests use, could not have served the Go client.
No row ends by a timeout. If a row is slow enough for a client to give a try up, `unknown` passes for `refused`, since that is then the right ending.

## Reading a reply by its own version

| Option | Why not, or why |
|---|---|
| The client sends a hash of its type | Replies may gain and lose fields, so equal hashes are too strict. Replicas of 1.5.0 would ignore it |
| Each answer and each line of the feed names its types | Every call pays for it, on the replica's hot path |
| Ask only when the JSON could be of two types | In TypeScript, 64-bit integers are strings, so nearly every reply could |
| **Ask once for each version** | It works against 1.5.0, and costs one round trip. A write whose description does not come in time ends as `Unknown`, with its index in the message |

We built only the last. At first the description had only the rest of the call's timeout, so a caller with time for one round trip and not two would never have been answered. It now gets at least one try.
The cache is by history and version, since a restore can give a number to other rules.

## Blaming a replica

Our first plan was to blame a replica only after one try had waited a whole patience. A caller whose timeouts are all under 250 ms would then stay with a frozen replica for ever. So silences that were cut short add up, until any answer comes.

## Choosing the next replica

A call counts its failures by site and role, and goes to the group with the fewest. So it reaches a voter at its second try, and another site at its third, however large the fleet.
The price is that one failed replica can send a single call to another site, although a neighbour serves. The next call takes the neighbour.

## Figures

These are from four cores of a machine with a load average of 40 to 80, so small differences mean nothing.

| Case | Release 1.5.0 | Now |
|---|---|---|
| Python's processor time for a payment, with 32 threads, in three runs | 415 to 488 µs | 441 to 512 µs |
| Java's | 434 to 685 µs | 499 to 708 µs |
| TypeScript at 1,700 calls a second, from 2 s after a pause of 3 s | It did not recover | All answered |
| TypeScript at 3,500 calls a second, where 2,560 fit | Not run | About 2,300 answered, the rest refused, none unknown |
| Java with 600 threads and timeouts of 2 s, after a pause of 3 s | It recovered within 5 s | It recovered within 5 s |
