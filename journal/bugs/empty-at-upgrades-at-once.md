# `upgrade --at ''` upgraded at once

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A script ran `upgrade RULES --at "$WHEN" --yes` with the variable not set. Next month's prices went live, and it exited with 0. `call --batch ''` ran one call with no key, `--answers ''` kept no answers, and `feed --method ''` gave every write.

**Cause.** The empty string stood for a flag that was left out. [That had been mended](empty-key-is-no-key.md) for `--key` alone.

**Fix.** The command line refuses any flag with an empty value, in one place. Six are exempt, since an empty value says "none" there: the shipped unit passes `--monitor ${MONITOR}`, and a reader of the feed has no history at first.

**Test.** `empty-flags.txtar`, which fails without the fix.

**Cost.** A script that passed an empty value on purpose must leave the flag out.
