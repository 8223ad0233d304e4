# Attacking our own cluster

We attacked three voters and an observer under TLS, and a `dev` cluster, all on loopback. First we used only the documents and the API. Then we read
the code, attacked again, and fuzzed every decoder. Memory is a replica's resident size, which starts at about 0.15 GB.

## What held

| Attack | Outcome |
|---|---|
| Every gRPC method, HTTP and the peer port, with no TLS or certificate, another cluster's, an expired or future one, one signed by a caller, an operator's without its key, the authority's, an unknown role or voter | All turned away |
| A caller, a voter or an observer stages, rolls back, rehearses, backs up, vouches or resolves at the client port; a replica calls a method | Refused |
| A caller or an operator at the peer port, so as to vote, attest or fetch a snapshot | Turned away in the handshake. An observer's messages have no room for a vote or an attestation |
| Random and oversized bytes at the peer port, under a voter's or an observer's key; 1,500 strangers holding it while a voter restarts | Closed; the voter came back |
| HTTP/2 floods of resets, pings and 8 MB headers; 500 surveys at once; made-up method names; JSON that is deep, huge or out of range | Refused or bounded. Other calls took 20 ms or less |
| 28 hostile modules: loops, recursion, 4 GiB of memory, huge tables and counts, deep nesting, bad pointers, sockets, markup in names | 20 refused. The other 8 ran, or failed one call with a fixed code |
| A cross-site POST; script in a name or a method's text; `rulebook console` under another host name, or with a POST | Refused, or only ever set as text |

## What got through

| Attack | Outcome | Now |
|---|---|---|
| **An observer's key** sends a command of an unknown kind | **Every voter halted,** at a command that stays in the log | A voter takes only well-formed calls and pings from below |
| It stages and activates a module | **The rules changed,** in an operator's name | The same |
| It sends parcels under a voter's boot, which any batch shows | That voter's calls went unanswered | An observer's boot is even, and a voter's odd |
| It sends 300,000 inquiries about a fork | The voter lost touch with the others | One is answered every 200 ms |
| It makes up 100,000 boots | The leader grew to 0.59 GB | At 8,192 the leader hands over: 0.19 GB |
| **A stranger** opens 17,000 idle connections to the client port | No new caller got in | The oldest stranger makes way. A call took 5 ms |
| A stranger opens 22,000 to `--monitor` | The replica ran out of files: no new callers, and a snapshot failed | 128 at most, in the same way |
| **A web page** points its own name at 127.0.0.1 | It could read a `dev` cluster, and call its methods, or read any replica's metrics and profiles | `dev`, `--pprof` and a `--monitor` on loopback answer only under loopback's names |
| **A caller** sends 64 messages at a time, each of 500,000 empty commands | 5.9 GB | Decoding stops at the first command too many: 0.43 GB |
| **A module** has terminal escapes in a method's text | `describe` printed them | The command line replaces control characters |

Our wrong guess was that an observer is harmless because it cannot vote. We had let it pass on any command but a verdict, so that upgrades worked at
any replica. That made each observer's key as good as an operator's, and an observer is where a new binary is tried. Operators could have signed their commands
instead, at the price of a new command format and certificates in the state machine. We gave up upgrades through observers: one refuses with `cannot`,
and the Go client sends them to the voters by itself.

## One budget for all clients

The limits were for each connection, so a caller with many could hold any amount. At first we saw no simple bound, and left it open.

| Option | Outcome |
|---|---|
| Set aside what each call may hold | Not built. That is a message and a window, 2 MiB, so 4,000 ordinary streams would be given 8 GiB |
| Close connections when the heap is large | Not built. A compilation also makes it large, so an upgrade could close honest ones |
| A deadline for a message that has begun | Not built. It bounds the time, and in 10 s a caller can send gigabytes |
| Charge the socket's bytes, and give back each message's | Not built. Headers and pings are never given back, so every honest stream would creep up to the limit |
| **The same, but by HTTP/2's frames** | Kept, as `internal/server/budget` |

We had taken that to mean parsing HTTP/2 a second time. It needs only each frame's nine-byte header. Past the limit, the member that holds most loses its largest connection.

