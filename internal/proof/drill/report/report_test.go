package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/drill/figures"
)

var result = &Result{
	Name: "<x>", Violations: []string{"money: some is missing"}, Commands: 1234567, Duration: Seconds(20 * time.Second),
	P99: Millis(23456789), Max: Millis(figures.Forever),
	Windows: []Window{{FloorP99: Millis(77 * time.Millisecond), ReplicaCores: 3.25}}, Floor: &Floor{ProvesNothing: true},
	EachSecond: []Window{{WriteP99: Millis(time.Second), Max: Millis(figures.Forever)}},
	Upgrades:   []Upgrade{{Name: "v3", Submitted: Seconds(1500 * time.Millisecond), Migrated: Never, Rewrites: true}},
	Faults:     []Fault{{Fault: "kill", Target: "leader", CaughtUp: Never}},
}

func TestJSONHasPlainNumbersEvenForInfinity(t *testing.T) {
	text, err := json.Marshal(result)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`"p99_ms":23.457,`, `"max_ms":1.7976931348623157e+308,`, `"submitted_s":1.5,`} {
		if !strings.Contains(string(text), want) {
			t.Errorf("no %s in %s", want, text)
		}
	}
}

func TestJSONHasTheNamesThatScriptsRelyOn(t *testing.T) {
	for _, c := range []struct {
		value any
		names string
	}{
		{Window{}, "at_s floor_p99_ms replica_cores write_p99_ms read_p99_ms p50_ms max_ms answered"},
		{Upgrade{}, "name submitted_s active_s index migrated_s p99_ms"},
		{Fault{}, "fault at_s gap_ms returned_s caught_up_s"},
	} {
		text, err := json.Marshal(c.value)
		for name := range strings.FieldsSeq(c.names) {
			if err != nil || !strings.Contains(string(text), `"`+name+`":`) {
				t.Errorf("no %s in %s (%v)", name, text, err)
			}
		}
	}
}

func TestTheTextAndThePageShowEveryEventAndViolation(t *testing.T) {
	var text, page strings.Builder
	if result.WriteText(&text) != nil || result.WritePage(&page) != nil {
		t.Fatal("writing failed")
	}
	for _, want := range []string{"FAILED", "some is missing", "1,234,567", "upgrade v3", "kill", "never", "infinite", "77.0 ms", "3.25", "PROVES NOTHING"} {
		if !strings.Contains(text.String(), want) || !strings.Contains(page.String(), want) {
			t.Errorf("%q is missing", want)
		}
	}
	for _, unwanted := range []string{"<x>", "NaN", "ZgotmplZ", "http"} {
		if strings.Contains(page.String(), unwanted) {
			t.Errorf("the page holds %q", unwanted)
		}
	}
}
