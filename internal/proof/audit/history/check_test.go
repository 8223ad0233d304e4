package history

import (
	"slices"
	"testing"
	"time"
)

// honest returns a correct history: a top-up, a charge, a rewriting upgrade, a charge and a read.
func honest() *History {
	h := &History{Versions: []Version{
		{Settings: Settings{Fee: 1, Layout: 1}, Number: 1, First: 1},
		{Settings: Settings{Fee: 2, Layout: 2}, Number: 2, First: 30, Activated: 29},
	}}
	m := newModel(h.Versions)
	for i, method := range []string{"topup", "charge", "charge", "read"} {
		at, v := 10*(i+1), h.Versions[i/2]
		c := &Command{Method: method, Made: time.Duration(at), Args: Args{Account: "a1", Amount: 100 >> (2 * i), Token: uint64(i + 1)}}
		answer := &Answer{Index: uint64(at), Version: v.Number, Time: int64(at)}
		answer.Outcome, answer.Reply = m.run(c, v, answer.Time)
		c.Attempts = []Attempt{{Replica: "a1", Sent: time.Duration(at), Ended: time.Duration(at + 5), Answer: answer, History: "h1", KeptUntil: 100}}
		h.Commands = append(h.Commands, c)
	}
	return h
}

func TestAnHonestHistoryPasses(t *testing.T) {
	h := honest()
	h.Statuses = []Status{{At: 26, Index: 29}}
	h.Remote = &Remote{Load: Span{0, 50}, Duties: []Span{{29, 50}}, Members: []string{"a1"}}
	if found := Check(h); found != nil {
		t.Fatal(found)
	}
	if got := h.Commands[3].Answer().Reply.Balance; got != 100-25-1-6-2 {
		t.Fatalf("the balance is %d", got)
	}
}

