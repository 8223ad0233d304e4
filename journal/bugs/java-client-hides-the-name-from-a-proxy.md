# The Java client could not use a proxy that routes by name

**How it showed.** Behind nginx with `server_name`, every write ended as `Unknown`. The client of release 1.5.0 was served.

**Who found it.** An independent test of [the fix for a name's other addresses](clients-never-reach-a-second-address.md) (a model).

**Cause.** The client put the address that it had chosen in the URI, so `Host` was that address, and TLS sent no server name. HttpClient lets a program set neither.

**Fix.** The URI keeps the name whenever HttpClient takes it and would reach the chosen address by it. A name's later addresses are still reached by number, so such a proxy serves only at the first, as in 1.5.0.

**Test.** `checkHost` in `TestCalls`.
