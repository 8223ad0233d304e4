// Package replica makes every decision of one replica: it takes commands, gets
// them ordered, executes the log, and answers once a majority has attested the result.
//
// It does no I/O, starts no goroutine and reads no clock. All of that comes
// from a World, which is real in package node and simulated in package sim.
// One goroutine at a time, the loop, calls a Replica's methods. Slow work goes to a lane,
// and its result comes back to the loop.
//
// docs/glossary.md and ARCHITECTURE.md define the words used here. This package is the wiring.
// Each part below it owns its own state:
//
//	loop        ticks and lanes
//	wire        the formats of parcels and batches
//	govern      admission, the pace of background work, and who should lead
//	members     the voters, and their reports
//	consensus   Raft, with quorums that allow for old disks
//	order       commands on their way into the log, and the logged time
//	attest      when a result may leave
//	apply       execution, which yields the stream of released batches
//	upgrade     compiling modules, voting on them, and the steps of the sweep
//	state       the state's life: loading, snapshots, trimming, and the repair of forks
//	tree        who feeds which observer
//
// Start at Submit, Tick and Flush in replica.go, and follow a batch in stream.go.
// role.go says how voter.go and observer.go differ, health.go when a replica answers, and governed.go
// how a voter follows the governor. voters.go carries out changes of voters, superseded.go and second_ledger.go mind those that a log lacks,
// and level.go follows the format level.
// attesting.go says whom a voter's attestations go to, and obstacle.go what it tells an operator.
// takeover.go replaces a silent leader, and warning.go moves the clients of any silent voter.
// history.go names its history, and halts it if the cluster's contradicts that.
package replica
