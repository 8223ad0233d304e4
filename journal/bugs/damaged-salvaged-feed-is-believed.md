# A damaged salvaged feed was believed

**How it showed.** An independent tester flipped one bit in a salvage's `FILE.feed`. In 92 of 200 tries, `rulebook feed --archive` printed a wrong write and succeeded. `rulebook kafka` has the same reader.

**Cause.** The file was bare gobs, with no checksum.

**Fix.** It ends with the SHA-256 of all before it. A reader checks that before it decodes anything, since what has gone to Kafka cannot be taken back.

**Test.** `TestADamagedSalvagedFeedSendsNothing` flips a bit in each byte, and cuts the file at each. It fails without the fix.

**Cost.** The file is read twice. No release wrote the earlier format.

**Attack.** An independent tester found no fault on real processes. `rulebook feed` refused all of 200 flipped bits and 60 cuts. `rulebook kafka` refused a file of 2,578 writes that was flipped near its end, cut, lengthened, doubled or emptied, with and without `--reset`. It sent nothing and kept its cursor, and the sound file then completed the topic.