We attacked one of three voters under TLS, with `GOMEMLIMIT` at 683 MiB as on a machine of 4 GiB, which makes the budget 228 MiB. It starts at 137 MiB.

| Each connection sends | Connections | Peak MiB before | After, two runs | Closed |
|---|--:|--:|--:|--:|
| Most of 128 messages | 8 | 1,077 | 316, 367 | 7 |
| | 64 | 8,156 | 375, 446 | 63 |
| Unknown methods on eight streams, and reads nothing | 1 | 725 | 222, 246 | 1 |
| | 16 | 2,489 | 626, 620 | 16 |
| Most of a message, one byte to a frame | 40 | 633 | 212, 200 | 37 |
| Most of a message, past gRPC | 3,000 | 3,274 | 719, 711 | 2,773 |
| Most of an HTTP body | 3,000 | 3,668 | 700, 704 | 2,881 |

The peaks pass the budget because Go lets garbage gather up to its limit. With the largest budget, 512 MiB, the second row took 741.

Three things take far more memory than their bytes. gRPC keeps each frame of half a message apart, so tiny frames are charged extra. Its pool gave a reply of 100 kB a whole MiB,
so we allocate replies ourselves. And a stream kept for ever the room that its largest burst took. Dropping that after every burst raised the garbage of a write from 1,610 to 2,470 bytes
on one busy connection. Dropping it once few commands are open leaves 1,660 to 1,870.

**What honest clients pay** is 1.1% of the processor or less, by a profile of `BenchmarkWrites`. Its rates could not show that, on six cores that others shared. These are medians of nine runs:

| Connections | 1 | 48 | 1,000 |
|---|--:|--:|--:|
| Commands a second, before | 347,000 | 377,000 | 166,000 |
| After | 346,000 | 355,000 | 139,000 |

The last column worried us, so we ran both at the same moment on three cores each, six times. Before gave 67,000 to 122,000, with a median of 72,200, and after 68,000 to 87,000, with 73,200.

## A seat for everyone

A machine of 4 GiB has 7,285 seats for connections. One caller took them all, and then none of 20 calls by the operator, or by another caller, got in.
A full port closed a newcomer before it could say who it was. Now it has an eighth more places than seats, in which to show a certificate.
We attacked one of three voters as above, with callers that each want 7,400 connections and redial those that they lose.

| Option | Outcome |
|---|---|
| A fixed limit for each member | Not built. Thousands of honest clients share one caller's credentials, and should have every seat that nobody else wants |
| Seats set aside for operators | Not built. Other callers would still be shut out |
| The member with most always makes way | Two greedy callers passed the odd seat back and forth for as long as they ran: about 170 connections were closed a second |
| **The same, but only for one that will still have no more** | They settled at 2,643 and 2,642, and then lost seats only to the operator's calls. A third caller held 2,000 throughout, and lost none |

The operator and another caller now got in 20 times of 20, in 3 to 4 ms, and the operator in 16 ms past two greedy callers. The loser gives up its newest connection, so clients of long standing stay.

Our wrong guess was that this is enough. With every seat taken, strangers have only 911 places, and 23,000 bare connections a second go through those in 40 ms.
An operator whose every write was delayed by 100 ms got in once in 20. So the stranger that makes way is now the oldest *of the host that has most*: 20 of 20, against 27,000 a second.

**The price.** A replica cannot tell honest thousands from a greedy one. A caller that held 5,000 was cut to half the seats, 3,643, until the greedy one left.
And a refusal now costs a handshake: under the same attack the replica peaked at 641 MiB, against 400.

## Replies that wait

16,000 calls at once, for 100 kB each, made a replica fall behind and take gigabytes. We had blamed the number of replies that wait for a majority. A heap profile showed three places, and undo was not among them.

| Where | On | What it held |
|---|---|---|
| Receipts that await release | The replica that took the calls | 1,599 MiB. A batch's replies were appended to one slice, and each receipt kept alive the array that it had been in before the slice grew |
| The workers' attempts | Every replica | 118 MiB for good, and 585 MiB allocated on the way, by the same growth. We had not suspected the others at all |
| Kept receipts, outside the heap | Every replica, if the calls have ids | Each whole reply, until its deadline |

