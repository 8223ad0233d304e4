# A file of calls ran again under another name

**How it showed.** A colleague repeated an interrupted `call --batch` with their own credentials, and every call ran a second time, even with the same `--key`.

**Cause.** A sequence's id is private to a name, so that no caller can read another's answers or take its ids. The second name found no position.

| Option | Verdict |
|---|---|
| Share one sequence among all names | Any caller that knew the file could move its position with other calls, and read its answers |
| Keep a note beside the file | The colleague has a copy of the file, on another machine |
| Refuse, in the machine, a sequence whose id another name has used | It needs new state, waits for level 6, and breaks gRPC callers that choose the same ids |
| **Claim the file's hash, and ask whether another name has claimed it too** | Chosen |

**Fix.** A file with a `--key` already claimed its hash. Now every file does, and also its hash without the rules' types, which an upgrade may change. The replica counts the claims of each hash beside the state, and answers a claim with whether another owner has one.
No result or hash changes, so it works at level 5, and knows the files that release 1.4.0 began with a `--key`. The claim comes before the lookup, so of two names that begin together, at least one is refused.

**What a stranger gains.** One bit, about a file whose calls and key it has guessed, for 4 KiB of its quota a guess. It can also claim such a file first, which a new key undoes. It learns no name, position or answer, and cannot stop a file that has begun.
Numbers below 2³² are never compared, since those are the positions of sequences.

**What is left.** A replica of 1.5.0 does not answer the question, and that release's command claims only files with a key. A name that was forbidden the first call has still claimed the file, so another needs a new key.

**Tests.** `TestAFileThatAnotherNameHasBegunIsRefused`, `TestOfTwoNamesThatBeginAFileTogetherAtMostOneRunsIt`, `TestOnlyAHashThatIsClaimedCanBeContested`, `batch-credentials.txtar` and `batch-of-1.4.0.txtar`.

**Cost.** 4 KiB more of the quota for a file with no key, and another 4 if its id depends on types. Each claim takes one more ping.
