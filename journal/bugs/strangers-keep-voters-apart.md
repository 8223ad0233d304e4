# A stranger with no credentials kept voters at different sites from connecting

**How it showed.** Two voters 30 ms apart did not connect while one host opened bare connections to a peer port.

**Who found it.** An independent review of release 1.1.0.

**Cause.** When 256 connections were shaking hands, the oldest made way. A distant voter's was the oldest before its round trip had ended.

**Fix.** The oldest of the host that has most now makes way, and an IPv6 /64 counts as one host. An address at which a voter has answered a call may hold 16 before any count, so strangers with many addresses evict only each other. A voter whose calls come from another address than the one it listens at has only the first protection, and so has an observer.

**Test.** `TestStrangersOfOneHostCannotKeepVotersApart`, which fails without the fix unless the machine is too busy to flood, and `TestStrangersOfManyAddressesEvictNoPeer`.

**Cost.** While the lobby is full, each new connection costs a pass over the 256. Unmeasured.

**Attack.** An independent reviewer read the rule for making way, against one host, many hosts and IPv6. A voter whose calls leave from another address than it listens on has no share of its own, and competes as any one host. The tests were run again on busy cores, and no new case was run.