Replies of over 512 bytes are now copied one by one, into 64 MiB for all batches that wait. One that does not fit is dropped, and its caller is told `overloaded`, unknown, as when it reads too slowly.
That is local: the command has run, and a resend under its id gets the receipt. And a strand stops attempting once it holds 1 MiB of replies, which changes only the speed.

These are peaks in MiB, for three voters on four cores, with `GOMEMLIMIT` at 683 MiB. Each starts at about 110. The calls have no ids.

| | One stream | The Go client, which resends until all are answered | The other replicas |
|---|--:|--:|--:|
| Before | 1,742, 2,058, 2,146 | 3,810, 4,037, 5,317 | 613 to 679 |
| All but the 64 MiB | 1,071, 1,074 | 788, 854 | 109 to 117 |
| All but the strands' limit | 656, 722 | 702, 723 | 611 to 676 |
| **Now** | 287, 319, 403 | 378, 403, 451 | 110 to 116 |

The Go client had its 16,000 answers in 3 to 5.5 s, against 16 to 29. Another client's small reads met no refusal, against 274 to 623, and waited 0.26 s at worst, against 5.
As single gRPC calls with JSON replies, on 125 connections, the peak fell from 1,406 to 708 and 718.

We did not build the two ways that drop nothing. Pausing execution until earlier replies are released cannot split a batch, and one batch can ask for a gigabyte.
Admitting calls by the size of their method's recent replies misses the first burst.

**Small replies take the way that they did,** so Lanterna's are never dropped. `BenchmarkWrites` on 48 connections gave 246,000 to 323,000 commands a second before, with a median of 281,000 in seven runs,
and 259,000 to 333,000 after, with 268,000. In profiles, collecting receipts took 1.2% of the processor before, and 0.9 and 1.3% after.
A rewrite of 300,000 accounts at 9,000 a second, with all seven voters on four cores, met no refusal before or after.
At 20,000 those cores were overloaded, and three runs each scatter too widely to compare. Of 1,980,000 commands, 1,751, 4,933 and 6,276 met a refusal before, and 736, 4,522 and 11,989 after.
The median wait was 0.07, 0.09 and 0.35 s before, and 0.08, 2.0 and 2.6 s after. No run had a violation. We did not run the full rate for this change.

## Fuzzing

Each target ran for ten minutes with one worker, on five cores that up to 14 of them shared. A star marks those that we added.

| Decoder | Target | Executions |
|---|---|--:|
| Frames and greetings | `transport.FuzzFrames` | 3,242,275 |
| Voters' packets | `replica.FuzzPacket` | 3,296,410 |
| Batches and parcels | `replica.FuzzBatch`* | 3,078,715 |
| The tree's messages; the same, given to a simulated cluster if they parse | `tree.FuzzParse`; `sim.FuzzIntruder`* | 4,116,448; 1,205,073 |
| Commands | `machine.FuzzCommand` | 1,655,010 |
| A snapshot's state; its file; its transfer | `machine.FuzzRestore`; `storage.FuzzSnapshotReader`; `FuzzTransfer`* | 465,756; 1,863,485; 71,379 |
| The log's records; a disk's identity | `storage.FuzzLogRecords`*; `FuzzIdentity`* | 39,949; 863,885 |
| Descriptions | `schema.FuzzParse` | 2,647,714 |
| Values on the wire; in JSON; in a guest's memory | `schema.FuzzWire`; `FuzzJSON`; `FuzzMemory` | 926,671; 5,236,729; 2,819,174 |
| WebAssembly; generated programs; calls to the host | `meter.FuzzDecode`; `FuzzRewrite`; `sandbox.FuzzHostCalls` | 2,571,757; 23,778; 1,689,819 |
| The cluster file and certificates | `cluster.FuzzFile`* | 656,275 |
| HTTP, and gRPC, at a real replica; a stream's messages | `server.FuzzHTTP`*; `FuzzGRPC`*; `FuzzCodec`* | 316,099; 246,196; 255,773 |
| Other replicas' vitals | `console.FuzzVitals`* | 993,423 |

