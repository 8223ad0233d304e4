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

**Reservations by slot.** A termination must release every rating group of its session, and a reservation has no field for a session. Half of a 64-bit hash in its id would
have released a stranger's reservation every few days at full size. Each session now takes the account's next slot number, which cannot collide.

**Octets.** The tariff counts kilobytes. Rounding each report up overcharges, and carrying the remainder down loses it when a session is abandoned.
So a kilobyte is paid for at its first octet, and the session keeps the rest as `spare`.

## How much of go-diameter

We use its messages and AVPs, and not its server. That answers no disconnect, sends no watchdog, writes each answer with its own system call, and stops reading, watchdogs too, when its handlers are busy.
Our connection has one goroutine that reads and starts commands without waiting, and one that writes whatever has been queued.

We do not use its dictionaries either. With them, one odd member makes its whole group unreadable, so a quirk in an address that we never read would hide the roaming network beside it.
Ours is made from the AVPs that the code declares. Reading a request, translating it and writing its answer takes 8.6 µs. A minute of fuzzing that path, 2.2 million inputs, found nothing.

## What to say when the outcome is unknown

5012 makes Open5GS end the session, for a charge that may have happened. 3004 would send the peer to a sibling, which resolves it, but claims that nothing happened.
So the gateway resends, and after three minutes stays silent. The peer's own timer has long since made it ask elsewhere.

Overload is judged by the oldest waiting request, as well as by their number. A count alone would let requests at a low rate wait out a whole outage.
A request that is being resent goes to the back of that line, or one stuck command would shut the gateway.

## What others' software said

Erlang's client and freeDiameter's relay worked at the first try. Wireshark found one fault: the example that a 5005 answer gives of a missing Subscription-Id held the phone number `0`, which it could not parse.
Wireshark does not know the receipt AVPs and would remark on them, so they are sent only to a peer that asks.
