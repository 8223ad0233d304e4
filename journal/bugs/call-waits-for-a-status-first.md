# `rulebook call --key` ran twice if its replica stalled before the call began

**How it showed.** The command was repeated before `kept_until`, with `--timeout 3m`, through a proxy that held its connection for 75 s after the handshake. The top-up was credited twice.

**Who found it.** An independent tester, by reading.

**Cause.** The command first asked for a status, so as to fail at once if no replica is there. The call's minute of grace counts from its start, which came only after that answer.

**Fix.** The call starts at once, and the status is asked for beside it. Its failure ends the call only if no replica has served yet, and the last to fail was not merely slow.

**What failed.** A first fix also ended the call if its connection stalled, when it should have kept trying.

**Test.** `TestACallDoesNotWaitForAStatus`, which fails without the fix. With the fix, the case above credited the top-up once.

**Cost.** A call that finds no replica serving within a minute does not run, whatever `--timeout` says. That was so already once a status had come.

**Attack.** An independent tester found no bug. Over a thousand calls, half of them keyed, went to three real replicas through twelve kills of one, two or all. Each that was answered had run, and none that failed without `unknown` had.
The command also behaved with no replica, a minority, a frozen replica that thawed, a revoked name, and a name that may not read the status. The stall of 75 s was not repeated.
