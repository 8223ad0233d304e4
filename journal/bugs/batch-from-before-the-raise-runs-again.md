# A file of calls that began below level 5 runs again in another spelling

**This bug is open.** It ends thirty days after the raise. It was found by a model's review of an unreleased fix.

**Cause.** Such a file runs under the hash of its text, as in release 1.3.0. The state has that hash and four counts, and nothing of the calls.

**What we considered.**

| Way | Why not |
|---|---|
| Run it under the hash of its calls at level 4 too | Release 1.3.0 would run the unchanged file again, which is likelier. Nor does it help the files that 1.3.0 began |
| Mark that hash with a ping's receipt | It lasts 25 hours |
| Mark it with a sequence of one harmless call | The rules may have no such call, and level 4 begins a sequence in no other way |
| Refuse a file with as many calls as an earlier sequence | That is tomorrow's file too. And a sequence does not say whether it has finished, so any longer file would be refused as well |
| Look up the hashes of the usual spellings | Each costs a pass over every new file, and any other spelling would still run twice |

For a file that 1.3.0 began there is no fix, since its other spellings and a new file look alike to the cluster.

**Test.** `TestAFileFromBeforeTheRaiseIsKnownInAnotherSpelling`.
