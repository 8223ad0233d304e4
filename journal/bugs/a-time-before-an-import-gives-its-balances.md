# A time before an import gave the imported balances

**Who found it.** An independent test (a model).

**How it showed.** A ledger moved in on 10 January. An export of 31 December from its archive succeeded, with January's balances.

**Cause.** The first state has the logged time 0, so it lies before every time. That is right only if it is empty.

**Fix.** `--until-time` is refused if it ends at index 0 and that state has entries. The message names `--until-index 0`.

**Test.** `import.txtar`.
