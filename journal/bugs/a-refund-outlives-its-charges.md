# A file of refunds paid for charges that a restore had undone

**How it showed.** A replay wrote refunds for two charges. The cluster was then restored to a point between them, and the file still paid both. An override, or an import of an earlier export, did the same.

**Cause.** The rules remember which refunds are paid, but not which charges a refund is for. Nothing tied a file to the log that it came from.

| Design | Verdict |
|---|---|
| The rules check the history | They cannot see its name, and every project would need the code |
| The command asks for the status first | A caller that may only pay refunds may not read the status, and an override could come between the question and the call |
| A header in the file | `split` and `grep` would part it from its lines |
| The cluster says how much of another history it has kept | A restore by 1.4.0 and an import record nothing of that |
| Each line names its history and last index, and the client sends it in no other history | Chosen. A replica already refuses a message that names another history than its own, so there is no window |

After a restore that kept all the charges, the file is still right, and no new replay could name the new history. So the operator may give the last index that was kept, and lines up to that one then run.

**Tests.** `refund-after-restore.txtar` and `TestACallForOneHistoryLeavesInNoOther`.
