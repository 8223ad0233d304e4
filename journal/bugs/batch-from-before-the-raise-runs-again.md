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

**Checked by a model that did not write it.** The conclusion holds, but the argument above has two gaps, and each needs one more fact about the pasts.

- The running hash can be tested with guessed *calls*, and needs no text. Each link is made of the last link, the state's sums, and the call's time and reply, and the backup has the sequence's id.
  So if the file was all that the cluster ever ran, a program could replay A and B from the first state, search the times, and see which ends in the backup's hash.
  Let both pasts therefore store a long random note just before the file, and delete it, with calls that have no key. No checkpoint may fall from there on. The link before the file is then unknown.
- B needs any amount of white space too. Otherwise a program could try B's one text, and take a miss for A.

With those, the id and the running hash have 128 bits each, and the spellings and the notes are unbounded. So, unless the hashes have a flaw, some A and some B give the same backup, byte for byte, and no time to compute would help.
Nothing else in a snapshot of level 4 has the order of the calls: it has neither a sequence's latest answers nor landmarks, and a sequence is only its id, its counts and its expiry.
The proof covers a cluster with no archive, whose log of the file is gone. A program could do better while it has either, and this one does not try.

**Test.** `batch-of-1.3.0.txtar` shows what can be kept: the same text is known, and a repeat ties a key to its calls.
