package cli

import (
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

func TestARemovalWaitsUntilAVoterThatStaysHasTheArchivesLog(t *testing.T) {
	voter := func(state status.State, batch, trimmed uint64) *client.Status {
		return &client.Status{State: state, Archives: []status.Archive{{Name: "vault", Batch: batch, Trimmed: trimmed}}}
	}
	lacks := func(trimmed uint64) *client.Status { return voter(status.Serving, 100, trimmed) }
	heard := func(trimmed uint64) *client.Status {
		return &client.Status{State: status.Serving, HeardArchives: lacks(trimmed).Archives}
	}
	for name, c := range map[string]struct {
		leaver, stayer *client.Status
		waits          bool
	}{
		"only the leaver has the log":                  {lacks(0), lacks(900), true},
		"both have it":                                 {lacks(0), lacks(0), false},
		"neither has it":                               {lacks(900), lacks(900), false},
		"a stopped leaver may have it":                 {nil, lacks(900), true},
		"a stopped leaver, and the other has it":       {nil, lacks(0), false},
		"a stopped leaver, and the other only heard":   {nil, heard(900), true},
		"a stopped leaver, and no archive":             {nil, &client.Status{State: status.Serving}, false},
		"the other has it, but is halted":              {lacks(0), voter(status.Halted, 100, 0), true},
		"the other has it, but may yet copy a state":   {lacks(0), voter(status.Joining, 100, 0), true},
		"the archiver has found only the leaver":       {lacks(0), heard(0), true},
		"the archiver has found neither":               {heard(0), heard(0), false},
		"the leaver has it, and only heard":            {heard(0), lacks(900), true},
		"a restarted leaver recalls an older position": {voter(status.Serving, 60, 30), lacks(20), true},
	} {
		got := roster{{Name: "a1", Status: c.leaver}, {Name: "a2", Status: c.stayer}}.archiveThatNeeds("a1")
		if (got == "vault") != c.waits {
			t.Errorf("%s: it waits for %q", name, got)
		}
	}
}
