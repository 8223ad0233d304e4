# Losing most volumes during `bootstrap` cost the cluster its credentials

**How it showed.** It was a documented limit. `bootstrap` refused, and told the operator to run `init` again and hand out new credentials.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** The refusal is right. The lost volumes may have been vouched for and have served, and one that is left may be an old copy. A record of the first commit would be written after the first answer, or on those same volumes.
But new credentials were never needed: a first start with a new nonce has a history of its own, which the earlier volumes refuse to join.

**Fix.** Until a run of `bootstrap` has seen the cluster serve, its refusal says how to begin again in the same folder: on new volumes, with the record of the old ones moved aside. The command itself decides as before.

**Test.** `bootstrap-begins-again.txtar` follows that advice, and checks that the history's name is new. Only its check of the message depends on the change.

**Cost.** None.

**Attack.** An independent tester began `bootstrap` again on real processes, and brought back two of the old volumes. Those replicas halted, and no write was lost.
