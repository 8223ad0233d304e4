# A stop waited for every module that was queued for the compiler

**How it showed.** We followed up a suspicion. With eight of Lanterna's modules staged, a replica took 3.6 s to exit after SIGTERM, and 4.6 s just after a restart. It served nobody meanwhile, and larger modules take longer.

**Cause.** A stop waits for the lanes, and a lane finishes all the jobs that it has taken.

**Fix.** Each compilation has its own goroutine. Once the loop has stopped, nothing waits for one, and none begins. The lanes still finish their other jobs, such as saving the evidence of a fork.
It must be the loop's end, and not the start of the stop: a loop that saw that error would vote that its host is incapable, or halt.

**Cost.** None that we know of. The same two stops now take 0.8 and 0.4 s. Each queued module is still screened, which compiles nothing.

**Test.** `TestAStopWaitsForNoCompilation` failed without the fix.

**Attack.** An independent tester sent 36 SIGTERMs to three real replicas, half of them within a second of a start, beside calls and a run of upgrades, some scheduled. Each exited cleanly within 0.7 s. No replica halted, the balance was exact, and nothing was found.
