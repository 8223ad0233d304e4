# A write in a dev folder went to production

**Found by** a trial of the manual, by a model.

**Cause.** The runbook has an operator export `RULEBOOK_CREDENTIALS`, and `dev` says to run commands in its folder. Both are ambient, and the variable silently won.

**Fix.** When no flag names a cluster, and the folder and a variable disagree, the command is refused. Letting the folder win would only turn the mistake round: a refund meant for production would go to the trial.
`RULEBOOK_ADDR` without credentials can lead only to another dev cluster, and 1.4.0 advised setting it, so that is refused only while the folder's own cluster runs. The check costs one read of a small file for each command.

**Test.** `dev-beside-production.txtar`.

**Since.** In such a folder, `export --from` took the refusal for credentials that could not be read. It said that nothing was done, and went on with no signature checked. It now checks them, as `verify` does.
