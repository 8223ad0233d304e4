# What a new project carries

**The problem.** `rulebook new` must give working rules and a test outside this repository, needing only Go. Rules import `sdk`, and
their tests import `sdk/sdktest`, which runs the real state machine. This module's path cannot be fetched.

| Option | For | Against |
|---|---|---|
| A `replace` that points at a checkout | Nothing to copy | Breaks on any other machine, and with a binary that came alone |
| Copy `sdk` only, and run tests natively against a map | 6 files | A second implementation, with no fuel, limits or upgrade checks: tests would pass that a cluster fails |
| Copy `sdk`, and a test kit that talks to the `rulebook` binary | Small, and real | A second protocol to keep, and `go test` would need the binary on the PATH, in the right version |
| **Copy `sdk`, `sdktest` and the machine below them** | No new code, and the tests run what the cluster runs | 78 files, 348 KB, in the project. The first `go test` downloads four libraries |

We chose the last. The binary embeds those sources (`sources.go`), and writes them to `kit/`, a module that the project's `go.mod` replaces ours with.
The libraries' versions and sums are cut from our own `go.mod` and `go.sum`, so they cannot drift. The template is `sdk/example`, which
has its own test and is quoted by the README. Only tests need the libraries: rules build with an empty module cache and no network.

The kit gained the Go client later, when [a new user](new-user.md) could not import it.

**Reproducible.** A test builds a new project in two folders, the second with an empty build cache, and compares the bytes.
The cache matters: with `-trimpath` both folders share its entries, so a warm one would prove little. The version of Go must be the same.
We do not pin it, since a `toolchain` line would make Go download another.

**What surprised us.** `go:embed` reaches only downwards and follows no link. So the repository's root became a package, and the README's test,
which had linked the repository into a scratch folder, now copies it.

**The tutorial** shows its edits as `diff` blocks, so that the test can make them. It fails if the lines that a block removes are not in the file exactly once.
