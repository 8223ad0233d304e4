# `call --batch` loses the answers that are on their way when a replica fails

**Open.**

**How it showed.** An independent tester killed a replica during a file of calls. Every call ran once, but `--answers` lacked those that were under way, and a repeat did not bring them. The report says how many, and the counts of outcomes are exact.

**Cause.** A call of a sequence [has no receipt](batches.md), so its answer is given only once.

**Why it stays.** We weighed these, and built none:

| Option | What defeats it |
|---|---|
| Fewer calls under way | One is enough, as the test shows |
| Fetch the answers from the feed | A loader need not have that permission. The feed has no reads, and no id by which to tell the file's calls from equal ones under the same name |
| A short receipt for each call | It would mend a failure within a run, but not a repeat on the next day. And a file would then fill the quota that everyone's writes need, which sequences exist to avoid |
| Keep each sequence's last 4,096 answers | This would be whole. But it takes a new format of the state and a new request, and up to 4 MiB of quota or more for each file, for thirty days, where a file now takes 4 KiB |

**Test.** `TestAFileGetsEveryAnswerThoughItsConnectionBreaks` is expected to fail.
