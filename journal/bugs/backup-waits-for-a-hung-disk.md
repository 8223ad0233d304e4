# `backup` and `export` waited for a follower whose disk hung

**Who found it.** An independent test, by a model.

**How it showed.** They chose that follower, and still waited after 45 s.

**Cause.** It was `serving`, and any status from it counted as a sign that its snapshot was on the way.

**Fix.** A voter with a [hung disk](../who-counts.md) is asked last. A status that says so is no sign of life, so a disk that hangs later costs 30 s before the next replica is asked.

**Test.** `TestABackupAsksAVoterWithAHungDiskLast`. The wait of 30 s has no test of its own.

**Cost.** None.
