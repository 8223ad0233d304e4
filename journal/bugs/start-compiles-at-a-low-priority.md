# On one busy core, a replica took several times as long to start as it had to

**Found by** the audit, whose new observers once took 65 s to load a snapshot. The cause was only guessed then.

**How it showed.** A voter shared one core with three busy loops. After a restart it answered in 13.5 s, and from an empty disk in 13.2 s. Almost all of that was compiling the rules, which takes under a second on idle cores.

**Cause.** On one core the compiler has a low priority, so that calls go first. But that also yields to every other program, and a replica that is starting has no calls.

**Fix.** It lowers the priority only while the replica serves. The same starts now take 2.1 and 2.4 s.

**Test.** `TestOnOneCoreACompilationYieldsOnlyWhileTheReplicaServes`.

**What is left.** A compilation that began while the replica served keeps its low priority, since only root may raise one.
