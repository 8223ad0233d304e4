# Behind a balancer, clients stayed on a replica that was cut off

**How it showed.** A gateway had HAProxy's address. Its replica lost its peers, and HAProxy marked it down. Every request was refused for as long as the cut lasted, while new clients were served. The Python client did the same.

**Who found it.** An independent test (a model).

**Cause.** A connection was given up only if it broke or fell silent, and this one went on refusing.

**Fix.** All four clients connect anew once an address has refused as out of service for two seconds. They do so only for an address that is not a listed replica's, so an outage brings no storm of handshakes from ordinary clients.
Go, Python and Java also put that IP address last among its name's. TypeScript leaves that choice to Node.js.

**Test.** `TestAClientBehindABalancerLeavesACutOffReplica`, and `checkBalancer` in `TestClientsRecover`.
