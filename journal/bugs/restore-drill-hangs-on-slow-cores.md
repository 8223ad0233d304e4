# On slow cores, the drill's test of a restore hung

**How it showed.** `TestAClusterIsDestroyedAndRestored` destroys the cluster once v3 is active. If compiling v3 outlasted the load's ten seconds, it waited until Go's time limit ended the package.

**Who found it.** An independent review of release 1.1.0.

**Cause.** When a restore is expected, the drill cancelled any upgrade at the load's end, and then waited an hour for a restore that nobody had begun. It is a fault of the test, and not of the replicas.

**Fix.** The drill lets an upgrade go on until no replica serves, and fails with a clear error if the cluster is never destroyed.
That alone would let the kill miss the load on slow cores. So the test has the replicas compile v3 before the load begins, and the activation comes at once. Its load, its times and its checks are unchanged.

**Test.** `TestALateUpgradeDoesNotHangTheRestore` submits the upgrade as the load ends. We did not run the hang again; it was seen with the same delay at commit 1ae3293.

**Cost.** This test no longer compiles the module under load. The other drills do.

**Attack.** An independent reviewer ran both tests on three cores. v3 was active at 1.1 s, and at 10.1 s in the late one, and neither hung. One core was not tried.
