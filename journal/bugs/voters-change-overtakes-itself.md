# A change of voters could fail because its own first copy came first

**How it showed.** `rulebook voters remove` ran just after a voter was killed, on replicas with injected delays. It ended with "another change of the voters came first; try again (the command may have run)", though nobody else had asked for one. Nothing was lost, and running it again was safe.

**Who found it.** A developer who ran the new scripts with delays, to find tests that fail now and then.

**Cause.** The client repeats a request that gets no answer. The replica then pings, finds the change not yet made, and orders a list that follows the present one. If the first copy is ordered between those two, the second is refused. That cause was found by reading, and the test below gives the same refusal.

**Fix.** After that refusal the replica looks at the list again, and succeeds if the change has been made. After any other change it refuses, as before.

**Test.** `TestAChangeOfVotersThatItsOwnCopyOvertakesSucceeds`, which failed without the fix.

**Cost.** None. The log and its results are as before.

**Attack.** An independent tester read the fix, and raced additions and removals among five real voters for 100 s, with pauses and load. There was no false success and no refused repeat, and 3,485 answers showed no violation. Nothing confirmed that a copy was overtaken in that run.
