# `revoke` did not wait for an observer that had just been cut off

**How it showed.** An independent tester cut off an observer, and revoked a caller two seconds later. The command ended at once, and the caller read the feed there for nine seconds.

**Cause.** It knew only the observers that its credentials list, and those that a replica feeds. A parent drops a silent child within half a second.

**Fix.** A voter's status counts the observers that it has heard of. If the command finds fewer, it waits out the lease.

**Test.** The end of `observer-and-revoked-names.txtar`, which fails without the fix.

**Cost.** Once an observer has been retired, `revoke` always takes 13 s to return. The revocation itself is no later.

**Attack.** Another independent tester revoked a name beside a real observer that was cut off, and the command waited. By reading, it takes the largest count and not the union, and for about a second after an observer joins no voter may know all.
