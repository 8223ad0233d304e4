# A founder that had stayed up changed the history's name after its override had come to nothing

**How it showed.** One voter rebooted and was vouched for. Another, which had stayed up, drew the era, and was cut off before anyone heard of it. The missing voters returned, and served under the old name.
When the founder returned, the cluster stopped for almost five seconds, and began a new history. Nothing was lost.

**Who found it.** An independent tester of overrides and histories, with real processes.

**Cause.** [The earlier fix](vain-override-changes-the-name.md) knew such a founder by its standing, and `vouch` leaves a proven voter proven.

**Fix.** A boot remembers that it drew an era only for a vouch. Until that era has a batch, it calls itself vouched in its messages to voters of a lower era, and starts over as a vouched founder does.
Those voters count none of its messages, so no quorum changes, and neither does a format.

**Test.** `proven-founder-is-cut-off.txt` failed without the fix, and the finder's script passes with it. The planted bugs are `proven-founders-era-spreads`, `proven-founder-keeps-its-era` and `resolve-is-given-up`.

**Cost.** That founder counts as an old disk until it is proven again.

**What failed.** We did not let every founder without a batch give way, which would also cover one that restarts. `resolve-is-given-up` does just that, and the results that an operator chose are then served under the old name.
So a founder that has restarted still renames the history, since only memory says why an era was drawn. We keep that: an operator ordered the override, and nothing is lost (`restarted-founder-only-renames.txt`).

**Attack.** Another independent tester found two bugs on real processes, neither of which loses anything. The founder's first request for votes still renamed the history if it came late ([since mended](proven-founders-first-request-still-renames.md)).
And an era that was given up, but that an absent voter held, stopped the cluster after a power cut ([since mended](given-up-era-stops-the-cluster-after-a-power-cut.md)).