func TestPlantedViolationsAreFound(t *testing.T) {
	status := func(digest string) (s Status) {
		s.Version, s.Digest.Value = 1, digest
		return s
	}
	holding := func(index, old uint64) Status {
		s := status("x")
		s.Index, s.Layouts = index, map[string]uint64{"1": old}
		return s
	}
	for _, planted := range []struct {
		name, check string
		plant       func(h *History, charge, read *Answer)
	}{
		{"lost write", "replay", func(_ *History, _, read *Answer) { read.Reply.Balance, read.Reply.Spent = 74, 26 }},
		{"double debit", "replay", func(_ *History, _, read *Answer) { read.Reply.Balance -= 8; read.Reply.Spent += 8 }},
		{"stale read", "order", func(h *History, _, read *Answer) { *read = *h.Commands[1].Answer(); read.Index++ }},
		{"wrong version", "version", func(_ *History, charge, _ *Answer) { charge.Version = 1 }},
		{"old rules under a new number", "replay", func(_ *History, charge, _ *Answer) { charge.Reply.Fee = 1 }},
		{"converted twice", "replay", func(_ *History, _, read *Answer) { read.Reply.Chain = link(read.Reply.Chain, 29) }},
		{"a refused write ran", "replay", func(h *History, _, _ *Answer) { h.Commands[2].Attempts[0].Answer = nil }},
		{"a resend ran again", "once", func(h *History, charge, _ *Answer) {
			again := *charge
			again.Index++
			h.Commands[2].Attempts = append(h.Commands[2].Attempts, Attempt{Answer: &again})
		}},
		{"a minority answered", "minority", func(h *History, _, _ *Answer) { h.Cuts = []Cut{{"a1", 39, 50}} }},
		{"service without a digest", "placeholder", func(h *History, _, _ *Answer) { h.Statuses = []Status{{State: "serving", Version: 1}} }},
		{"a schedule came early", "schedule", func(h *History, _, _ *Answer) { h.Versions[1].Due = 31 }},
		{"a schedule came late", "schedule", func(h *History, _, _ *Answer) { h.Versions[1].Due = 20 }},
		{"a digest was left out", "digest", func(h *History, _, _ *Answer) {
			h.Statuses = []Status{status("x")}
			h.Statuses[0].State, h.Statuses[0].Index = "serving", 10_001
		}},
		{"sweeps differ", "state", func(h *History, _, _ *Answer) {
			h.Statuses = []Status{status("x"), status("x")}
			h.Statuses[1].Migration.Converted = 1
		}},
		{"rules returned for no failure", "probation", func(h *History, _, _ *Answer) { h.Versions[1].Why = "probation" }},
		{"other rules returned", "rollback", func(h *History, _, _ *Answer) { h.Versions[1].Why = "rollback" }},
		{"failing rules stayed", "probation", func(h *History, charge, _ *Answer) {
			h.Versions[1].Layout, h.Versions[1].Window, h.Versions[1].Verdict, charge.Outcome = 1, 10, "failed", "failed"
		}},
		{"a status showed what was not final", "shown", func(h *History, _, _ *Answer) { h.Statuses = []Status{{At: 26, Index: 30}} }},
		{"so did a snapshot", "shown", func(h *History, _, _ *Answer) {
			h.Statuses = []Status{{At: 26}}
			h.Statuses[0].Snapshot.Index = 35
		}},
		{"a snapshot named another version", "version", func(h *History, _, _ *Answer) {
			h.Statuses = []Status{status("x")}
			h.Statuses[0].Snapshot.Index, h.Statuses[0].Snapshot.Version = 20, 2
		}},
		{"a wrong clock won", "clock", func(h *History, _, _ *Answer) { h.Began = int64(time.Minute) }},
		{"a majority was silent", "majority", func(h *History, _, _ *Answer) { h.Remote = &Remote{Duties: []Span{{31, 50}}} }},
		{"an outage went on", "majority", func(h *History, _, _ *Answer) { h.Remote = &Remote{Load: Span{0, time.Minute}} }},
		{"a member stayed away", "recovery", func(h *History, _, _ *Answer) {
			h.Remote = &Remote{Load: Span{0, 2 * time.Minute}, Members: []string{"b1"}}
		}},
		{"a replica mended a fork", "innocent", func(h *History, _, _ *Answer) { h.Remote, h.Statuses = &Remote{}, []Status{{Forks: 1}} }},
		{"another reason", "reason", func(_ *History, charge, _ *Answer) { charge.Reason = "out_of_fuel" }},
		{"a rewrite in one step", "steps", func(h *History, _, _ *Answer) { h.Statuses = []Status{holding(29, 2000), holding(31, 0)} }},
		{"a record outlived its migration", "layouts", func(h *History, _, _ *Answer) { h.Versions[1].Migrated, h.Statuses = 35, []Status{holding(35, 1)} }},
		{"a migration ended before its index", "layouts", func(h *History, _, _ *Answer) { h.Versions[1].Migrated, h.Statuses = 35, []Status{holding(34, 0)} }},
		{"a right clock was blamed", "skew", func(h *History, _, _ *Answer) {
			h.Statuses = []Status{{Alarms: []string{"its clock is 2m0s ahead of the cluster's time"}}}
		}},
		{"a wrong clock was not", "skew", func(h *History, _, _ *Answer) {
			h.Remote = &Remote{Skews: []Note{{Span{0, time.Minute}, []string{"a1"}}}}
			h.Statuses = slices.Repeat([]Status{{Name: "a1", State: "serving", At: 30 * time.Second}}, 100)
		}},
		{"an answer named no history", "history", func(h *History, _, _ *Answer) { h.Commands[3].Attempts[0].History = "" }},
		{"a history began without an override", "history", func(h *History, _, _ *Answer) { h.Commands[3].Attempts[0].History = "h2" }},
		{"an abandoned history answered", "history", func(h *History, _, _ *Answer) {
			h.Overrides, h.Commands[2].Attempts[0].History = []Span{{26, 36}}, "h2"
		}},
		{"a key was not kept", "kept", func(h *History, _, _ *Answer) { h.Commands[2].Attempts[0].KeptUntil = 0 }},
		{"a resend extended its key's life", "kept", func(h *History, _, _ *Answer) {
			again := h.Commands[2].Attempts[0]
			again.KeptUntil++
			h.Commands[2].Attempts = append(h.Commands[2].Attempts, again)
		}},
		{"one release stated two times a minute apart", "kept", func(h *History, _, _ *Answer) {
			again := h.Commands[2].Attempts[0]
			again.KeptUntil += int64(time.Minute)
			h.Commands[2].Attempts = append(h.Commands[2].Attempts, again)
		}},
		{"a fork", "digest", func(h *History, _, _ *Answer) { h.Statuses = []Status{status("x"), status("y")} }},
	} {
		h := honest()
		planted.plant(h, h.Commands[2].Answer(), h.Commands[3].Answer())
		if found := Check(h); !slices.ContainsFunc(found, func(v Violation) bool { return v.Check == planted.check }) {
			t.Errorf("%s: want a violation of %q, got %v", planted.name, planted.check, found)
		}
	}
}

