# The journal

Why Rulebook is built as it is. Each entry is one decision: the problem, the options with their numbers, what failed, and our wrong guesses.
An entry describes the code of its own day. [The manual](../docs/README.md) describes today's, and [the notes on bugs](bugs/README.md) have a folder of their own.

## Ten decisions that explain the rest

Rulebook must answer a charge, saved and correct, while its rules are replaced and every record is rewritten. Read these in order.

1. **The rules are bytecode in the replicated state,** so an upgrade is a command, with one index. They must then give the same result everywhere, even when they loop or run out of memory. [The sandbox](sandbox.md) puts each limit into the bytecode itself.
2. **A rewrite cannot stop the service.** [Migrating without closing](convert-on-touch.md) converts a record when a call touches it, and the rest in bounded steps. No call can tell which came first.
3. **New rules can still fork the replicas,** and a comparison every 10,000 commands finds that too late. With [attested answers](attested-answers.md), no result leaves until a majority has computed the same one.
4. **That would cost a second round trip between sites.** [Executing before commit](undo-log.md) wins it back, at the price of an undo log.
5. **Raft trusts every disk, and disks come back old or empty.** [Trusting a disk](trusting-a-disk.md) keeps such a voter out of quorums until it has caught up. [A majority that serves](a-majority-that-serves.md) then removes most of the waiting that this causes.
6. **Thirty million records are too many for Go's collector.** [Where the records live](state-store.md) moves them off the heap, and [the digest](digest.md) is a sum that each write keeps up to date.
7. **One order, on many cores.** [Using every core](using-every-core.md) runs calls in parallel, and gives the results of running them one at a time. [Drafts](drafts.md) takes most of the serial work out of that.
8. **Agreement does not make rules right.** [A rehearsal](rehearsal.md) tries them on real calls first, and [probation](probation.md) takes back those that fail.
9. **Rulebook itself is upgraded while it serves.** [Format levels](format-levels.md) keep one number in the state, so two releases can run together and old logs still replay.
10. **Rare faults must be repeatable.** A replica is [one loop without I/O](the-loop.md), so [the simulator](simulator.md) runs the code that ships, from a seed.

## Every entry

"spikes/x at 7852344" is a folder of early experiments, kept in that commit.
The commits between fb0ebb2 and 04cf7de were squashed into the latter, so the hashes that entries give for them no longer resolve.

**Upgrades**

- [Migrating without closing](convert-on-touch.md): converting on touch, against refusing and against stopping the world.
- [Rehearsing an upgrade](rehearsal.md): real commands on the state that they met, and what blocks.
- [Limiting a price change](limiting-a-price-change.md): each method alone, why 75%, and what a handful of calls may do.
- [Replay under other rules](replay-under-other-rules.md): what a refund means, how it is paid once, and running the other course on all cores.
- [What a key is owed](what-a-key-is-owed.md): one rule for doubt, in place of a list.
- [What a rehearsal compares](what-a-rehearsal-compares.md): writes, outcomes and totals, and when it blocks.
- [Keeping old rows by default](keeping-old-rows-by-default.md): when a rewrite keeps them, and when the operator must name what may go.
- [A shadow for probation](a-shadow-for-probation.md): how level 5 tells an old flaw from a row that new rules spoilt.
- [Judging a probation by who fails](judging-a-probation-by-who-fails.md): why level 6 drops the shadow, and lets no untrusted caller decide alone.
- [Probation, rollback and schedules](probation.md): the state machine itself takes back rules that fail.
- [Watching declines after an upgrade](watching-declines.md): what counts as a jump, and why one caller cannot force it.
- [Sheets](sheets.md): prices in a section of the module, and reading what spreadsheets write.
- [Keeping every module](retained-modules.md): packed once, off the heap.

**Agreement**

