# The snapshot of a `resolve` that was overtaken still passes as attested

**Open.**

**How it showed.** An independent tester damaged the memory of two of three voters, ran `resolve` for one of those, and killed it before anyone had copied its snapshot. The other two restarted, agreed, and answered the disputed command with another balance. They then went down, and the chosen voter returned.

- Its status showed that command as released. `salvage` gave the wrong balance as final, under the history and index of the answer.
- A second voter returned without its snapshot, and copied the chosen one's. None served, even with all three running, until a `resolve` for the third.

The simulator then showed worse. If the others also go down before the log has a seal for their answer, nothing refutes the copy. The two voters then serve it, and contradict that answer within one history.

**Cause.** Every other snapshot holds a state that a majority has attested. The one that `resolve` writes does not, and nothing in it says so. So a replica that loads it shows it as released, offers it to others, and replays from it after a seal has contradicted it.

**Tests.** `resolve-overtaken-looks-final.txt`, `resolve-overtaken-is-served.txt` and `resolve-overtaken-is-copied.txt` are expected to fail.
