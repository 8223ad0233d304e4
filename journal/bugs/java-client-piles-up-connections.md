# The Java client piled up connections and threads in an outage

**How it showed.** A client that was given `addresses` made calls on 100 threads while the cluster had no majority. It went from 125 to 650 open files, and from 291 to 623 threads.

**Who found it.** An independent test of [the fix for a dead pool](java-client-keeps-a-dead-pool.md) (a model).

**Cause.** The client replaces its `HttpClient` after 2 s of such refusals, in case the address is a balancer's. Each old one kept its idle connections and its own threads, until a timeout or the garbage collector ended them.

**Fix.** A replaced `HttpClient` ends with its last request, and all share one pool of threads. Java 17 has no method for that, so the client interrupts the selector thread, which then closes the connections.
That relies on the thread's name. A Java that names it otherwise would leave the connections to the collector again.
Replacing less often was rejected: it would slow the pile's growth, but also the move to a replica that serves.

Through an outage of 150 s, sampled every 10 s, Java 17 had at most 25 files and Java 25 at most 97. Neither had more threads than before the outage.
The Python, TypeScript and Go clients close what they leave, and had at most 43, 19 and 8 files.

**Test.** `checkBalancer`, in `TestClientsRecover`.
