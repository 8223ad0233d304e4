# After a pause, an archiver ended and logged nothing

**Found by** [an independent test of the archive](quiet-archive-stays-behind-a-resolve.md), by a model, once.

**How it showed again.** We paused real archivers and voters at random. In two runs at once, the paused ones vanished without a word, just as the shell that had started the runs ended. A third run did that on purpose, and they had died of SIGHUP.

**Cause.** A stopped process gets that signal when its shell ends, and Go's default is to die in silence. The first sighting left no exit status, so we cannot prove that it had this cause.

**Fix.** The archiver and the exporter log the signal, and go on.

We also read every wait of both. Each request to a replica, a broker or S3 has a bound, or is logged after ten seconds. A folder that hangs heeds no deadline: the archiver says so, but an exporter that reads an archive there does not.
A pause at one instant could make an archiver that was told to stop skip its last read, and that is mended too, with no test.

**Test.** `hang-up.txtar`.

**Cost.** Closing their terminal no longer ends them.
