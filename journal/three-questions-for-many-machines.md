# Three questions for many machines

[On one machine of 32 cores](the-gains-again.md), seven replicas and their load share the cores, one disk and one kernel. That leaves three questions open.

1. **Does the headline hold?** Seven replicas of 30 million accounts do not fit one machine. `rewrite-30m.json` and its control need seven machines of 8 cores, one for the load at each site, and one for the checker.
2. **Does the national rate hold over real links?** One machine saturates at about 240,000 commands a second, with three cores for each replica. The same eleven machines can offer `national.json --accounts 30000000`, and then lose a site, a disk and the power.
3. **Does the fleet meet its 100 ms?** Three voters pinned to one core each had a worst window of 69 ms. A hundred replicas need 100 cores and 300 GiB, so `fleet.json` needs a machine for each, and more for its 900 clients.

## Faults
