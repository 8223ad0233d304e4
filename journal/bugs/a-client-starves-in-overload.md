# In an overload, busier clients could keep another from getting any answer

**How it showed.** In two runs of `overload.json` [the least served client got nothing](../overload-again.md), and in one of the audit's `crush` [it got 117 answers to the others' 7,000](../audit.md). Neither was traced.
We looked for the places where a client can lose every time, and found two. We have not shown that they caused those runs.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** A replica whose intake is full refused whatever arrived, whoever sent it. The governor's limits count commands, so five streams of large ones keep it full. That refused pings and operators' commands too.
And connections that share a name and a host share a limit. One that held all of it counted as alone, since the others were refused before they had a call open.

**Fix.** Each connection may have one command of up to 4 KiB waiting although the intake is full. Such commands have 16 MiB of their own. A connection's only single call is taken beyond its caller's limit, so the busy one then has to share.
That promises progress, and not an equal rate. Larger commands still compete for a full intake. So do the connections of one name and host, once they outnumber its limit.
Advice to move that passes from voter to voter is unchanged. It delays a client, and refuses it nothing.

**Test.** `TestEveryConnectionIsServedByAReplicaThatOthersKeepFull` put 19 MiB of commands before each one of a client, on a real replica. Before the fix it was refused every time, by HTTP/1, HTTP/2, a stream and as an operator. It is now [three tests](../changed-tests.md#a-replica-that-others-keep-full).
`TestAConnectionIsNotKeptOutByAnotherOfItsCaller` failed before it too.

**Cost.** An intake may hold twice as much, and a caller with many connections up to twice its limit. Each command costs one more atomic operation, which was not measured. An overloaded replica now answers a searching client's ping.

**Attack.** An independent tester made 20,000 ordered calls on real processes, beside eight files of 60 KB calls, once. About 17,000 refusals for overload left the balance exact, and nothing was found.

**Since.** [One tree of shares](../one-way-in.md) has replaced both limits and the bypass. It keeps the small command for each connection.
