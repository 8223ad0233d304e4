# When a client gives up on its replica

**The problem.** No command may wait a second when a leader or a site is lost, even silently, and an election takes a
good part of that. But a client that resends after a short timeout doubles the load on a cluster that is already slow.
A timeout alone cannot tell the two apart.

## What we considered

We built only the last.

- **A timeout on each command.** It must be under 300 ms, so every hiccup longer than that multiplies the load.
  Three silent replicas at the client's own site cost 900 ms before another site is tried.
- **Pings on the stream.** They find a paused replica. But one that is cut off from its peers answers them happily.
- **A standby connection at another site.** It doubles the connections, and still does not say when to use it. We [added it later](#standbys-after-all) all the same.
- **Suspect quickly, and move only on proof.** After 100 ms without an answer the client asks for a pulse, which carries
  the replica's index. No pulse means paused (275 ms). An index that stands still means cut off, or an election (500 ms).
  A rising one means slow (2 s). Suspicion resends nothing. It starts a race to order a ping: first the current replica,
  then a neighbour, then one from each other site, at gaps that grow from 30 ms. Commands follow the winner, and any answer from
  the current replica ends the race.

A false suspicion therefore costs a few pings and connections. When no replica can serve, none wins, and no command moves.

## What we measured

Seven real replicas in one process, with no delays between sites, and 300 clients sending 18,000 writes a second.
The fault is silent, and is seen for 1.8 s. Three runs each, of 36,000 commands, on a busy machine:

| Lost | Longest wait, ms | Attempts repeated |
|---|---|---|
| Nothing (one run) | 49 | 0 |
| The leader, paused | 327 to 352 | 579 to 591 |
| The leader, cut off from its peers | 339 to 357 | 554 to 564 |
| The leader's site, paused | 405 to 469 | 1,711 to 1,764 |
| The leader's site, cut off | 350 to 417 | 1,825 to 1,879 |

That is about what the lost replicas' own clients sent in 300 ms. When a site was lost, exactly its 100 clients ended
up elsewhere. When only the leader was, nobody did.

## A mistake

Deadlines are in the cluster's time, which the client learns from answers. At first only answers carried it, and refusals
did not. A client whose clock had fallen a minute behind, as after a laptop's sleep, would get every write refused as too
late, and so never learn better. Now everything that was ordered tells the time.

That mended only the stream. Upgrades and rollbacks are single requests, whose replies the client took no time from, and the audit saw eight in a row refused after the time had jumped.
Such a refusal is now followed by a ping, and by one more try if only one copy had been sent, since then none can have run.
We first pinged before every such request. That costs a round trip each time, and would have met the failovers that two tests mean for the request itself.

## A refusal after a failover

The audit saw refused upgrades end with "the command may have run", on a starved machine with no fault injected. On quiet cores it never happened.
A starved or compiling replica looks silent, so the client moves, and the activation that it had sent is cut off: unknown. The next attempt is
refused, but a refusal keeps no receipt, so in general the first could still run. We did not trace the audit's own runs, but a test that loses one answer gives the same message.

Most refusals of an upgrade follow from the module and the version that it replaces, so a stray copy can only meet them too. Those are now certain.
Votes can change, so when they are against a module the client sends no activation at all.

## Standbys after all

At full size, the leader was killed while it was the last replica of its site, and the longest wait was 1,128 ms. Much of it came after the election.
Our reading is that every client had by then dialled every replica, and the handshakes competed with the backlog for the same cores.
So a client now keeps a connection to another site as well as [one to a neighbour](separate-machines.md#stalls-that-were-not-ours),
and a search gives open connections 300 ms before it dials any other. It costs three connections a client instead of one.

## A replica that is only slow

The standby was tried only when answers stopped. A replica on a slow host goes on answering, 30 or 500 ms late, and the client's idea of the usual wait rose with it.
On [machines of one core](one-core.md) that kept clients waiting for seconds beside an idle neighbour.

So a client also remembers its shortest wait of the last 5 to 10 s. When the usual one is 15 ms above that, it pings the standby, and moves if that is a quarter faster.
The pings thin out to one in 3 s, so a cluster that is slow everywhere gets few. The old connection stays open, and the client returns only when that replica is as fast again.

We then ran a separate probe between ten machines, beside a drill. About every half minute, one way between two or three of them stood still for 80 ms to 1 s, and lost nothing.
Once that was the way from one site's clients to both of its replicas, and they waited 536 ms for a search. So there is now a standby at each of two other sites, tried when a stall lasts.

We considered sending the overdue command itself as the probe, which saves a round trip. By arithmetic that moves under 0.1% of a window's commands, so we kept the ping, which costs the cluster nothing twice.

**Stopping a leader** cost its own clients the election and then their move, since it refused them first. It now hands over, waits for its successor to order a batch, and then refuses (80cf9cf).

## One race

By now the client had three ways to leave a replica that did not answer, and a window of its own for overload: 661 lines and 30 constants. The [governor's](governor.md) limit made most of the window needless.
The pulses' three verdicts were needless too, since the race itself is the proof. One rule is left: a replica is late when it has answered nothing for twice the usual wait and 15 ms. That grows with an overload by itself.

- Commands keep going to a late replica, and are held only after a refusal. So a pause of the whole cluster costs no extra round trip.
- After an election every replica answers at about the same time. So the current one gets a quarter as long again as the winning ping took. [Later](a-shorter-gap.md#the-lost-sites-clients) we let pulses move a client too.
- A ping has no timeout. With a disk that takes 1.2 s, the old 2 s had made the first ones fail. A pulse now only shows whether the connection is alive.
- A client that has lost its site also pings the third one, since the winner of the race need not be the nearer.

**What went wrong.** Searches now began sooner, so clients dialled every other replica just as an election ended. We take that for the cause of a 1.1 s gap, without proof, and standbys now get a whole second.
Giving up on a held command when twice the usual wait was left failed 21,691 of them with disks that took 5 s. And a replica can refuse without giving a limit, so a small guess at one came back.
