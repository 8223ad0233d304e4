# Memory rose by more than a packed module for each upgrade

**Who found it.** [The audit's 300 upgrades](../retained-modules.md) rose by 1.45 MiB each, where a packed module had 0.63.

**What we tried.** One voter took 400 distinct builds of Lanterna's v1, of 1.6 MiB each, with no load and no rehearsal. We profiled its heap after each hundred.

| For each upgrade | MiB |
|---|--:|
| The snapshot, and so the packed module | 0.45 |
| All memory outside the Go heap, from the 100th to the 400th | 0.5 |
| The version's parsed description, on the heap | 0.09 |

The collector lets the heap reach four times what is live, so the description can cost 0.36 MiB until `GOMEMLIMIT` binds. Open files stayed at 27. The resident size fell, from 1.5 to 1.3 GiB, since the compiler's garbage outweighs all this.

The profile also showed 7 to 23 MB in `sync.Cond.Wait`. We take that for a sampling error: the runtime always samples a new processor's first allocation, and `lendThreads` makes one for each compilation.

**Verdict.** We found no leak. A version keeps its description so that resends and the feed can be decoded. That probably explains the audit's figure too, but we did not profile its rules.
