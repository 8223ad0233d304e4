# The frozen leader of an abandoned history halted the majority, if it thawed after their power cut

**Found by** an independent test of the core, by a model, from a lead in [an earlier note](abandoned-history-after-a-power-cut.md).

**How it showed.** After two rival overrides and a power cut, one heartbeat of the old leader halted both sound voters of three. They advised discarding the history that had last served.

**Cause.** Rule 5 of [history.go](../../internal/replica/consensus/history.go) shunned a rival's campaigns and terms, but not its lead.

**Fix.** It shuns that too. The rule still lapses once a voter hears that its own history has no majority, so a true minority parts as before.

**Test.** `rival-leader-returns-after-a-power-cut.txt`. Two rules now guard `rival-leader-returns.txt`, so the planted bug `yield-to-a-higher-era` is caught by `founder-is-cut-off.txt` instead.

**Cost.** A voter of a lost history that hears only the leader waits, and does not halt, until it hears more voters.
