// Package rehearsal tries the next rules on the live state, and changes nothing.
//
// Several replicas rehearse at once, each through a [Participant]. They all start from the same
// scene: the state at one attested index, and the calls that led up to it. Each replays those calls
// under the active rules and under the next, and compares what they answer and what they write.
// Then it converts the records, compares their fields and their totals, and runs their timers some weeks ahead
// under both versions. A job's dry run is that second half alone, with the job in place of the conversion.
// All of that is a pure function of the scene, even where it stops early, so the replicas must agree.
// Package plan merges their reports, and says what blocks the upgrade.
//
// A rehearsal runs the machine's own code on copies, in sandboxes of its own, and only reads the scene. Fuel bounds its
// time and its memory whatever a module does, and it takes a small share of the cores.
package rehearsal
