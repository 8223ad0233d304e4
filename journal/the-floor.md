# The floor

**The problem.** On shared virtual machines the worst window of a full-size rewrite was 88 to 135 ms, and the controls missed 50 ms too. A control says what an upgrade adds, but not what Rulebook adds to the machines.
A prototype answered that, by passing a command's messages through the same machines and doing nothing else. In one run it waited 39 to 47 ms during the rewrite, against our 79 to 93, and over 50 ms in half of all windows.
In another, where hosts had taken most of two machines' cores, it waited 83 to 5,221 ms. So a figure without its floor cannot be read. The prototype had seven voters and two leaders built in, and a script lined its output up with the drill's by wall clocks.

**The decision.** The drill measures the floor in every run of its own, and on other machines when it is given `--floor`. [The manual](../docs/drill.md#the-floor) describes it. No option below was timed against another: the machine was too busy for that.

## Where the probes run

| Option | Verdict |
|---|---|
| Inside the replicas | It needs no command, but our own collections and full queues would raise the floor, and so excuse themselves |
| Callers inside the load processes | Likewise for the Go client, whose garbage and goroutines are ours. This was the first plan, since those processes already have a stream to the checker |
| Stations that listen on a fixed port | The checker must know every load machine's address, and two stations cannot share a host, as they do in a test |
| **Stations that call the checker, as load processes do** | One command on each machine, no list of hosts, and they end with the run. On one machine the checker hands out the addresses of delaying links, and all else is the same code |

The prototype also tried a second relay and a second leader for each probe. That measures a design that we do not have, so it was left out. Each site sends 100 probes a second, to its voters in turn, which is a quarter of the prototype's traffic.
A window has 1,500 probes, so its p99 is the sixteenth worst. The ten stations took 0.18 cores together in a small run on a busy machine, and the result gives that as `floor_cores`.

## When the leader moves

A fixed leader fails in both directions. If its host is starved and Rulebook rightly moves away, the floor rises and flatters us. If its site is lost, the floor is infinite.
So the probes follow the leader that the drill sees. The price is that a needless move to a worse site raises the floor too, by 10 ms from A to B. Each window therefore names its leaders, and the absolute waits and `elections` stand beside the floor.

## Under faults

An injected fault is the thing that Rulebook must hide, and the floor's job is to say whether the machine was fit to measure on. If `noise` stopped the stations too, every noisy run would have a floor over 50 ms and "prove nothing".
So the drill's own faults spare the stations and their links. On other machines a cut or a lost machine cannot spare them. Windows that overlap a declared fault keep their floor, but are left out of the verdict.

## Noise and starvation

The prototype of `noise` drew each gap from an exponential law. A minute then holds about 40 spells, and its share is 3% only on average, give or take a sixth. Under `starve`, such gaps are often so short that two spells merge into one beyond 400 ms.
Now each spell has a stretch of time of which it is exactly the share, and a random place in it. Every minute is right to within one spell.

Two older habits of the drill would have spoilt these workloads:

- It excused a struck replica until it had caught up, and saw a migration end only while most voters were unstruck. With noise on all of them, no rewrite would have ended before the noise did. A noisy voter now counts as healthy, and a majority in the new layout is enough when all the others are excused.
- Any fault selected the fault build, whose disk is another, so a starved run and its control ran different programs. Faults that only freeze a process or cut a link now use the ordinary build.

## A snapshot in the headline's windows

At full size a replica lets its turn pass during a rewrite, and a longer period would leave the windows with none. The drill could always ask for one, but that would add to those of the defaults.
It asks only if none has been written 15 s before the last window ends. No status says that one is under way, so a slow one may still get company, which errs against us. A backup is the only request there is, and the drill hangs up at its first byte.

## An older release as the reference

`--source` built the other release's rules too, and checked them against our model. That held only while the rules never changed, and they now do. It builds our rules on that release's SDK, with its `rulebook`.
A gain in the SDK or the compiler therefore still shows against the reference, and a gain in Lanterna's own code does not.

## A race that the floor uncovered

The drill refused any cluster that held a record, but a Diameter gateway stores its terms in one as it starts. `--via gy` seems to have passed only by looking first, and waiting for the stations made it lose. It now allows that one record.
