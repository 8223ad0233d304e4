# Keeping old rows by default

**The problem.** `upgrade --yes` erased a field from every record, after its own rehearsal had seen that ([the bug](bugs/yes-accepts-a-final-rewrite-that-empties-a-field.md)).

| Option | Why not, or why |
|---|---|
| Only block at an emptied field | It misses a field that is garbled, such as a name cut short. A rehearsal cannot tell that from a change of unit, which Lanterna's v3 makes in three fields |
| Have every changed field named | Every sound change of unit would stop a script, and the operator would name the garbled field along with the rest |
| Always keep the old rows | Adding a field would double the state, a key of over 32 KiB would be stuck, and a cluster at half of its quota could not upgrade |
| **Keep them if values may be replaced and there is ample room. Otherwise block at what is emptied or removed** | Chosen. Scripts go on working, and the default cannot fill anything |

*Ample* means that with the old rows, the records would take at most half of their quota, of the disks' ceiling and of what fits each rehearsing voter's memory, and no sampled key more than half of its limit.
Each replica works that out from the one rehearsal, by counting every stored byte as kept. A second rehearsal would be exact, but takes 15 s at 5 million accounts.

Values *may be replaced* if a field changes or goes in the sample, if the sample is partial, or if the upgrade is scheduled and so meets later records.

**What stays.** With no room, a garbled field is only shown in the plan. `--skip-rehearsal` and the Go client's bare `Upgrade` cannot know what fits, so they keep rows only when asked.