Nothing panicked. Three small faults were found, and the figures are of the runs after their fixes. Our new codec counted a field of another type as a command, and
so could cut a message short. `init` took a host that is not UTF-8. Such a path under `/console/` got a 500.
`FuzzPacket` itself failed in two seconds: it still expected one parcel to a packet, so nobody had run it since that changed.

## The tests that changed

The fixes changed six tests. Someone who had not written them compared each with what it replaced.

| Change | As strict? | Now |
|---|---|---|
| The simulator sends an operator's commands only to voters | Yes. An observer no longer promises them. Its fleets reach 86.4% of `replica` and `tree`, against 87.6%, and all of the way up the tree that they did | As it was |
| `observers.txtar` expects an upgrade to be refused | No: the next upgrade would hide one that had taken effect all the same | It reads the version at the observer, before and after |
| `TestAnObserverHasOnlyACallersRights` for `TestAnObserverCannotVoteOnAModule` | Wider, but it waited 200 ms, which ends before the first resend | It waits the old second |
| `dev.txtar` takes an index with a comma | No: commas alone would do | Only groups of three digits |
| `FuzzPacket` takes several parcels | No: it passed for 490,000 executions with a parser that kept only a batch's last parcel | Each parcel is compared with a separate reading, and that parser fails on a seed |
| `FuzzHTTP` takes an empty body for JSON | No: only `HEAD` may get one | It says so |

A third person then reviewed those repairs, and one later change, by planting the fault that each test is there for.

| Test | Planted | Caught? |
|---|---|---|
| `observers.txtar` | The refused upgrade takes effect all the same (in the script, through a voter) | Yes |
| `TestAnObserverHasOnlyACallersRights` | A voter takes an observer's vote on a module | Yes |
| `dev.txtar` | An index is printed as commas alone | Yes |
| `FuzzPacket` | A batch keeps only its last parcel; or each one twice | Both, by its seeds |
| `FuzzHTTP` | A `GET` has an empty body | Yes, by its seeds |
| The rehearsal's tests, since 870988c stopped their seat's clock | A seat waits 30 ms for its caller, and not 30 s | **No,** though the tests before it did |

Stopping that clock was right, since it timed the compiler. But no test of the package then held the limit. `TestASeatLastsJustSoLong` (e46817e) holds both of a seat's
limits exactly, on a simulated clock. It catches that fault, and a seat that is not given more time once it runs. We only read the change to the simulator, and agree with it.

## A second round

Someone who had not seen the code attacked f1f6a9d in the same way: first from outside, and then by reading what was newest.

| Held | |
|---|---|
| 21 certificates, sound and unsound, at 19 gRPC methods, seven HTTP paths and the peer port | None got more than its role. Those of another cluster, expired, or signed by a member got nothing |
| 46 hand-made or damaged modules | Each was refused within 120 ms |
| Go rules that call the collector, finalizers, the tracer, profiles, signals, timers or `unsafe`, in 46 ways | Four replicas answered alike. The trimmed runtime is inside the sandbox, so a wrong cut could only give every replica the same wrong module. Beside a whole runtime, only the collector, tracer and profiler ended otherwise, where that one ran out of fuel |
| 78,000 connections of damaged frames at every port, once the crash below was mended | Two honest callers got 6,609 answers, all right, and none later than 37 ms |

Memory is a lone voter's peak in MiB, of one run, with `GOMEMLIMIT` at 683 MiB. Garbage may gather up to that.

