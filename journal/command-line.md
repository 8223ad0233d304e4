# The command line

These choices were made by reasoning and then tested with real processes. None rests on a benchmark.

**How does `dev` keep its children from outliving it?** Forwarding signals does nothing for SIGKILL, and Linux's parent-death signal does not
exist on macOS. So each child reads a pipe that only `dev` holds, and exits when it closes. The children also inherit the lock on the folder,
so a `dev` started right after a killed one waits until the last of them has let go of its disk and ports.

**Should `dev` hand its children their sockets?** It would close the gap between checking a port and using it. But a killed replica's port
would then still accept connections, and a client would see silence where a real crash gives a refusal. Each child listens for itself.

**When is `dev` ready?** At first it waited 10 s for every replica, and then settled for any. The README's test failed once on two busy cores.
With 24 spinning processes beside it we saw "ready: 1 of 3", and a 503 from a replica that was still loading. Now it waits for every
replica that has not halted, however long that takes, and says what it is waiting for.

**Why is there no `serve --insecure`?** A flag that exists gets used in production. `dev` runs a hidden command, which refuses any cluster
that has credentials or an address off loopback.

**How does a failed `init` leave nothing behind?** It works in a draft inside the target, and moves the pieces up with `cluster.json` last.
Renaming a draft from beside the target would be one step, but fails when the target is a mount point, or its parent is read-only.

**Why does `vouch` take no replica's name?** Vouching for one disk at a time invites stopping halfway, or vouching for a replica of a cluster
that serves. The command looks at every replica, refuses unless it would help, and looks again after the operator has answered:
the word was given for those processes, and one that has restarted meanwhile may have another disk.

**Why does a declined `call` exit with 0?** It is an answer, as a 200 is. A `failed` one exits with 1, since the rules are at fault.

**Testing `resolve`.** We first meant to use the fault build's single miscomputed write. That cannot stop a cluster for long, since a replica in
a dispute replays from its snapshot, and then gets it right. The test needs a lasting fault, so one replica runs a slightly different module.

**Testing a backup in the middle of a migration** must not race the sweep. The test's conversion fails on one record, so the migration
cannot have ended whenever the backup is taken.
