# With a site of three lost, one reboot stops the cluster, although four sound voters are connected

**How it showed.** In the simulator, site A is lost, and the other four serve. One of those reboots, with its disk intact. All four then wait for site A, or for `rulebook vouch`. This bug is open.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** A voter that has rebooted has no witness, so it counts only once four others have proven it, or all the voters are present. Only three others are left.

**Fix.** There is none while a disk may be an old copy, which the cluster must withstand. Call the voter that rebooted v, and compare two runs.

1. Site A is lost. Then v reboots on its true disk.
2. Site A and v, which are four, answer a command while the other three hear nothing. Site A is lost. Then v reboots on a copy of its disk from just before that command.

The three hold the same in both runs, and so does v, whose memory is empty and whose disk is the same. So any rule that serves in the first run serves in the second, where it loses an answer to a single old disk.
Neither does it help that the four had served together since site A fell silent: it may only have been cut off from the three, and have answered with v just before the reboot.
Only something that outlasts a reboot and cannot be rolled back would tell the runs apart, and we assume no such hardware. Answering from five disks would too, but then the loss of site A alone would stop the cluster.
We added no setting that trusts a disk, since it would trade a stop for a silent loss. `vouch` is that trade, made once, by someone who can know, and it gives the history a new name.

**Test.** This is a limit, since a true disk and an old copy look alike. `reboot-among-four-waits.txt` shows that the four wait, say for whom, and serve after a `vouch`. `four-connected-after-a-relaunch.txt`, in which only the process restarts, passes. The planted bug `bare-majority` is the rule that would serve, and `forgotten-vote.txt` catches it.

**Cost.** The cluster waits until the missing voters return, or an operator vouches. `status` says beforehand which machines must not be rebooted. From format level 4 this holds only [until the site is excused](../healing-after-a-lost-site.md), and nine voters have one to spare meanwhile.

**Attack.** An independent reviewer checked the argument, by reading alone, and found it sound. The two runs differ only in what the lost site and the voter's former memory held. A lease would tell them apart only if the other three were party to every answer, which is again more than four disks.
