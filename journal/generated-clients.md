# Clients for Python, TypeScript and Java

## The problem

Only Go had a client. A trial of 1.4.0 from a carrier's point of view wrote its own in Java and Python, and listed what is easy to get wrong.
A decline is HTTP 200. JavaScript sends NaN as `null`, which became zero. `unknown` must be remembered across tries. An order number that was resent after fifteen minutes paid twice, since its key had lasted five.
Our two examples made one call each, and the one for Node.js opened a connection for every try.

[The guide](../docs/clients.md) says what `rulebook client` does now. This entry has the reasons.

## A runtime inside each generated package

| Option | Why not, or why |
|---|---|
| Tell users to run an OpenAPI generator | It gives types, and none of the behaviour that loses money |
| Publish three runtimes, and generate only types | We publish to no registry, and a runtime's version would have to match the generator's |
| One native core with three bindings | Every caller would need a binary for its platform |
| **Copy the runtime's source into each package** | It installs with nothing else, and two packages for different rules cannot clash. The cost is one policy written three times, so one suite drives all three |

## Keys

A key with a name must be given its time of first sending. We considered a default of "now", and a plain string as the key. Both bring back the double payment, because the resend from a new process gets a new time.
A caller can still write `now()` at each resend, so a named key also lasts a day by default, where the API's default is five minutes. That can fill the quota `long_receipts`, but a full quota is a loud refusal, and a short key is a silent second payment.

Names are ASCII. Java's `HttpClient` and the other two do not send other characters as the same bytes, and a key must mean the same from every language.

## Unknown

The clients tell a request that was never sent from one whose answer was lost. Otherwise a cluster that is simply down would make every write unknown.
Python and Node.js know when the connection has opened. Java's `HttpClient` does not say, so the request's body passes a gate: whichever comes first, sending it or giving up, decides.

Our first retry loop slept until the deadline, and could then begin a try with a millisecond left. That try would time out, and turn a minute of sure refusals into `Unknown`. We found this while writing the test for a refusal. A call that is not in doubt now stops when too little time is left for an answer.

A reply whose field has changed its type cannot be returned, although the write has run. A decoding error would look like one for bad arguments, which means that nothing was sent. So it is `Unknown`, the one error that nobody may take for "did not happen".

## A late replica

The examples kept a late try going while they began the next. With blocking sockets that takes a thread for each try. The Go client pings the others, and resends only if one answers, which needs a standing connection to each.
These clients give the try up, as TCP does a segment: after four times the smoothed latency, and twice as long each time. A cluster that is slow as a whole raises the estimate, so it gets extra tries only at first. We did not build the other two designs here.

A replica that failed gets no call until `/readyz` answers. Trying it with real calls would cost one of them 250 ms every time.

## Types

Java's natural type for a struct is a record. But a record has at most 255 components and a struct 1,024 fields, and a record's constructor changes whenever the rules gain an optional argument, which would break callers at each regeneration. So they are classes with `with` methods.

A line of the feed is decoded only when the reader names a type. With a table from methods to types, a line that no longer fits would have to stop the whole feed, or be passed on empty, and billing would skip it in silence.

## Speed

`BenchmarkClients` calls one replica over TLS. A small call is a payment, and a large one sends and receives 1,000 structs.
**The machine was very busy,** with a load average of 140 to 175 on 32 cores, so the times by the clock mean little. The table has the client's processor time for each call, in microseconds, as the range of three runs.

| | Small, one at a time | Small, 32 at once | Large, one at a time | Large, 32 at once |
|---|--:|--:|--:|--:|
| Python with `http.client` (one run) | 514 | 719 | 7,200 | 8,800 |
| Python | 284 to 299 | 374 to 400 | 6,500 to 6,600 | 8,700 to 11,700 |
| TypeScript | 821 to 973 | 183 to 193 | 3,200 to 3,300 | 3,600 to 3,700 |
| Java | 1,076 to 4,856 | 244 to 285 | 1,700 to 2,000 | 1,300 to 1,500 |

One small call at a time took 2.3 to 4.8 ms by the clock in all three, on that busy machine. Java's highest figure was its first run, which we put down to its compiler, and did not check.

The worst gap was Python's small calls from many threads. They cost 4.6 times TypeScript's, and one interpreter lock makes that the limit of a whole process: 1,400 calls a second, against about 5,000 for the others.
We expected the checks of types to be the cause. A profile put 70% in `http.client`, which parses headers with the e-mail package, and sends the head and the body apart. Eighty lines of HTTP/1.1 on a socket replaced it.
In three alternating pairs of runs on the same busy machine, a call from 32 threads fell from 665–739 µs to 411–465, and the benchmark then reached 3,200 to 3,400 calls a second. They also give a try one deadline, where `http.client` has a timeout for each read.

Python's large calls are left as they are. Generating a function for each struct should be quicker, but would double the generated file.

## The suite

Each language has a driver that obeys one line at a time, and the tests in Go hold all the expectations that the languages share. The three run at once on one cluster, so each fault is paid for once.
The fault test first failed in Java, with a feed that was too long. The fault was the test's: it had one driver write again before it had told the others where to stop reading.

We planted faults to see the suite fail: a new key for a resend, doubt forgotten between tries and between calls, an unsent request taken for sent, a feed resumed one index early and one late, and a backslash left in a Java comment. It caught each.

Debian's Checkstyle cannot parse Java 17, so it checks only the layout, and `javac -Xlint:all -Xdoclint -Werror` checks the code.
