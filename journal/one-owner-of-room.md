# One owner for "may the state or the log grow?"

**The problem.** Disk was a replicated ceiling, and memory was advice to the front door. Each source of commands had to remember both, and a review of the design, by a model, found those that did not.
The sweep asked about neither. Modules and jobs counted nowhere. And since the front door cannot tell what a call does, it refused resends, deletes and charges along with new records.

**The decision.** `replica/room.go` takes a limit from the disks and one from the memory. The leader puts the lower of each part into the ceiling, and the state machine applies that to calls, steps and sweeps, as it did for disks.
What the machine cannot refuse goes by one value, `govern.Room`: any command on full disks, and a new module or job that has no room.

| Option | Verdict |
|---|---|
| Have the sweep and resends ask the front door's guard | Deletes and charges would still be refused |
| A level-5 ceiling that names its cause | Not needed. The ceiling of level 4 holds any numbers, and a refusal's text is not hashed. The server turns it into `memory_full`, so callers see the code that they did |
| Delete the front door's guard | A leader of 1.3.0 sets no ceiling for memory, and a new one takes up to half a second. So it stays, but only until the ceiling in force fits the machine |
| Count modules and jobs in the quota of records | A full quota must not stop the upgrade that makes room, and no module can be deleted. They count against the real disk and memory instead, and may take the last of it |
| Derive "awaits room" and store only the operator's pause | Level 4 stores it, so both ways would have to stay |

New records and long-lived receipts stop at 90% of the memory, where all writes used to. Longer records and short-lived receipts share the room up to 95%.

**What failed.** At first the server blamed memory only while it was short. The ceiling outlasts that by a moment, so a Go client that was waiting for room got `state_full` just as the room came. The blame now lingers.
A voter that the state had outgrown used to refuse only its own clients. As leader it would have held down the whole cluster, so it now leaves itself out, as the others do.

**What stays.** A small voter that is out of reach stops counting at once, whereas a short disk counts for five minutes. Stopping that voter is the documented way to let the others go on.

Those five minutes are at odds with `TestStormsOnShortDisks`, which wants every call answered within one. Its usual 30 seeds pass. About one seed in eighty, such as 78 and 148, gets stuck, and did so before this change too.
In those two, voters are killed for good just after a ceiling was seen. With a hold of 30 s, 600 seeds passed, but that would not cover a reboot. We changed neither.