| Got through | Outcome | Now |
|---|---|---|
| **A caller** names a gRPC method without its leading slash | **The replica crashed.** gRPC reports the end of such a call, and never its start | It gets `Unimplemented` (04199e4) |
| It provokes a stream's reset, and only then opens it: 128 calls on each of 1,000 connections | **The budget counted nothing:** 1,542 | A call on a stream that is not new stays charged: 547 |
| It sends half messages in frames of 1,025 bytes, or of 4,097 | gRPC's pool gave each four times its length: 1,111 and 966 | No pool: 706 and 693. Full frames now leave garbage, and went from 384 to 618 |
| It sends 440 headers with each call, at a byte apiece | 764, and `/metrics` took over a second | Unusual headers are charged: 696 |
| It sends 60 kB past gRPC on each of 4,000 connections | Each could keep 128 KiB of buffers, uncharged: 833 | 8 KiB: 739 |
| **An observer's key** sends four messages, each with ten million empty objects in its JSON | **The voter stopped answering,** since its loop parsed them: 1,279 | 4 KiB of JSON at most: 224, and it answers |
| It asks for 10,000 snapshots, and takes none | The voter had used 19,999 of its 20,000 files: 953 | Four streams for each peer: 124 |
| An observer's certificate in a voter's name answers that voter's port | Its frames counted as the voter's, now that a connection serves both ways. `rulebook credentials` issues no such certificate | The end that dials checks the role too |

The first round missed the crash because `FuzzGRPC` chose among real methods, through a client that frames everything properly. So these targets start lower.
Each ran for ten minutes with one worker, on four busy cores. A star marks an old target that had checked little but the absence of a panic.

| Target | Must hold | Executions |
|---|---|--:|
| `budget.FuzzFrames` | It finds the headers that gRPC's reader does | 1,700,762 |
| `budget.FuzzAccount` | The account covers the calls that a real gRPC server is running | 115,489 |
| `server.FuzzHTTP2` | After any path, header and frames, another caller is answered | 44,704 |
| `server.FuzzBypass` | One answer for each command, or none and a closed connection | 79,542 |
| `bypass.FuzzRead`* | It agrees with a second reader, however the bytes are cut | 1,057,665 |
| `client.FuzzAnswers` | A command ends once, as its answer says, or else as unknown | 131,793 |
| `transport.FuzzGreeting` | Twelve certificates are admitted exactly as their roles allow | 3,481,232 |
| `tree.FuzzParse`* | A message survives being encoded again | 5,617,672 |
| `replica.FuzzClocks` | Three voters' numbers cannot move the time away from four right clocks | 5,283,511 |
| `cli.FuzzPlan`; `FuzzStatus` | A disagreement blocks, with no escapes printed; no row or alarm is hidden | 1,187,334; 1,069,599 |

Those runs found nothing. The seeds that we wrote for them had found four small faults, which we produced only with made-up input:
clocks 292 years apart passed for close, and a plan could print control characters, divide by zero, or lack a total and end the command line.

