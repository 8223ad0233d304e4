# A roll by the runbook lost the feed for a reader that was behind

**How it showed.** It was admitted in the runbook. Once each of three replicas had been restarted, `feed --after 0` got `gone` from all of them.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** The feed lives in memory, and a start refills it only from the snapshot on. The log before that is no help, since a write's result needs the state before it.

**Fix.** A clean stop writes the writes up to the snapshot to the file `feed`, and the next start reads and removes it. Each block's checksum covers that of the snapshot's file,
so a damaged file, or one that another binary has left behind, is not used. A replica that has forked or halted saves nothing.
We did not write it with every snapshot, which would cover a crash too: that is up to 256 MiB more every few minutes, and the other replicas have what one crash loses.
So after a crash of all, or a roll from 1.1.0, readers are still told `gone`, and need the archive. That is why `feed.txtar`, which kills every replica, still reads from `feed.oldest` at its end.

**Test.** `feed-outlasts-a-roll.txtar` failed without the fix. `TestABequestIsWholeOrUnused` covers many blocks, damage and another snapshot.
`kafka.txtar` used a clean restart to make a replica forget its feed, and now kills it. Its checks are unchanged.

**Cost.** A stop writes, and a start reads, up to `--feed-mib`, which needs that much room on the disk meanwhile. The time is unmeasured. Older binaries ignore the file.

**Attack.** An independent tester stopped, killed and paused real replicas under load, and found no hole, repeat or difference in their feeds. But [a stop during the load of the state](stop-while-loading-loses-the-feed.md) lost the feed.
