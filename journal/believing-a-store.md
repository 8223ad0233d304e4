# Believing a store

## The problem

An independent test, by a model, put a relay before MinIO. It answered two listings with status 200 and an `<Error>` body, as Amazon's reference warns that S3 may.
The S3 library decodes any XML as a listing, so both looked empty. `restore` then exited with 0 at index 4 of 46, and `verify` passed.

That was one case of a kind. The library also took any 200 for a stored write, and any body for an object's content.
A page in place of a segment was called damage, and in place of the last segment it ended the archiver. A fake 200 to the archiver's test of `If-None-Match` had it remove the manifest.

## The design

There are three layers, since no single one covers every fault.

| Layer | What it does | What only it catches |
|---|---|---|
| The transport, in `store/replies.go` | Checks each reply against its request: the XML's root and wholeness, a listing's prefix and count, a write's ETag, and that an object is no page. A bad reply becomes a failed request, which the library repeats | A write that a proxy swallowed, and a listing that is a page |
| `confirmFlaw` | Reads an object again before it counts as missing or damaged, and then requires a sound manifest | A body that is blank or shortened, with headers to match |
| `lastSegment` | Asks for the segment after the last that is listed, until the store says that one is absent | A well-formed listing that is stale |

The last costs four small reads for each look at the log's end, which a running archiver seldom takes.

Errors are sorted the other way round too. There was a list of those that may pass, and a request that timed out was not on it, so a store that hung ended the Kafka exporter. The list is now of the refusals.

## What we did not do

| Option | Why not |
|---|---|
| Compare each body's MD5 with its ETag | Under some kinds of encryption the ETag is no MD5. And on a server whose disk has damaged a file, real damage would look like a passing fault for ever |
| Ask for `Range: bytes=0-`, and require a 206 whose length agrees | It shuts out every server that answers a whole range with 200 |
| Keep the log's end in one object that is overwritten | Two archivers would race for it, and it could be as stale as a listing |

## What the tests found

`TestToolsEachBadReplyToEachRequestOfAReader` gives twelve kinds of bad reply to each request in turn, before versitygw. One bad reply must change nothing. If they last, the reader must fail, and call nothing flawed.
`TestToolsEachBadReplyToEachRequestOfAnArchiver` spoils every second reply while an archiver begins, ships, prunes and restarts. `TestTheLogsEndIsFoundWithoutAListing` needs no server.

They showed four mistakes in the first version:

- The library fetches a role's keys through the same transport, so the checks refused the metadata service. They now apply only to signed requests.
- The last try decided a flaw's kind. After two true answers that a segment was absent, one blank reply made it "damaged", and so present. The store's own word now wins.
- The library divides by zero if a HEAD gives no size. That would have killed the archiver.
- `NoSuchBucket` was believed at once, and each such answer doubled the archiver's pause. It is now tried again like the rest.

## What is left

A well-formed listing that omits a snapshot cannot be told from a true one. A restore then replays from an earlier snapshot, or fails, and is exact either way. `verify` does not check that snapshot, and pruning leaves it for next time.