After the fixes, all 33 targets ran for ten minutes each at 61e3fc0, and `FuzzTransfer` and `FuzzIntruder` again at 9a812c0. None found a failing input.
`FuzzJSON` twice ended with "context deadline exceeded" just as its time ran out, which is [a race in Go's own fuzzer](https://github.com/golang/go/issues/75804). Told to stop after four million executions instead, it passed.
`FuzzDecode` later failed once at its time limit too. Its output was not kept, so we cannot prove the cause, but that race fits: a target with an empty body failed that way in 4 of 400 runs of 0.3 s under Go 1.26.8.
Both targets of that name then passed 300,000 executions. Give the fuzzer a count, as in `-fuzztime 300000x`, which sets no deadline.

Someone else read the two tests that these fixes rewrote, `TestStrangersCannotFillARoom` and `TestEnginesThatDisagreeBlock`, beside the old ones. Each checks all that it did, and more.

## A third round

Someone who had written none of it attacked what was added after commit 6f13989, at commit 142b0a8: three voters and an observer under TLS, with an archiver and the Diameter gateway.
The first attacks used only the documents and the API. The machine was shared and very busy, so the times below show only whether a caller was served.

| What held | Outcome |
|---|---|
| Seven kinds of credentials at every RPC, and at 19 paths over HTTP/1.1 and HTTP/2, some disguised with escapes or `..`, on a voter and on an observer | None got more than it was given |
| A caller, an observer or a learner names another caller in a command. A voter gives a malformed name | Refused. Only a voter may pass on a call |
| A reader of the feed is revoked while it reads, at a voter and at the observer | It got none of the 20 writes that followed, and no other request of its was served |
| Calls through an observer that are not on the list of relays, or after it is revoked | Refused |
| A removed learner's key, an observer's or an operator's offers the voters a false list of voters | Ignored |
| Changes of voters with malformed, revoked or clashing names and addresses; raises to levels 0, 1, 3 and 2^32 - 1; `Bootstrap` at a live voter | Refused |
| Absurd positions for the feed and the log, filters of 450,000 keys, and reports of 800 kB or with terminal escapes | Refused, clipped or printed harmlessly |
| Swapped segments, swapped snapshots, and a segment with a false position and a sound checksum | `verify` named each |
| Eleven kinds of HTTP/2 flood, on 24 connections each | No crash, and a peak of 748 MiB with `GOMEMLIMIT` at 683. But see [what is left](#what-is-left) |
| Diameter groups nested 8,000 deep, or with false lengths | Answered in 10 to 25 ms |

| What got through | Outcome | Now |
|---|---|---|
| **A learner's key** sends each voter one handshake, with a list in which all are removed. The learner had never started | **Every voter stopped, refused to start again, and said that its folder could be deleted** | A replica ignores the list of one that it knows as a learner. The message says to check with `rulebook voters` first |
| **An observer's key** sends a Go client such a list, with the highest revision | The client dropped its voters, and would have ignored every later list | Clients take lists only from voters |
| **Any replica's key,** even a removed voter's, answers at the address of a voter that a client has learned of | The client accepted it, since it checked only the names in its `cluster.json` | The client's copy of that file follows the changes |
| **`--read archive`** reports on the real archive, with a time far in the future | Its lag showed as zero for good, and the replica no longer kept the log for it | Reports are kept apart by the name that made them, and the longest lag is shown |
| It reports on eight made-up archives | The real one was silently ignored, and the false alarms outlived a revocation | Eight for each name, and a revocation drops them |
| It opens 2,400 backups, and stops reading | The replica grew from 160 to 710 MiB | Four for each name: 155 MiB |
| **`--read feed`** opens 64 readers | Nobody else could read the feed there, not even an operator | The name that has most makes way, as it does for connections |
| **A stranger** opens 4,300 connections to the gateway, which may have 4,096 files | No peer could connect | 256 may wait to greet. A peer was served during the same flood |
| **A snapshot in an archive is renamed** to another index, time or version | `verify` found no flaw, and a restore to a time gave a later state than was asked for | The whole name is compared with the contents, and not only the digest |
| A stray file is named as segment 999,999,999,999 | `verify` began to list every number before it as missing, and had 270 MiB after six seconds | A run of missing segments is one flaw |

We found the first three, the false time and the two in archives once we read the code. We showed the second, the third and the false time only in tests. Our attempt at the second from outside had failed, so it had seemed to hold.
Each fix has a test that fails without it.

**A false list of voters cannot be ruled out altogether.** A voter that was away may know none of the present voters, so it must believe a voter's certificate whose name is new to it.
Believing only a majority of the voters that it knows would strand it when those have all been replaced. A list that is signed by an operator would close the hole, but it needs a new format level, so we did not build it.
After the attack we deleted each voter's `data/voters.json`, and the cluster served again from the same index.

### The new decoders

Each target ran for ten minutes with one worker, unless another time is given, on 20 cores with a load of 100 to 600. So the targets that drive a real replica got few executions. A star marks those that we added.

| Decoder | Target | Executions |
|---|---|--:|
| Diameter messages; credit-control requests and answers | `diameter.FuzzSieve`; `gateway.FuzzRequest` | 918,662; 312,016 |
| HTTP/2 frames; the choice between gRPC and JSON | `h2.FuzzFrames`; `server.FuzzHTTP2` | 312,312; 16,287 |
| HTTP calls, and the queries of the feed and the look-up | `server.FuzzHTTP` | 126,809 |
| The framed protocol; its commands and answers | `server.FuzzFramed`; `framed.FuzzDecode` | 11,744; 681,457 |
| Answers and lists of voters in the client; parts of the feed | `client.FuzzAnswers`; `client.FuzzFeed`* | 237,836; 243,211 |
| Flat JSON; packed records | `schema.FuzzFlatJSON`; `schema.FuzzPacked` | 1,903,248; 447,149 |
| Commands, with their stamps, sequences, relays, levels and voters | `machine.FuzzCommand` | 1,776,617 |
| A snapshot's new sections; its records as an export streams them | `machine.FuzzRestore`; `machine.FuzzListing`* | 28,897; 83,987 |
| Segments; names in an archive, its manifest and a backup's header | `archive.FuzzSegment`*; `archive.FuzzNames`* | 417,264; 190,387 |
| Voters' packets; rolls and histories | `replica.FuzzPacket`; `consensus.FuzzRollsAndHistory`* | 4,699,430; 2,070,071 |
| A handshake's list of voters; permissions and the file of revoked names | `cluster.FuzzNews`*; `cluster.FuzzAccess`* | 2,506,630; 412,290 |
| The log's head; its tail, mark and doubt; the witness | `storage.FuzzLogRecords`; `storage.FuzzTail`*; `witness.FuzzWitness`* | 22,223; 1,154,911; 444,969 |
| A file of calls | `batch.FuzzFile`* | 413,708 |

`framed.FuzzDecode` ran before its package was renamed from `bypass`. Three new decoders have no target of their own. Kafka's cursor and `first-start.json` are plain `json.Unmarshal` into a struct,
and the feed's window reads only what the same process wrote, which `FuzzHTTP` reaches.

No decoder panicked, and we did not meet the race at the fuzzer's deadline. Four targets stopped early, and the figures are of their last runs:

- `FuzzCommand` and `FuzzAnswers` expected things that are no longer true, and [we corrected them](changed-tests.md). `FuzzCommand` failed within ten seconds, so nobody had run it since format levels were added. It also lost one run to a seed file that we moved.
- `FuzzHTTP`, twice, and `FuzzHTTP2` fail on any alarm, and the shared disk raised the one for slow syncs. We then ran both unchanged, with their replicas' folders in memory.

## What is left

- **Kept receipts** are bounded only by [their quota](kept-receipts.md), 4.5 GiB unless `init --receipts` sets less, as a small machine needs. With ids, 16,000 calls for 100 kB each took *every* replica to 1.0–1.7 GiB.
  Five such bursts took them to 4.3–4.7 GiB, and then calls with ids were refused as `receipts_full`. A resend must get its reply, so a lower bound has to be replicated, and changes results.
  A quota of their own for large replies would be one. We have not built it.
- **Clients that share credentials** share their seats, so one can still keep the others out. Strangers are told apart only by address, so behind one proxy a flood can still crowd out a slow handshake.
- **An observer that lies** can still call any method that [it may pass on](access.md#what-an-observers-key-can-forge), and read every record. By our reading it can also mislead the observers that it feeds, pass for another observer,
  hold a snapshot open, fill a voter's log with warnings, and fail `rulebook status` by giving a malformed address. We did not try those, nor a voter that lies in well-formed packets.
- **A module that misses the cache** still holds a replica for [30 to 35 ms](sandbox.md#fuel). A dearer load or a smaller memory would cost every honest rule.
- **A flood of HTTP/2 requests** can starve a replica of processor time. With 24 connections that never paused, another caller waited 0.4 to 2.2 s in nine kinds of flood.
  In the other two, of surveys that were reset at once and of record look-ups, it was refused with `no_majority`. The replica had four threads on a busy machine, and served normally afterwards.
  Frames and refused requests are not rate-limited, so the remedy is to revoke the name.
- **A removed voter's key** can still stop the cluster [through one replica that has not heard of the removal](../docs/voters.md#limits). We read that from the code, and did not try it.
- **A client that is given an observer's address by hand,** as with `--addr`, does not know it for an observer, and takes its list of voters.
- **A caller whose name is later given to a voter** cannot be revoked, even after that voter is removed. An observer whose name is given to one can no longer save the list of voters.
- **The gateway's peers** share one limit on pending requests, and its log has a line for every connection that it refuses.
