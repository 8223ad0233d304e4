# A read beside a save could take a sound log for damaged

**How it showed.** `TestReadingBesideSavesNeverSeesDamage` failed once on starved cores: the log's last record was a batch, and not a head. That code was the same in release 1.2.0.

**Who found it.** An independent review of the snapshots.

**Cause.** A reader can see what a save deletes before Pebble publishes the save, and so without what it adds. We believe that a flush in between drops the overwritten end of the log. With a pause of 2 ms before publishing, in a copy of Pebble, that test failed three times in three, twice at the very same record.

**Fix.** A read that finds damage is repeated while no save is under way, and that answer counts.

**Test.** `TestASaveThatIsHalfVisibleIsNoDamage` failed without the fix. With it, the first test also passes on the slowed Pebble.
