# Signed archives

## The problem

An archive had only checksums, which anyone can compute. Whoever could write to its store could save any state under a snapshot's name, and a restore loaded it.
That needs no key of the cluster's, and the store is the one place that is kept apart from the cluster, often by other people.

Signing is the easy part. These made it hard:

1. Archives from before this release are unsigned, and must open. A forger can make any archive look like one of those.
2. A rotation replaces every key, and the archive outlasts it. So does a restore.
3. An archiver of 1.4.0 may share the chain at level 5.
4. A restore must work with the archive alone.

## The key

| Option | Outcome |
|---|---|
| A key of the archive's own, in the cluster's state | The state is in the archive, so the forger has it |
| A new key file for archivers | Every archiver needs an upgrade step, and one more secret must be kept through a disaster |
| Archivers' public keys, noted in the state | Only a live cluster can vouch for them, and a restore has none |
| **The key of the archiver's certificate** | Chosen. Any credentials of the cluster can check it, and nothing new is handed out |

Each authority's certificate lists the public keys of those before it. That is in `ca.pem`, which a rotation hands out anyway. A restored cluster's lists the old cluster's, since the manual has its exporter read the old archive.
We first took that list from the newest snapshot's signature. The script showed it to be stale after a rotation, until the next snapshot, so every signature now carries it.

A segment's signature is a field of its header, which 1.4.0 ignores. It adds about 1.1 KB, and 0.2 KB for each earlier authority. A snapshot must stay an ordinary backup, and readers refuse bytes after its end, so its signature is a file of its own.

Signing costs two passes of SHA-256 over each snapshot, one as it is written and one as it is read back. For two million records in 18.5 MB, a pass took 14 ms on a processor with SHA instructions.
To copy, save and check that snapshot, the archiver of 1.4.0 took 1.99, 1.75 and 1.95 s of processor time, and ours 1.84, 1.95 and 2.01 s. The runs alternated, on a busy machine, and the difference is within their noise.

## When a signature is required

| Option | Outcome |
|---|---|
| When the manifest says so | The forger rewrites the manifest |
| When the reader passes a flag | The default stays unsafe |
| Whenever the reader has credentials | Every upgraded cluster's archive is refused for as long as `--keep`, and no archiver of 1.4.0 can run beside ours |
| The same, with the archiver signing all old snapshots | It must read a week of them before the raise, and would sign whatever it found |
| **From the raise to level 6** | Chosen. No archiver of 1.4.0 is left by then, since the raise is refused while there is one |

The state keeps the moment of the raise. A cluster's folder has it too, for when the cluster is gone.

A first design only required each object beyond that index to be signed. Three forgeries got past it on paper, and each became a rule in `signatures.go`:

- Plant a snapshot from before the raise, and remove the later ones. The signed log replays on it without a fault, unless it touches the forged accounts. So no replay crosses the raise from an unsigned snapshot. It changes over to a signed one, which also lets a reader of the feed cross.
- End the archive before the raise, so that a forged state is the last. So an unsigned result needs a bound that lies before the raise.
- Give that state a false time or version, to meet `--until-time` or `--before-version`. So the moment has a time and a version, as well as an index.

An archive that names another cluster counts as unsigned. Otherwise the easiest forgery of all would be to put one's own archive there.

The archiver is a reader too, or it would put its signature on a forger's snapshot. At level 6 it copies a new one from the cluster instead. At level 5 it trusts what it finds, and signs a snapshot at once, so that there is one before the raise.
That was not enough: [thinning removed it, and the raise did not wait for it](bugs/the-raise-strands-an-hour-of-the-archive.md).

## What is left

docs/archive.md lists these as limits. A reader with no credentials has nothing to check against. A stolen key of an archiver can sign for ever, since a signature's date would be the thief's own word.
An old copy of a true archive is signed too. And states from before the raise are as trustworthy as they were.

## Tests

`TestASnapshotThatAWriterOfTheStoreForgedIsNotLoaded` was the expected failure. It now reads with the cluster's credentials, since no reader without them can pass it.
The others are `TestOnlyAnArchiverOfTheClusterCanSign`, `TestAnArchiverBuildsOnNoUnsignedSnapshot`, `TestAnUnsignedPastOpensButLeadsToNoLaterState`, `signed.txtar`, and `signed-after-a-raise.txtar`, which runs an archiver of 1.4.0 beside ours.
