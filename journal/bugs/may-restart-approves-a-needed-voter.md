# `status --may-restart` approved a voter that every answer needed

**How it showed.** With a site lost and one link cut, two of the four remaining voters showed as `joining`, yet their attestations were needed. Restarting one was approved, and stopped the cluster.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The margin took any voter that does not serve its own clients for dispensable.

**Fix.** A voter is dispensable only if it is out of reach, or a majority serves without it.

**Test.** `may-restart-a-needed-voter.txt`, which fails without the fix.

**Cost.** It may now warn about a halted voter that could be restarted, while fewer than a majority of the others serve their own clients.

**Attack.** An independent reviewer read the margin, and how the command combines the voters' verdicts, and ran the story. Nothing was found.
