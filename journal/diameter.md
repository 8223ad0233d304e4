# Diameter: sessions without state in the gateway

**The problem.** A carrier's charges come from packet and voice gateways that speak Diameter credit control, and all our figures came through our own client.
Those gateways resend requests, fail over in mid-session, and cut a subscriber off at the first error. We read what Open5GS and Kamailio send, and ran neither.
The choices below were argued, unless they have a number.

## Where a session lives

| Option | |
|---|---|
| In the gateway | A dead gateway takes its sessions with it |
| A record for each session | Rules cannot scan, so nothing would ever remove an abandoned one |
| Receipts alone | They last five minutes, and a session can last for days |
| **A list in the account** | One record for each command, and the next request clears out old entries. But every request must name its subscriber |

Requests may overtake each other, so "the highest number so far" would drop real usage. A session keeps 64 bits for the numbers behind its highest.
The bits mark what is *missing*, so they are nearly always zero and take no space. The empty list costs the other methods little:
a `usage` under v3 went from 9,193 fuel to 9,251, and records are byte for byte the same.

**We first meant to build on `usage`,** where any report opens a reservation and a full account drops its oldest. That suits a load that never waits, and it breaks two promises.
A copy of an old report would open its session again and be charged again. And a fifth grant would uncover the first, so grants could exceed the money.
So `credit_control` declines a session that it does not know, and refuses a reservation that it has no room for. The price is a late report that is lost
when its session has been silent for a day, or for five minutes in a full account.

**The model's author found a hole in the specification.** An update that had been overtaken released the reservation of the later one, which left a grant uncovered.
Refusing late requests any grant would starve a rating group whose update merely lost a race with another's. So a late request now grants, and releases nothing.

**Reservations by slot.** A termination must release every rating group of its session, and a reservation has no field for a session. Half of a 64-bit hash in its id would
have released a stranger's reservation every few days at full size. Each session now takes the account's next slot number, which cannot collide.

**Octets.** The tariff counts kilobytes. Rounding each report up overcharges, and carrying the remainder down loses it when a session is abandoned.
So a kilobyte is paid for at its first octet, and the session keeps the rest as `spare`.

## How much of go-diameter

We use its messages and AVPs, and not its server. That answers no disconnect, sends no watchdog, writes each answer with its own system call, and stops reading, watchdogs too, when its handlers are busy.
Our connection has one goroutine that reads and starts commands without waiting, and one that writes whatever has been queued.

We do not use its dictionaries either. With them, one odd member makes its whole group unreadable, so a quirk in an address that we never read would hide the roaming network beside it.
Ours is made from the AVPs that the code declares. A minute of fuzzing from the bytes of a request to those of its answer, 2.2 million inputs, found nothing.

## Its highest rate

A small test request took 8.6 µs to read, translate and answer, and we took the codec to be cheap. A request of Open5GS's shape, 968 bytes and about 55 AVPs, showed otherwise.
Half of the gateway's time went to decoding, and most of that to the AVPs that we had left out of the dictionary: for each, the library formats an error and a name that nobody reads.
So a *sieve* now drops undefined AVPs from the bytes before the library sees them, and a fuzz test holds it to the library's own reading. After that the collector stood out, running constantly over a tiny heap.

One gateway with `GOMAXPROCS=8` before one replica, with 4,000 requests in flight. These are single runs of 4 s on a machine that was busy with other work, so trust the processor time more than the rates.

| | One connection | Four connections | Processor time for each request | Peak memory |
|---|--:|--:|--:|--:|
| At first | 23,000/s | 36,000/s | 58 µs | 60 MiB |
| With the sieve | 47,000/s | 91,000/s | 32 µs | 68 MiB |
| And collecting when the heap has grown fivefold | 67,000/s | 123,000/s | 28 µs | 144 MiB |

What limits one connection now is its one reading goroutine, which has half of the work. We keep it single, so that a connection's requests start in the order in which they came.

