# Building a release

We wanted one command that builds binaries for four platforms and a container image, gives the same bytes wherever it runs, and needs only Go. No registry could be reached.

## The options

| Tool | Verdict |
|---|---|
| A shell loop over `go build`, and `tar` | Go's output is already reproducible, but the options that make `tar` so differ between Linux and macOS |
| GoReleaser | Chosen for the binaries, archives and checksums. It is large: fetching and compiling it took 74 s on 20 busy cores. So it is run as `go run` of a fixed version, and is not a tool in `go.mod`. Its newest version needs Go 1.27, so we use 2.17.0 |
| GoReleaser's images | They need a Docker daemon, or ko |
| ko | It starts from a base image, and we found no way to give it an empty one. It also puts one program in each image |
| `crane append` | It can start from nothing and write a file, but setting the entry point takes `crane mutate`, which works on a registry |
| go-containerregistry, the library under both | Chosen for the image, in a program of 100 lines with its own `go.mod` |

We left the commit out of the binaries, and gave every file a fixed time. A release is then a function of the sources alone, and can be checked from a source archive with no git history.
The price is that `rulebook version` names a binary by its hash, and not by its commit.

## Changing the module's path

A plain search and replace would have compiled, and then failed at start: the generated Protobuf descriptor held the path behind a byte that gives its length.
The Go package is now named in `buf.gen.yaml`, so the descriptor does not hold it. The command also leaves binary files alone, and sorts the imports again.
`TestTheRenamedRepositoryWorks` renames a copy of the repository, builds `rulebook` there, and has that make and build a project.
