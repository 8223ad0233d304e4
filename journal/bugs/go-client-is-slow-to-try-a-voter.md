# The Go client took up to 45 s to try a voter when a fleet's observers were down

**How it showed.** With 93 observers stopped, calls waited 15 to 45 s, although every voter served.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** Voters come last in a client's order. A search courted seven replicas at a time, and kept to each for three seconds even if its port refused at once.

**Fix.** Where observers could fill a search, one of its connections is kept for the voters. An unreachable replica's turn ends at once. One that refuses keeps its turn, so that an election does not have every client dial the whole fleet.

**Test.** `TestASearchSoonTriesEveryVoterWhenTheObserversAreDown`, on a simulated clock.
