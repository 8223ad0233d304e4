# Building a release

We wanted one command that builds binaries for four platforms and a container image, gives the same bytes wherever it runs, and needs only Go. No registry could be reached.

## The options

| Tool | Verdict |
|---|---|
| A shell loop over `go build`, and `tar` | Go's output is already reproducible, but the options that make `tar` so differ between Linux and macOS |
| GoReleaser | Chosen for the binaries, archives and checksums. It is large: fetching and compiling it took 74 s on 20 busy cores. So it is run as `go run` of a fixed version, and is not a tool in `go.mod`. Its newest version needs Go 1.27, so we use 2.17.0 |
| GoReleaser's images | They need a Docker daemon, or ko |
| ko | It starts from a base image, and we found no way to give it an empty one. It also puts one program in each image |
| `crane append` | It can start from nothing and write a file, but setting the entry point takes `crane mutate`, which reads from a registry |
| go-containerregistry, the library under both | Chosen for the image, in a program of 100 lines with its own `go.mod` |

We ran only the two that we chose, and judged the others without trying them.

We left the commit out of the binaries, and gave every file a fixed time. A release is then a function of the sources alone, and can be checked from a source archive with no git history.
The price is that `rulebook version` names a binary by its hash, and not by its commit.

## What we checked

`packaging/reproduce` built the same commit in a second folder, with an empty build cache, no git history, and another umask and time zone. All six files were the same to the byte.
Both builds ran on one Linux machine, so a build on macOS is unchecked. Our first configuration was not reproducible: GoReleaser 2.17.0 ignored the time that we had set in `builds_info`,
and the programs in each archive kept the time of their build. Listing an archive showed that, and `mod_timestamp` mended it.

Podman loaded both images, but could not start a container on our machine, whose layout of control groups its runtime does not support. So we exported the amd64 image's files, and ran three voters
from them with `unshare` and `chroot`: as user 65532, as process 1, with the image and the credentials read-only. They were bootstrapped in 1.4 s. After all were killed, two served again by themselves,
since they shared a `/dev/shm` that outlived them. After all volumes were deleted, `bootstrap` refused. That run also showed terms such as 5540752624975874 in the logs, which now leave out the era, as the status does.

## Changing the module's path

A plain search and replace would have compiled, and then failed at start: the generated Protobuf descriptor held the path behind a byte that gives its length.
The Go package is now named in `buf.gen.yaml`, so the descriptor does not hold it. The command also leaves binary files alone, and sorts the imports again.
`TestTheRenamedRepositoryWorks` renames a copy of the repository, builds `rulebook` there, and has that make and build a project.

## Release 1.3.0

**Fixtures.** One script takes five voters from level 3 through all that level 4 stores. Only one pass can run at a time, so the archive begins in the middle of a job, and everything ends in the middle of a migration.
A quota pauses each. Our first try had 300 records, and the job ended without a pause; 3,000 smaller ones pause it. Most of the 6.4 MB is copies of three modules.

A stored snapshot shows only one state. So the test also writes and reads back the state after each steering command, while the recorded hashes hold the writer.
We then broke the code in 14 ways, 11 in a reader alone and three in reader and writer alike. Thirteen were caught at once, four of them by reading back.
Swapping two parts of the ceiling in both was missed, since no call in the log meets that ceiling. The digests now name its parts, and it is caught.
A sweep that a ceiling has paused, a late schedule, a stopped job and a timer that its version lacks are in no fixture.

**The steps from 1.2.0** were followed on three voters, an observer and an archiver, with a roll back in between. That release's Go client made 117,223 calls and curl 726, and every balance was right. The Go client's longest wait was 170 ms.
The changelog had said that the old command line goes on working. At level 4 it cannot back up, export, restore or read an archive, and an old archiver holds the raise up, so that is now a step.
No page said how a project gets a newer SDK.

**Only Go.** With nothing else but the basic commands on the PATH, two tests failed: one used `iconv` and `awk`, and one Bash. Neither does now.

**Files as people save them.** Of 161 variants of a sheet, a workload, a batch, a `cluster.json` and a PEM file, none crashed a reader. One sheet differed with no warning, because decomposed accents are kept as they are written.
