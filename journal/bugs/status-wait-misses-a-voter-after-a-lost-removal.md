# After an override had lost the first removal, commands kept the lost list of voters

**How it showed.** An independent tester removed a voter, and then vouched for old disks from before that. `status --wait` said that 2 of 2 replicas served while the third voter was down, and `rejoin` found no majority while one served.

**Cause.** A list with no changes was taken to say nothing new, so the operator's file, which had the lost removal, won.

**Fix.** Such a list counts once an override has raised its era.

**Test.** `lost-first-removal.txtar`, which fails without the fix. The tester's script passes too.

**Cost.** None.

**Attack.** On real processes, an independent tester had an override lose a first removal at level 2, and a first addition and a first move at level 3. `rejoin` worked, and `status --wait` and `--may-restart` refused while any one of the three voters was down. `revoke` waited for the voter whose removal was lost. Nothing was found.
