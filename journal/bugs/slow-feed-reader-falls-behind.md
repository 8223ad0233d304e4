# On a slow link, a reader of the feed dialled again and again, and fell behind

**How it showed.** With parts of mixed size on a slow link, the Go client's reader gave up its connection at each large part that followed a small one. In a test, parts that need 20 s took 46 s, and 40 streams.

**Who found it.** An independent tester, on real processes.

**Cause.** [An earlier fix](feed-reader-stays-patient.md), commit dd9dcdd1, made patience follow the time that the last part took. So a small part left too little for a large one.

**Fix.** Patience follows the slowest part that the connection has brought.

**Cost.** After one slow part, a connection that falls silent is left after up to twice that part's time, for as long as it lasts. That is never more than the patience that it began with.

**Test.** `TestASmallPartLeavesAReaderPatientEnoughForALargeOne`, which failed without the fix.

**Attack.** Another independent tester read a backlog of large and small parts from three real voters, at 200 kB a second. Before the fix, the reader dialled 83 times and had not finished after a minute. With it, it dialled 4 times and took 15 s. Reading the change showed no fault.
