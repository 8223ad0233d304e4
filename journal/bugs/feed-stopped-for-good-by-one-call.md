# One malformed call stopped the feed for good

**How it showed.** A gRPC call with a list that fills the arena, and then a stray byte, was logged as failed. `rulebook feed`, `feed --archive` and `kafka` all ended at it, on every replica. Over HTTP the feed ended with no error at all.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The call fails before its arguments have all been read, and the feed assumed that every write's arguments decode. `getFeed` wrote nothing for an error that was not a refusal.

**Fix.** `Write.AppendLine`, which every reader's line comes from, shows such arguments as `"args":{}` with their bytes in `args_base64`. The RPC's JSON form does the same. An HTTP feed ends with an error mark on any error. Replies are encoded by the host, and need no such form. Logs that already hold such a call are readable too.

**Test.** `TestUndecodableArgumentsDoNotStopTheFeed` and `TestAWriteWithMalformedArgumentsHasALine` both failed without the fix. The script's cluster is at level 2, whose results cannot change. No test reaches the new error mark, since no input is known to.

**Cost.** A new field in the lines of those writes alone. A reader that runs an older binary still stops at one.

**Attack.** An independent reviewer read the line, the JSON form of the RPC and the end of an HTTP feed, and found nothing. No other malformed call was tried.
