# Using every core

At 30 million accounts and cold keys, a replica of commit 6f13989 answered about 150,000 commands a second during a rewrite.
One goroutine was then full, while up to half of its eight cores were idle. Storing and compacting records took 57% of that goroutine,
and giving each call its turn took 35%. Our earlier benchmarks had missed this, since they used at most 5 million accounts and warmer keys.

`BenchmarkPeak`, in `internal/proof/replay`, reproduces the ceiling on one state machine. After each phase it checks every receipt,
the running hash and the digest against a run that applied one command at a time.
