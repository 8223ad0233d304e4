# The console, and what operators see

**How does one replica show the whole cluster?** We first meant to put a second's summary into the reports that voters send each other.
Then we saw that a voter knows only the observers that it feeds, that a replica whose log has failed sends no reports at all, and that every
report would be larger whether anyone looked or not. So the replica that serves the page asks the others at their client ports, going down the tree.
The protocol is untouched, and a halted replica gives its reason in its own words. The price: replicas must reach each other's client ports,
and the calls that a dead replica had answered vanish from the chart, unless the page was already open.
With 7 voters and 93 observers, all idle on one busy machine, a survey took 27 to 183 ms, and about 20 ms of the asking replica's processor.

**Where are waits measured?** Timing each parcel on the loop would have been cheapest, but it misses the queue before the loop, which is where a stall shows.
So the server reads the clock once for each message in and out, and counts a message's answers under one lock: 18 ns a call, and 24 with four cores contending
(`BenchmarkCount`, on a busy machine). Percentiles cannot be averaged, so replicas hand over buckets, ten to each power of ten. A percentile is
therefore right only to its bucket, at most a third of its value. The wait leaves out the client's network and its retries; the drill measures those.

**How does a browser get in?** It would need a certificate imported, and the cluster's authority trusted for every site. A port without credentials
would show the rehearsal's examples, which are real calls, to anyone. `rulebook console` relays GETs from loopback instead. The one plain port, `--monitor`,
has only counts and health.

**What is liveness?** Only that the loop turns. A probe that restarted replicas for lacking a majority would restart them all together,
and the cluster would then wait for every voter. Readiness first came from the watcher that runs four times a second, and a test caught it saying "loading" after
calls had been answered. It now asks.

**Rotation by restart, or by reload?** A reload would have to find and close the connections that the old authority admitted. A restart does that by itself,
and restarting one replica at a time had to be safe anyway. It costs three rounds. Every step is the same operation, to issue everything afresh, so a step
that was interrupted is simply taken again.

**What did looking at it change?** The tests passed on the first page, and the pictures still showed these:

- We took a message's last sentence for the next step, which gave "Next: It will catch up by itself". Now the step starts at its verb.
- An upgrade was missing from the chart for its first two seconds, since the chart ends at the last whole second.
- Replicas without a majority read "joining, 0 behind". They now read "waiting".
- The time axis had ticks 75 s apart.

**And reading the logs?** We paused, stopped and killed real leaders. The voter that was handed the lead said that the others had lost touch
with the old one, because its term had already moved on when it looked at the message. The old leader said only "not fit to lead". Both now give the cause.

**Not tried.** The unit is checked by `systemd-analyze verify`, but has not run under systemd. The runbook's scripts run on one machine.
In them the second binary is the fault build; we ran the same script once from an earlier commit's, which spoke the same protocol.
The page has been seen only in Chromium, and uses CSS and JavaScript from 2024.
