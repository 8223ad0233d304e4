# One voter of an abandoned history stopped the serving cluster's newer voters

**How it showed.** This is `list-of-an-abandoned-history` and `rival-history-list-stops-the-cluster`. After two overrides that did not know of each other, a voter of the abandoned one returned. Every replica took its list, and the voters that had been added since exited as removed.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Lists were ordered by era, but the higher era need not be the history that serves. A replica's own state could then never correct its book.

**Fix.** [The book's four rules](removed-voters-key-returns.md) keep the list from spreading. For a file that comes from the abandoned history, `rejoin` deletes `voters.json`, and a replica that has served for two seconds takes its state's list whatever the revisions. Clients and the operator's files take any list of another era from a cluster that serves.

**Test.** `rival-list.txtar`, `rival-history-list.txtar` and the two tests in `rivallist_test.go`. They fail on the commit before the fix. The scripts wait for the halt, and no longer sleep, and the first goes on to rejoin. Their `vouch` passes `--accept-loss`, which it now needs.
Both first reproductions now need that flag, and pass with only that change.

**Cost.** None known.

**Attack.** An independent reviewer found, by reading and then with two unit tests, that [clients could get the wrong list after an override](client-takes-a-list-left-behind.md). Both scripts were run again. A `cluster.json` from an abandoned history on a voter that stays was only read.
