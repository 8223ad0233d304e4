# On full disks, a caller that polled kept a new reader from the feed

**Found by** a review of the disks' guards, by a model, and then shown by a test.

**How it showed.** A reader that named no history got `disk_full` whenever any caller had pinged that replica within the last second.

**Cause.** On full disks a replica orders one ping a second for all callers, and the first to ask got it. A new reader needs a ping to learn the history.

**Fix.** Readers who miss it share another, which is ordered a second later, after all of them have asked.

**Test.** `TestACallerThatPollsKeepsNoReaderFromTheFeedOfFullDisks`.

**Cost.** Up to two pings a second at each replica, in place of one.
