# Keeping old rows by default

**The problem.** `upgrade --yes` erased a field from every record, after its own rehearsal had seen that ([the bug](bugs/yes-accepts-a-final-rewrite-that-empties-a-field.md)).

| Option | Why not, or why |
|---|---|
| Only block at an emptied field | It misses a field that is garbled, such as a name cut short. A rehearsal cannot tell that from a change of unit, which Lanterna's v3 makes in three fields |
| Always have every changed field named | Every sound change of unit would stop a script |
| Always keep the old rows | Adding a field would double the state, a key of over 32 KiB would be stuck, and a cluster at half of its quota could not upgrade |
| **Keep them if there is ample room. Otherwise block at what is changed, emptied or removed** | Chosen. Scripts go on working, and the default cannot fill anything |

*Ample* means that with the old rows, the records would take at most half of their quota, of the disks' ceiling and of what fits each rehearsing voter's memory, and no sampled key has over 64 KiB of old rows already.
Each replica works that out from the one rehearsal, by counting every stored byte as kept. A second rehearsal would be exact, but takes 15 s at 5 million accounts.

At first they were kept only if the rehearsal saw a value replaced, or was partial. But [records change after every rehearsal](bugs/scheduled-rewrite-removes-a-field-unnamed.md).

**What failed.** At first a garbled field did not block where there was no room, so that loss stayed. And kept rows counted towards a key's 64 KiB, which a rehearsal tried to allow for by looking at the largest key.
That guess fails for any key that grows later: [writes failed, and scheduled rewrites left records stuck](bugs/old-rows-take-a-keys-room.md).

| Where kept rows count | Why not, or why |
|---|---|
| Nowhere | A cell of the table holds 256 KiB |
| In 64 KiB of their own | A second rewrite could again leave a key stuck that had grown |
| In a limit of their own, where the oldest give way | It destroys the only copy of a field, unasked |
| **In 128 KiB of their own** | Chosen. Kept rows never grow, so a rehearsal can tell for certain whether a key has room for the next |

Level 4 must count as 1.3.0 does, so there nothing is kept unasked.

**What stays.** `--skip-rehearsal` and the Go client's bare `Upgrade` cannot know what fits, so they keep rows only when asked.
