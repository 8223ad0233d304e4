package sim

const (
	anySteps = "TestSteps" // in place of a story: random search with timers and jobs must catch it

	settleFile      = "machine/settle.go"
	placesFile      = "machine/lifecycle/places.go"
	registryFile    = "machine/lifecycle/registry.go"
	transactionFile = "machine/transaction.go"
)

// stepMutants are planted in timers, jobs, conversions and events. Each check of package steps catches some.
var stepMutants = []mutant{
	{"timer-runs-early", anySteps, []edit{{placesFile, "Instant{uint32(len(c.Versions)), time}", "Instant{uint32(len(c.Versions)), time + 1e7}"}}},
	{"timer-under-the-active-version", anySteps, []edit{{registryFile, "if r.starts[n-1] > due {", "if false {"}}},
	{"schedule-owns-from-its-activation", anySteps, []edit{{"machine/lifecycle/activate.go", "next.enroll(c.Schedule.At)", "next.enroll(turn.Time + 1)"}}},
	{"retry-sets-a-timer-for-an-old-version", anySteps, []edit{{"machine/host.go", "t.After = h.place - 1", ""}}},
	{"failed-timer-is-dropped", anySteps, []edit{{settleFile, "entry.Timer{ID: t.ID, Due: t.Due, After: place, Failed: true}", "entry.Timer{ID: t.ID}"}}},
	{"failed-step-keeps-its-writes", anySteps, []edit{{settleFile, "ran.Reason = []byte(result.Reason)", "ran.Reason = []byte(result.Reason)\ne.Set(&s.step.copy.Entry)"}}},
	{"tied-timers-in-reverse", anySteps, []edit{{placesFile, "at.before(first)", "!first.before(at)"}}},
	{"job-before-earlier-timers", anySteps, []edit{{placesFile, "c.place(g.began, g.StartedAt)", "c.place(g.began, 0)"}}},
	{"repair-leaves-old-timers", anySteps, []edit{{placesFile, "max(place, r.repair)", "place"}}},
	{"old-row-is-not-kept", anySteps, []edit{{"machine/keeping.go", "e.PutRow(kept, old)", "_, _ = kept, old"}}},
	{"calls-leave-timers-to-wakes", anySteps, []edit{{transactionFile, "tx.catalog.Now(tx.time)", "tx.catalog.Now(tx.time * int64(codec.Flag(len(tx.method) == 0)))"}}},
	{"decline-publishes-its-events", anySteps, []edit{{transactionFile, "if tx.outcome == OK {\n\t\ttx.stored.AddEvents", "if tx.outcome != Refused {\n\t\ttx.stored.AddEvents"}}},
	{"decline-forgets-its-steps", anySteps, []edit{{transactionFile, "case r.changed:", "case r.changed && tx.outcome != Declined:"}}},
	{"calls-count-no-failed-jobs", anySteps, []edit{{transactionFile, "tx.jobFailures += int32(codec.Flag(r.jobFailed))", ""}}},
	{"feed-omits-wakes", anySteps, []edit{{"replica/recent/run.go", "w.add(stepsOnly(run.Receipt(i)), &ran, log)", ""}}},
	{"feed-keeps-undone-steps", "TestALeaderIsCutOffAtMidnight", []edit{{"replica/apply/executor.go", "e.recent.Rewind(j.rewind, j.shown)", ""}}},
	{"loading-forgets-the-hints", anySteps, []edit{{"machine/table/due.go", "t.hints.move(i, entry.Never, s.timing)", ""}}},
	{"new-version-wakes-no-retries", anySteps, []edit{{"machine/table/due.go", "t.hints.reopen(soonest)", ""}}},
	{"failed-timer-is-woken-for-ever", anySteps, []edit{{"machine/table/due.go", "t.retries[id].Version <= after", "t.retries[id].Version < after"}}},
	{"idle-leader-keeps-waking", anySteps, []edit{{"replica/upgrade/waker.go", "w.keys, w.behind = nil, false",
		"if pace.Term != 0 && now > w.nextScan+5*time.Second {\nw.nextScan = now\n" +
			"w.Admit(order.Bundle{Commands: wire.AppendSized(nil, []byte{byte(command.KindWake), '0'}), Count: 1, Done: func([]machine.Receipt, error) {}})\n}"}}},
	{"job-starts-again", anySteps, []edit{{"machine/lifecycle/jobs.go", "j.ID == order.JobID", "false"}}},
}