func TestEveryForgeryOfASoundRecordIsCaught(t *testing.T) {
	h := honest()
	h.Statuses = []Status{{At: 26, Version: 1}}
	h.Statuses[0].Digest.Value = "x"
	if planted, missed := Forge(h); planted != len(forgeries) || missed != nil {
		t.Errorf("of %d forgeries, the check missed %q", planted, missed)
	}
	if found := Check(h); found != nil {
		t.Errorf("the forgeries spoilt the record itself: %v", found)
	}
}

// fed adds to the honest history its feed, and an export from between the upgrade and the second charge.
func fed() *History {
	h := honest()
	r := Reading{Through: 40}
	for _, c := range h.Commands[:3] {
		r.Writes = append(r.Writes, Write{Answer: *c.Answer(), Caller: "shop", Method: c.Method, Args: c.Args, Keys: []string{"a1"}})
	}
	record := Record{Balance: 2 * 74, Spent: 2 * 26, Layout: 2, Chain: link(h.Commands[1].Answer().Reply.Chain, 29)}
	h.Readings, h.Exports = []Reading{r}, []Export{{Index: 29, Version: 2, Money: 100, Records: map[string]Record{"a1": record}}}
	return h
}

func TestPlantedFlawsInFeedsAndExportsAreFound(t *testing.T) {
	if found := Check(fed()); found != nil {
		t.Fatal(found)
	}
	for _, planted := range []struct {
		name, check string
		plant       func(h *History, r *Reading, x *Export)
	}{
		{"a hole", "feed", func(_ *History, r *Reading, _ *Export) { r.Writes = slices.Delete(r.Writes, 1, 2) }},
		{"a mark ahead of its writes", "feed", func(_ *History, r *Reading, _ *Export) { r.Writes = r.Writes[:2] }},
		{"a repeat", "feed", func(_ *History, r *Reading, _ *Export) { r.Writes = slices.Insert(r.Writes, 1, r.Writes[1]) }},
		{"a repeat on resuming", "feed", func(_ *History, r *Reading, _ *Export) { r.After = 10 }},
		{"two writes swapped", "feed", func(_ *History, r *Reading, _ *Export) { slices.Reverse(r.Writes[:2]) }},
		{"a knock that was answered is missing", "feed", func(h *History, _ *Reading, _ *Export) { h.Knocks = []Attempt{{Answer: &Answer{Index: 35}}} }},
		{"another reply", "feed", func(_ *History, r *Reading, _ *Export) { r.Writes[2].Reply.Fee++ }},
		{"another caller", "feed", func(h *History, _ *Reading, _ *Export) { h.Commands[0].Caller = "bank" }},
		{"a read", "feed", func(h *History, r *Reading, _ *Export) {
			r.Writes = append(r.Writes, Write{Answer: *h.Commands[3].Answer()})
		}},
		{"the state of another index", "export", func(_ *History, _ *Reading, x *Export) { x.Index = 30 }},
		{"a missing record", "export", func(_ *History, _ *Reading, x *Export) { x.Records, x.Money = nil, 0 }},
		{"a record too many", "export", func(_ *History, _ *Reading, x *Export) { x.Records["a2"] = Record{Layout: 2} }},
		{"a wrong total", "export", func(_ *History, _ *Reading, x *Export) { x.Money++ }},
	} {
		h := fed()
		planted.plant(h, &h.Readings[0], &h.Exports[0])
		if found := Check(h); !slices.ContainsFunc(found, func(v Violation) bool { return v.Check == planted.check }) {
			t.Errorf("%s: want a violation of %s, got %v", planted.name, planted.check, found)
		}
	}
}
