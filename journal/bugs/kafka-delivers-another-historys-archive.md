# `kafka --archive` delivered the writes of another cluster's archive

**How it showed.** An independent tester of the connectors began a new topic for a restored cluster, with the old cluster's archive and no `--history`. The topic got the writes that the restore had undone. `feed --archive --after N` likewise passed an override in silence.

**Cause.** A replica gives the present history to a reader that names none, but its refusal `gone` did not pass that on. An empty history matched any archive.

**Fix.** The exporter first asks for the present history, and reads the archive in that. A history's name covers its cluster too. An archive serves a history if it holds that just after the index, or ends in it, since it leads only into a history that has kept all before.
`feed --archive` refuses an index above 0 without a history, if an override came before it. The advice in `gone` names the history.

**Test.** `kafka-and-a-foreign-archive.txtar` and `feed-across-an-override.txtar`, which fail without the fix.

**Cost.** One more request when an exporter has no cursor. In the log a `bootstrap` looks like an override, so `feed --archive --after N` always needs `--history` for a cluster that began that way. The error gives the name.

**Attack.** Another independent tester ran a real exporter through kills, nine vouches and four fills from the archive, and the topic equalled the archive and the answers.
