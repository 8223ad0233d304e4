# A reader of the feed did not hear of changes of voters, and lost the cluster

**How it showed.** `rulebook feed` read from the last of three voters to be moved. It then exited, with three dead addresses.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The list of voters came only on a stream of commands, which a reader opened only after its source had failed.

**Fix.** The parts of the feed carry the list, and a replica that stops serving sends any news before it ends the stream. Opening a stream of commands at the start was rejected: it orders a ping, and nothing opens it again once its own replica has been moved.

**Test.** `feed-follows-voters.txtar`, which fails without the fix, and `feed-follows-a-lone-voter.txtar`.

**Cost.** `FeedPart` gains a field. A source that runs 1.1.0 sends none.

**Attack.** An independent reviewer found that the fix let [a replica that no longer serves tell new clients its old list](client-takes-a-list-left-behind.md), and ran the scripts again after mending that.
