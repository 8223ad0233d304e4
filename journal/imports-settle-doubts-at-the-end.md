# An import settles its doubts about numbers once the whole file is in

**The problem.** A sheet judges `bo,1,500` and `1.234` by the rest of its file, which it holds whole. An import streams tens of millions of rows, perhaps from a pipe, and had left those checks out.

| Option | Verdict |
|---|---|
| Reject each row in which a number and the digits beside it spell one number | Not built. It rejects every account of Lanterna's sample, whose `credited` stands before its `imsi` |
| Judge by the first megabytes | Not built. The one short row that gives a file away may be its last, so the answer would depend on the file's length |
| Read the file twice | Not built. A pipe cannot be |
| Store the row with its doubts, and take it back at the end | Chosen |

All that a sheet's checks ask of other rows is a few flags, counts and a minimum for each column, so each core keeps its own `survey`, and they are joined at the end. Sheets use the same type.
A row's doubt is one of few values, so a chunk keeps a bit for each row and doubt. The import already took entries back when the rules rejected them.
The price is that such a reject shows the entry, and not the file's text.

**The search.** `FuzzAFileIsJudgedAsASheetIs` requires both verdicts to agree, in both directions.

**Time.** `rulebook init` of two million clean rows under Lanterna's v6, on four cores of a busy machine, three times each in turn. In the CSV, every account has a doubt.

| File | Seconds before | After | CPU seconds before | After |
|---|---|---|---|---|
| CSV | 8.9, 9.7, 14.3 | 9.2, 9.5, 12.6 | 30.9, 31.9, 30.4 | 32.7, 32.2, 35.7 |
| JSON lines | 8.8, 9.6, 9.4 | 8.9, 8.9, 11.2 | 31.7, 32.9, 32.2 | 31.4, 30.5, 34.9 |

Tests shared those cores in the third round. Every run peaked at 532 to 561 MiB.
