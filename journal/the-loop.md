# One loop, four lanes, and our own election timer

## The problem

The simulator must run the production code, and most bugs that lose data lie in the wiring between consensus, execution and snapshots,
not in Raft. So the wiring itself had to be free of I/O, and still keep a disk, a core and a compiler busy at once.

## Options

1. **A goroutine for each stage, joined by channels.** The usual Go shape. A seed cannot replay it, so only `consensus` could be simulated.
2. **A pure core that returns lists of commands,** as Raft's `Ready` does. Each slow step needs a request type, a result type and a dispatcher,
   twice over, and one story such as "fetch, load, replay" is cut into pieces.
3. **A pure core that hands closures to lanes.** `World.Do(lane, work)` runs `work` aside, and what it returns on the loop.

We chose the third without building the others. The real world takes 100 lines and the simulated one 170, and each story reads from top to bottom.
The price is discipline: a closure must touch only its lane's data. The race detector checks that on real nodes.

## Elections

The library picks its candidate by a random timeout, drawn from a global source. We tick it only while it leads, and time elections ourselves:

- The voter that would give the farthest clients the shortest wait campaigns first, and the others follow 40 ms apart. A random winner at site B
  or C would cost those clients 10 ms more, and then a second change of leader.
- A closed connection ends the lease at once.
- Ticks that a starved process missed are not made up, so it does not blame its leader.
- A seed replays exactly, and seeds can run side by side in one process.

Nobody configures the best site. Each voter reports its round trips, and the leader hands over when another would be better by 3 ms and a tenth.

## Time

At first the leader stamped a batch with the median of the clocks that it heard. Our first rule took the lower of two middle clocks, on the reasoning that
an early time expires nothing. The simulator's seed 355 logged a time a year early that way, with one of three voters away, and whatever was
bought then would have expired when the time jumped back. So we took the middle clock nearer to the last known time, and with no time known yet the
replica waits. For the same reason genesis has no time: it would come from one machine.

That was still wrong. The audit set the three clocks of site A an hour fast, as one bad time server would, and then lost site B. Three of the five
that were left made the median, and within a second logged time was an hour ahead, for good. The simulator had never had more than one wrong clock.

Ahead is for ever and behind heals, so the choice is lopsided. We weighed these, and built only the last:

1. **Never pass a time that four clocks have reached.** In a bare majority that is the slowest clock. One that is a year behind would stop the time,
   no receipt would expire, and once they filled their quota no write would be taken.
2. **Follow the clock nearest to the last known time.** It follows a clock that slews away slowly, and one late report from the only right clock hands the time to a fast one.
3. **Reckon by elapsed time, between two bounds:** the time that four clocks have reached, and the time that four have not passed. Each four include a right clock,
   so the truth lies between. With all seven heard, both bounds are the median.

The third needed two additions. A time server slews the timer along with the clock, so any clock that is less than a second behind holds the reckoning back,
by at most an eighth, which lets a stopped clock drop out. And a restarted voter has only the last logged time, which may be hours old, so reports carry each voter's reckoning.
It is adopted only across a gap of over a second: reports are always a little late, and voters that kept copying each other would run slow.

The audit's two runs now pass, with 108,712 and 110,475 commands, and so do 4,000 seeds. One gap is left: a voter that is cut off while its timer runs fast
comes back ahead. The others' reckonings correct it, unless most of those that it hears were cut off with it, and some voter is still away.

Masking a wrong clock also hides it, so clocks could go wrong one by one until the fourth. A voter now raises an alarm when its own is 5 s out.

That alarm found a bug within minutes: the audit saw it on a right clock, just after a pause. Reports that had waited in the sockets were taken as new,
and pulled the voter's time back. By the same way, three clocks that had since been set right could join a fourth, and move logged time for good.
The audit did not hit that in 24 tries, but `late-reports.txt` does. A report now counts only if its echo is under a second old.
We first allowed 0.3 s and a round trip, and the story still failed: a late report also lengthens the measured round trip.

Three bugs in the clock had now got past the simulator's seeds, whose storms made only one clock wrong. They now keep up to a minority wrong, and change which.
With the first bug planted again, 18 of 1,500 seeds fail, where none did. The other two need such timing that 1,500 seeds missed each, so they rest on their stories.

Of 12,000 such seeds, one failed (503319), on a fourth bug. An echo is a reading of one boot's timer, and a report that was meant for an earlier boot looked new to the next.
We had noticed that possibility, and wrongly taken it for harmless. An echo now counts only between the boots that it was made for.

The alarm was wrong too, and failed [the audit](audit.md). It compared a clock with the cluster's time, which may lag when only four voters have come back from a restart.
It then blamed the three right clocks, and not the slow one. Blaming only what four clocks disprove at that moment would drop a true alarm whenever a site is away.
So each voter keeps the narrowest bounds on the time that it has heard, carries them on by its timer, and compares with those.
