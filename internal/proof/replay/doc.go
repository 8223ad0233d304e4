// Package replay holds the tests and benchmarks of the deterministic core as a whole: Lanterna's
// rules, in the sandbox, in the state machine.
//
// A history is recorded once, one command at a time, while each receipt is checked against the
// independent model. It is then replayed in ways that must not matter: other batches, the other
// engine, other partitions, rewinds, and restored snapshots. With the build tag qemu it is also
// recorded on arm64, which needs qemu-aarch64 on the PATH.
// A second history is mostly credit-control sessions, with requests repeated, delayed and lost.
package replay
