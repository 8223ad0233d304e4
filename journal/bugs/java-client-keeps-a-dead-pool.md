# The Java client opened no new connection after a balancer failed over

**How it showed.** A balancer forgot 48 idle connections without resetting them. The next call tried one after another for its whole minute.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** A silent try closed only its own connection, and `HttpClient` cannot be told to drop the others.

**Fix.** The client replaces its `HttpClient` when a try fails at a replica that has answered through it before, and not since that try began. One for each replica would have cost a thread each, in a fleet of a hundred.

**Test.** `checkDeadPool`, in `TestClientsRecover`.