We later tried a decoder and an encoder of our own for regular messages, which built the library's values out of a few large allocations. That took a request from 100 allocations to 61,
but a gateway's processor time only from 16.6 µs to 15.7 (two alternate runs of the drill's requests at 60,000 commands a second). That did not pay for a second codec, and we dropped it.
[Building no values at all](diameter-wire-form.md) did pay.

## Events that come again late

An event has no session, so after five minutes nothing knows its copy. RFC 8506 lets a network store events during an outage and send them much later.
Remembering events in the account would grow the records of busy subscribers without bound. Refusing a copy by its Event-Timestamp would lose every event whose first sending never arrived.
So `--keep-events` keeps their receipts for longer. It is not the default, because at 11,000 events a second the quota of long receipts would fill in about ten minutes.

## In the drill

The drill's commands never wait for answers, and its reports belong to no numbered session. Sharing sessions among load processes would need every process to generate every command,
so each site numbers its own. An update can still overtake its initial request during a failover. It then gets 5002, the model agrees, and the drill opens a new session, as a network would.
The checker needs each command's index, which Diameter has no place for. Hence the receipt AVPs. The grants that it checks are still read from the standard ones.

## What to say when the outcome is unknown

5012 makes Open5GS end the session, for a charge that may have happened. 3004 would send the peer to a sibling, which resolves it, but claims that nothing happened.
So the gateway resends, and after three minutes stays silent. The peer's own timer has long since made it ask elsewhere.

Overload is judged by the oldest waiting request, as well as by their number. A count alone would let requests at a low rate wait out a whole outage.
A request that is being resent goes to the back of that line, or one stuck command would shut the gateway.

## What others' software said

Erlang's client and freeDiameter's relay worked at the first try. Wireshark found one fault: the example that a 5005 answer gives of a missing Subscription-Id held the phone number `0`, which it could not parse.
Wireshark does not know the receipt AVPs and would remark on them, so they are sent only to a peer that asks.

At 30,000 commands a second on a crowded machine, in one run each way, the busiest replica used 0.66 cores through Diameter against 0.50 through the Go client, and the busiest gateway 0.32.
Both ways declined the same share of commands, 0.6%.

## On separate machines

Seven replicas of 8 cores at commit 4d06cad. At each site, the gateway shared one more such machine with the load generator. Each figure is from one run, with every answer and final account checked.

With `rewrite-30m.json` cut to 130 s, the worst window's write p99 was 43 ms, against a limit of 60, and nothing was refused. It had been 57 ms at bc1b04d, which had neither the sieve nor the later work on the replicas.
**The slowest command took 1.5 s, which misses its limit of 260 ms.** No gateway held a request for more than 256 ms, and in those windows the p99 of reads, which go over HTTP, reached 400 ms.
They coincide with the snapshots of site C's replicas. We did not prove the cause.

For the highest rate we raised the same mix in steps of 10 s, on 5 million accounts and with no upgrade:

| Offered, a second | Answered | Write p99 of its two windows | Cores of the busiest gateway |
|--:|--:|--:|--:|
| 60,000, just after the accounts were opened | all | 156 and 95 ms | 1.3 |
| 120,000 | all | 44 and 36 ms | 1.8 |
| 180,000 | all | 55 and 45 ms | 2.2 |
| 210,000 | all | 127 and 62 ms | 2.3 |
| 250,000 | about 240,000 | 772 and 1,450 ms | 2.5 |

At the last step the shared machines had about one idle core, and the generator ran up to 0.7 s late at p99, so this is a lower bound on what gateways with their own machines can carry.

With a cheaper generator for the commands that go over HTTP, one more such run answered everything at 120,000, 180,000, 240,000 and 280,000 a second, with a p99 of 52, 264, 155 and 1,200 ms.
Above that it answered 282,000 to 349,000 a second while the generator ran 9 s late. The gateways still shared their machines with the load, so this too is a lower bound.

## Waiting out the five minutes

No test waits that long, so we did it once by hand, against real processes. A copy of an update got its first answer again after 290 s. After 315 s it got 2001 and was not charged,
and the money that an abandoned session had held was granted to a new one.
