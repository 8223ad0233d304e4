# `status --may-restart` counted a voter whose disk hung

**Who found it.** An independent test that checked histories under faults, by a model.

**How it showed.** It approved the restart of one follower of three while the other could save nothing. No call was answered meanwhile.

**Cause.** The margin counted every voter that was `serving`.

**Fix.** The margin leaves out [hung disks](../who-counts.md), and `status` names them. `--may-restart` first orders a ping, and waits until all who count have saved it.

**Test.** The story `hung-disk-is-not-spare`.

**Cost.** `--may-restart` takes a ping and a second survey, and fails if the ping does.