- [Attested answers](attested-answers.md): no result leaves a replica until a majority has got the same.
- [Trusting a disk](trusting-a-disk.md): any three may be old or empty, and what that costs.
- [A majority that serves](a-majority-that-serves.md): witnesses, excusal and changes of voters, from the model to the code.
- [Histories](histories.md): what a mistaken override loses is named, kept and listed.
- [Healing after a lost site](healing-after-a-lost-site.md): nine voters and excusal after silence, and why voters are not replaced automatically.
- [One loop, four lanes](the-loop.md): a replica without I/O, its elections and its clock.
- [Taking over from a silent leader](taking-over.md): within milliseconds, by consent, and never for mere load.
- [Hiding stalls](hiding-stalls.md): clients that never came home, answers from a first copy, a limit that is learnt, and heirs that lost.
- [A price for bytes](a-price-for-bytes.md): bounding what admitted calls carry and replace.
- [Keeping the first voters from forming a second ledger](evidence-of-later-voters.md): a note outside the disk, and what no replica could know.
- [Full cores, and hosts that stall](full-cores.md): telling them apart, so that only the second cause takeovers.
- [Executing before commit](undo-log.md): an undo log, and not layers of changes.
- [A replica in parts](replica-parts.md): packages that own their state, and a proof that nothing changed.

**The state machine**

- [The machine in parts](the-machine-in-parts.md): settings, commands and versions as values, and how we knew that no hash changed.
- [Where the records live](state-store.md): a table in memory, off the Go heap.
- [The digest and the chain](digest.md): a sum of hashes, and what it cannot see.
- [Keeping receipts](kept-receipts.md): millions of them, expiring by the bucket.
- [Required arguments](required-arguments.md): why they are declared in a doc, and how a resend keeps its answer.
- [The time of first sending](first-sending.md): how a late copy is refused with no new format, and what no replica can tell.
- [Executing on several cores](parallel-execution.md): attempt ahead, adopt in order.
- [Using every core](using-every-core.md): executing, validating and committing blocks, and the designs that lost.
- [Converting ahead of the sweep](converting-ahead.md): whole partitions, prepared by scouts, which a step only adopts.
- [The designs that lost](designs-that-lost.md): a replica split over machines, a compiler of our own, and a codec in machine code.
- [Drafts](drafts.md): workers decide calls, only suspects get a turn, and why 32 workers gain nothing.
- [Fewer workers, and none that is waited for](fewer-workers.md): a grain that follows the load, taking over from a stalled worker, and why the host's share did not halve.
- [Tails, stocks and wider addresses](tails-and-stocks.md): compaction, the pool's lock, and a state beyond 64 GiB.
- [A thinner step of the sweep](a-thinner-step.md): what moved to the workers, and why a step's limits stay.
- [Quotas that fit the machine](quotas-that-fit.md): the defaults, and the guard on memory for large machines.

**Tables, timers, events and jobs**

- [Settling an entry](settling.md): conversions, timers and jobs as one mechanism, their order, and what a failed timer does.
- [The places of steps](places-of-steps.md): a repair chooses a step's code, and never its place.
- [Finding the timers that are due](finding-due-timers.md): hints by ranges of hashes, waking each key once, and the pace.
- [Host level 2](host-level-2.md): how a module comes to state its level, and what a row costs.
- [Events, steps and tables, seen from outside](steps-from-outside.md): the feed at midnight, a topic of events, settled exports, and rehearsing timers.
- [Steps under faults](steps-under-faults.md): one model checks them from the feed, in the simulator and in the audit.
- [Midnight](midnight.md): Lanterna's v6, and five million renewals at one instant.

**Rules**

