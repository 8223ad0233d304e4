# A file of calls that began below level 5 runs again in another spelling

**This is a limit of stored data.** Release 1.5.0 begins no file in that way, and the last one is forgotten thirty days after it ran. It was found by a model's review of an unreleased fix.

**Cause.** Such a file runs under the hash of its text, as in release 1.3.0. The state has that hash and four counts, and nothing of the calls.

**What we considered.**

| Way | Why not |
|---|---|
| Run it under the hash of its calls at level 4 too | Release 1.3.0 would run the unchanged file again, which is likelier. Nor does it help the files that 1.3.0 began |
| Mark that hash with a ping's receipt | It lasts 25 hours |
| Mark it with a sequence of one harmless call | The rules may have no such call, and level 4 begins a sequence in no other way |
| Refuse a file with as many calls as an earlier sequence | That is tomorrow's file too. And a sequence does not say whether it has finished, so any longer file would be refused as well |
| Look up the hashes of the usual spellings | Each costs a pass over every new file, and any other spelling would still run twice |

**Two pasts that no program can tell apart.** A cluster at level 4 runs one file of two lines, with no key, and is then backed up.

| Past | The file that ran |
|---|---|
| A | Add 1 to `ann`, and then 2 to `bo`, with any amount of white space between the fields |
| B | Add 2 to `bo`, and then 1 to `ann` |

The backup is restored and raised, and somebody sends the calls of A with no white space. After A they are a repeat, and must not run. After B they are a new file, and must run.
Both backups have the same records, the same index, and one sequence that has run two calls. They differ only in hashes: the sequence's id, which is a SHA-256 of the text, and the digests of the log and the state.
A program can test a guessed text against such a hash, and learn nothing else from it. A has unboundedly many spellings, so no number of failed guesses rules it out.
An archive would have the calls, but a cluster need not have one.

**Test.** `batch-of-1.3.0.txtar` shows what can be kept: the same text is known, and a repeat ties a key to its calls.
