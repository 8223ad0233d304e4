// Package replica makes every decision of one replica: it takes commands, gets
// them ordered, executes the log, and answers once a majority has attested the
// result. It also decides when to snapshot, catch up, repair a fork, sweep, and
// hand over the lead.
//
// It does no I/O, starts no goroutine and reads no clock. All of that comes
// from a World, which is real in package node and simulated in package sim.
// One goroutine, the loop, calls a Replica's methods. Slow work goes to a Lane,
// and its result comes back to the loop.
//
// Start at Receive, Tick and Flush, in replica.go. The World is in world.go. A command goes through:
//
//	intake.go     holds it until it is answered, and sends it to the leader in a parcel
//	order.go      the leader puts parcels in a batch
//	log.go        saves the batch
//	execute.go    hands it to the machine lane, where executor.go runs it
//	release.go    attests the result, and answers once a majority has
//
// An upgrade also meets:
//
//	upgrade.go    compiles a staged module, and logs this voter's vote on it
//	rehearsal.go  pins a state to try it on
//	sweep.go      the leader orders the migration's steps
//	prospects.go  prepares for a rollback or a schedule
//
// The state and the log are looked after by:
//
//	snapshot.go   writes snapshots
//	obtain.go     fetches and loads one
//	shortcut.go   skips to one, where that is quicker than replaying
//	trim.go       drops the log behind them
//	fork.go       repairs a state that differs, and inquest.go finds the command at fault
//
// Its place among the others:
//
//	role.go       how voter.go and observer.go differ
//	children.go   feeds observers
//	peers.go      what voters report to each other, from which clock.go takes the time
//	health.go     whether it serves; unserved.go tells a client why not, and status.go an operator
//	placement.go  who should lead
//	pace.go       how often it sends, by the machine's size and load
//	spare.go      slows a bare majority, until another voter has caught up
//
// The formats are in packet.go, batch.go and fields.go.
package replica