- [The sandbox](sandbox.md): limits that are in the bytecode, and a reset after every command.
- [Detours around the engine](engine-detours.md): seven faults of wazero's compiler, and how old logs still replay. Read it before upgrading wazero.
- [Making Go's WebAssembly faster](guest-speed.md): what a command and a compilation cost.
- [A cheaper command](a-cheaper-command.md): packed records, one crossing, a smaller reset, and allocation that moves a pointer.
- [A smaller runtime](a-smaller-runtime.md): the build closes what cannot run, and the linker drops it.
- [Lean modules](lean-modules.md): a second form for ordinary calls, which begin again in the whole one if they must.
- [Recalled lists](recalled-lists.md): the codec copies the elements that did not change.
- [The sandbox's edge](the-sandboxs-edge.md): lists in one pass, conversions in place, and the bounds that stopped the rest.
- [The host encodes](host-side-codec.md): rules see plain structs.
- [Keeping ordinary Go off the heap](sdk-and-the-heap.md): the SDK's arena and its warm-up.
- [Lanterna's rules](lanterna-rules.md): a tariff that is believable and can be checked.
- [v5 keeps v6's duties](v5-keeps-v6s-duties.md): why a rollback leaves plans, expiry and SIMs going.
- [One quota for each name](one-quota-for-each-name.md): refusing overlaps, in place of guessing what a report meant.
- [What an account remembers](what-an-account-remembers.md): requests are known by age, whoever sent them.
- [A clean record for Lanterna](a-clean-record-for-lanterna.md): a real layout in place of disguised fields, and what older clusters pay for it.
- [Reports that cannot be taken at their word](reports-that-cannot-be-taken-at-their-word.md): those that lack their grant's name, and those of more than time allows.
- [What no account can know](what-no-account-can-know.md): the pairs of pasts that no program could tell apart.
- [Lanterna beside earlier releases](lanterna-beside-earlier-releases.md): what stored modules kept release 1.4.0 from mending.
- [What a new project carries](new-projects.md): the real machine, as its test kit.

**Disk and network**

- [Where the log lives](log-store.md): Pebble, the one store that noticed all damage.
- [Where the documents disagreed](where-the-documents-disagreed.md): which statements were made true, and which were corrected.
- [Durable files](durable-files.md): one package writes them all.
- [One owner of room](one-owner-of-room.md): who decides whether the state or the log may grow.
- [Outlets](outlets.md): why the state remembers archives and topics.
- [Damage at the end of the log](log-tail.md): telling a lost write from a torn one, without a second sync in each save.
- [Snapshots on disk and in transit](snapshot-files.md): chained checksums, out of the log's way.
- [When to write a snapshot](when-to-snapshot.md): a period that follows from the restart, the designs that lost, and voters that take turns.
- [A cheaper snapshot](a-cheaper-snapshot.md): a lexicon in place of s2, writes that copy no index, what bounds a replay, and 1 TiB.
- [Large snapshots](large-snapshots.md): many cores, a sweep that overtakes, derived paces, and the tools at 100 million accounts.
- [Formulas for sizing](sizing.md): where each constant comes from, and which is weakest.
- [Connections between replicas](peer-connections.md): frames on TCP, and partitions that heal at once.
- [Disks and memory that run short](full-disks.md): a ceiling beside the quotas, a reserve, and a restart in place of a repeated write.
- [A leader on a narrow link](narrow-links.md): why early detection was not enough.
- [Observers, and machines of one core](observers.md): a tree of final batches, and slow work that yields.

**Clients and operators**

- [gRPC streams and HTTP](client-protocol.md): both on one port.
- [HTTP at full rate](http.md): JSON over HTTP/2, why we left net/http for calls, cheap refusals, and the callers of a replica that lags.
- [Loading a file exactly once](batches.md): one sequence number in place of millions of receipts.
- [Clients for Python, TypeScript and Java](generated-clients.md): keys that carry their time, unknown across tries, and what each call costs.
- [What a client may conclude](what-a-client-may-conclude.md): one table of replies and endings for all four clients.
- [When a client gives up on its replica](client-failover.md): suspect quickly, and move only on proof.
- [Format levels](format-levels.md): one number in the state, why packets carry it too, and what the fixtures hold.
- [Old levels are read, and not served](old-levels-are-read-and-not-served.md): a cluster raises itself, and the code for old programs goes.
- [Opening level 5](opening-level-5.md): how a leader knows an earlier release, which guards stay, and what the released binary recorded.
- [Opening level 7](opening-level-7.md): what became of the work that missed release 1.5.0, and how far old data raises itself.
- [Opening level 6](opening-level-6.md): what holds up a cluster that would raise itself, why it stops at level 4 first, and which old code had to stay.
- [Changing the voters](changing-the-voters.md): a list in the state, rolls in the log, and three ways to stop for good.
- [Who counts](who-counts.md): one definition of a voter that can help a majority now.
- [What a replica's key can still do](what-a-replicas-key-can-still-do.md): the holes that were left, and why.
- [Successors](successors.md): a caller's new name keeps its idempotency keys.
- [Evidence for every right](evidence-for-every-right.md): a key is a voter's only on an operator's signature.
- [A shorter gap](a-shorter-gap.md): where the time went when a site was lost, a leader stopped, or a disk was slow.
- [Overload that ends](overload.md): a window in the client, and admission by throughput.
- [One governor](governor.md): the pace of the fifth voter, a limit for each client, stalls, slow disks and a cut link.
- [Overload, measured again](overload-again.md): what was the host and what the control, voters that fall behind, and callers who never slow down.
- [One way in](one-way-in.md): one path and one tree of shares for every call, and overload with short timeouts.
- [Permissions and revocation](access.md): grants in the certificate, a name on every command, and no lockout.
- [Diameter](diameter.md): sessions in the account, a gateway with no state, and what to say when the outcome is unknown.
- [The 5G gateway](the-5g-gateway.md): naming a session with no state, an SMF that never numbers its requests, and where the gateways' waits come from.
- [What 5G's containers mean](what-5g-containers-mean.md): online, offline and deferred counts, and a network that knows what it used.
- [What Diameter costs](what-diameter-costs.md): traces as bytes, and two wastes in the gateway.
- [Gateways compare their terms](gateways-compare-terms.md): how settings that decide a price are kept alike.
- [Diameter in its wire form](diameter-wire-form.md): messages are read and written in place.
- [Importing balances](import.md): the first snapshot in place of a command, a check that sees every row, and what is never guessed.
- [An import settles its doubts about numbers once the whole file is in](imports-settle-doubts-at-the-end.md): one list of checks for sheets and imports.
- [The gateway's units and dates](gateway-units-and-dates.md): units from its configuration, and no request without a date.
- [The archive, and exports](archive.md): an archiver that replays what it saved, one chain without a lease, and records that stream.
- [Believing a store](believing-a-store.md): checking each reply of S3, and finding the log's end without a listing.
- [Signed archives](signed-archives.md): a key that outlasts rotations, and why removing the signatures gains nothing.
- [The mirror](mirror.md): why PostgreSQL, what one transaction holds, and how the sums outlast upgrades and restores.
- [The mirror's rows come in the order of both the log and time](mirror-in-the-order-of-time.md): late steps, gaps, and the search that compares every past instant.
- [The feed](feed.md): a window outside the heap that readers poll, and a cursor that lives in Kafka.
- [When Kafka loses writes](kafka-losses.md): noticing it, and sending them again.
- [Who exports a topic](who-exports-a-topic.md): why the first name owns it, so that no reader can leave a false note.
- [An old exporter leaves no trace](an-old-exporter-leaves-no-trace.md): two pasts that no program can tell apart, and the code that was deleted.
- [The command line](command-line.md): `dev`, `init`, `vouch` and their tests.
- [Commands beside silent replicas](silent-replicas.md): one roll call for each command.
- [Reading people's files](reading-files.md): one place that turns bytes into text.
- [A first start on empty volumes](first-start.md): telling it from the loss of them all.
- [Building a release](releases.md): the same bytes from any folder, with no registry.
- [Checking release 1.5.0](checking-release-1.5.0.md): the old bugs' scripts, level 6's fixtures, the package, and the README's commands.
- [A guided build](a-guided-build.md): a profile for releases alone, so that CI compiles no more.
- [A new user's first hour](new-user.md): every stumble of three newcomers, and tests that failed on two cores.
- [The console, and what operators see](console.md): a survey on demand, liveness, and rotating credentials.

**Speed**

- [The baseline](baseline.md): what the first working cluster did.
- [Making it fast on separate machines](separate-machines.md): executing on append, a relay that lost, stalls, and the sweep's pace.
- [Four times the peak](four-times-the-peak.md): the full-size runs of the new state machine and governor, and what they do not show.
- [The tail, and the hosts](the-tail-and-the-hosts.md): no regression, three changes that gained nothing, and how much other tenants decide.
- [Earlier figures](earlier-figures.md): what the page on performance said before, with the fleet and the baseline.
- [Making it fast on one machine](one-machine.md): sharing 32 cores, a tail that was the drill's own, a way past gRPC, and the targets that we miss.
- [What a command costs outside the state machine](front-door.md): a gap between messages, ids that compress, and decoding without garbage.
- [The cost of a message, and bursts](the-cost-of-a-message.md): the least gap, HTTP/1.1 without net/http, and what ramped.
- [The fixed cost of a batch](the-cost-of-a-batch.md): turns without hand-offs, attestations for those who wait, and why a third was out of reach.
- [Polling the sockets](polling-the-clients.md): three pollers in place of a wake for each message, and why none stayed.
- [Beats, gaps and wake-ups](beats-and-gaps.md): a wait stage by stage, why quicker batches lose, a gap no longer than the queue, and what each way in costs.
- [The window in which an upgrade begins](the-first-window.md): four causes of the worst window, and a faster price change.
- [The sweep's pace](the-sweeps-pace.md): a usual pace, and why following the wait in proportion lost.
- [What callers leave](what-callers-leave.md): a sweep paced by the longest waits, a gap only while answers queue, early collections that lost, and a target still missed.
- [What a rewrite adds to the waits](what-a-rewrite-adds.md): with one voter it is not the sweep; a pace that ignores noise, and counts what calls convert.
- [Takeovers, fewer workers and rarer snapshots, measured together](release-1.5.0-against-1.4.0.md): against release 1.4.0, and the targets that are still missed.
- [Where the time goes, at full size](where-the-time-goes.md): a call's wait, a voter's time and the rewrite's phases on seven machines, beside their limits.
- [Why the ledger is not divided](one-log.md): many logs with calls across them were designed, prototyped and attacked, and not built.
- [A starved voter](a-starved-voter.md): why it moved the leader, and how it now counts as away.
- [The stalls in a sweep](the-sweeps-stalls.md): backing pages locked the memory map, and undo logs kept growing.
- [The lone slow window](the-lone-slow-window.md): the kernel wrote back an earlier build; voters that flushed together; snapshots that yield to a sweep.
- [Surges, and shares in an overload](surges-and-shares.md): what a burst costs, a lagging voter's clients, and stalls by chance.
- [One gateway's limit](one-gateways-limit.md): one goroutine and one lock, and what each way in costs.
- [Workers on shared cores](workers-on-shared-cores.md): yielding, smaller blocks, a profile-guided build, and what lost.
- [Trimming a call](a-trimmed-call.md): fewer passes and copies gave 5%, and why the profile is flat.
- [What bounds a call](what-bounds-a-call.md): its stages beside the hardware, 5% from stages and trims, and why a generated codec and storing by the drafter lost.
- [The least gap](the-least-gap.md): why one large voter's median had got worse, and why a longer gap between messages shortens it.
- [Waking the workers](waking-the-workers.md): a third of them never come, and why one system call for all, which saves a quarter of the lane, is not yet in the product.
- [The gains together, again](the-gains-again.md): with entries and steps, and a lone slow window.
- [The waits of `national.json`](the-national-waits.md): no regression at 20 million accounts, and no figures at 100 million.
- [Three questions for many machines](three-questions-for-many-machines.md): the headline, the national rate and the fleet.
- [The gains together](the-gains-together.md): a rewrite, saturation and 100 million accounts, against release 1.2.0.
- [The lead's return](the-leads-return.md): when the lead goes back to a site, and a shorter hand-over.
- [Catching up](catching-up.md): the newest snapshot, and a copy that races the replay.
- [What a voter believes after an absence](after-an-absence.md): its own stall is no minority, and it makes up a partition before it serves.
- [Making it fast on machines of one core](one-core.md): packets, slow hosts, a shared connection, and seven attempts that gained nothing.
- [One core again, and a drill for 1,000 machines](one-core-again.md): no regression since 1.4.0, a checker that dialled at every poll, and the question that is left.
- [Against PostgreSQL and etcd](against-others.md): lower waits, and where batched PostgreSQL is faster.

**Checking it**

- [Bugs](bugs/README.md): each one, and what found it.
- [Changed tests](changed-tests.md): each change to a fault test, and its review.
- [The audit's runs](audit.md): every one, and a review of its own corrections.
- [Review: descriptions across a change of history](reviews/describe.md): a pointer that came back.
- [Review: commands beside a silent replica, and a disk's need](reviews/finishing.md): three small faults, and how late the alarm can come.
- [Review: the last changes before release 1.3.0](reviews/releasing.md): what a skipped snapshot costs, a replaced check, and what the shorter pages lost.
- [Attacking our own cluster](attacks.md): what held, what an observer's key could do, one budget for clients' memory, a seat for everyone, replies that wait, the fuzzing, and a second round that found a crash.
- [What each key can do, at each path](keys-and-paths.md): every kind of key at both ports, at replicas that serve, have halted, are cut off or are empty.
- [Less to carry](less-to-carry.md): one rig for the drill and the audit, a plain protocol in place of the tunnel around gRPC, and the size of the code.
- [Reading it afresh](reading-it-afresh.md): what a newcomer reshaped, and what stayed.
- [Words for strangers](words.md): why the documents were rewritten, and which names changed or stayed.
- [A faster CI](a-faster-ci.md): where the hour went, a cache for tests alone, and lanes on their own cores.
- [Retired tests](retired-tests.md): how a test that vanishes is noticed, and what became of each.
- [Review: the quicker CI, and the tests that changed after 1.4.0](reviews/changed-for-1.5.0.md): four checks restored, and what was accepted.
- [Review: changes to tests that nobody had checked](reviews/changed-after-1.5.0.md): none is still weaker, and two tests pass only for their seeds.
- [Suspicions for 1.5.0](reviews/suspicions-for-1.5.0.md): leads that no test shows yet.
- [The simulator](simulator.md): seeds, stories and planted bugs.
- [An hour's soak, new seeds and fuzzing](soak-seeds-and-fuzzing.md): what stayed level, one wrong check, and three small finds.
- [Waits that nobody had explained](waits-that-nobody-had-explained.md): which were overload, and which is still unknown.
- [One history, replayed every way](replay-and-its-figures.md): and what a command costs.
- [An independent model](independent-model.md): Lanterna again, from its specification alone.
- [What the drill's checks trust](drill-checks.md): indexes, unknown fates and other machines' clocks.
- [The drill's history](drill-history.md): on disk, and checked afterwards.
- [The drill's load](drill-load.md): what its clients and proxies cost, and single-threaded processes that lost.
- [Three sites on one machine](drill-network.md): delaying proxies, and their error.
- [The floor](the-floor.md): probes that do no work, noise and starvation, and a snapshot in every rewrite.
- [Waits by stage](waits-by-stage.md): sampling calls and not batches, and what no stage sees.

**Mending it**

- [No call waits for the compiler](nothing-waits-for-the-compiler.md): one list of the modules that may run, and votes that outlived their process.
- [Every panic and fixed limit in the log's way](panics-and-limits.md)
- [Checking the promises from outside](promise-check.md)
- [Checking the promises across the roll, midnights and full disks](promises-across-the-roll.md): every way in, with seven voters and nine.
- [An independent check of release 1.5.0](promises-of-release-1.5.0.md): takeovers, late copies, the roll and its way back, and a planted bug that was missed at first.
- [The last check of release 1.4.0](promises-of-release-1.4.0.md): seven voters, true power cuts, and what was not checked.
- [What the fixes cost](what-the-fixes-cost.md)
- [What the fixes of release 1.4.0 cost](the-cost-of-level-5.md): no capacity that three pairs of runs can show.
- [What the fixes of level 7 cost](the-cost-of-level-7.md): nothing that three pairs of runs can show.
- [What the fixes of level 6 cost](the-cost-of-level-6.md): nothing that three pairs of runs can show.
- [Pools of cover](pools-of-cover.md): what must hold of Diameter grants, a search for histories that break it, and a mechanism that was later replaced by one quota for each name.
