package feed_test

import (
	"testing"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/schema"
)

var midnight = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// rulesOf gives version 7 events that count minutes, and version 8 events that count seconds.
func rulesOf(version uint32) *schema.Description {
	value := `{"kind":"struct","size":8,"fields":[{"name":"` + map[uint32]string{7: "minutes", 8: "seconds"}[version] + `","offset":0,"type":{"kind":"int64"}}]}`
	d, _ := schema.Parse([]byte(`{"name":"x","layout":1,"record":` + value + `,"methods":[{"name":"pay","args":` + value + `,"reply":` + value + `}],` +
		`"events":[{"name":"renewed","value":` + value + `},{"name":"low","value":` + value + `}]}`))
	return d
}

func event(key, name string, n byte) []feed.Event {
	return []feed.Event{{Key: []byte(key), Name: name, Value: feed.Value{Wire: []byte{8, n}}}}
}

func renewal() []feed.Step {
	return []feed.Step{{Key: []byte("ann"), Name: "timer:renew", Version: 7, Time: midnight, Outcome: feed.OK, Events: event("ann", "renewed", 0)}}
}

func wake() feed.Write {
	return feed.Write{Index: 91, Time: midnight.Add(time.Minute), Steps: renewal()}
}

func payment() feed.Write {
	w := wake()
	w.Version, w.Method, w.Outcome, w.Keys, w.Events = 8, "pay", feed.OK, [][]byte{[]byte("ann"), []byte("bob")}, event("bob", "low", 0)
	return w
}

func TestLinesShowEventsInTheTypesOfTheirOwnVersions(t *testing.T) {
	const steps = `"steps":[{"key":"ann","step":"timer:renew","version":7,"time":"2027-03-01T00:00:00Z","outcome":"ok","events":[{"name":"renewed","value":{"minutes":0}}]}]}`
	const call = `{"index":91,"version":8,"time":"2027-03-01T00:01:00Z","caller":"","method":"pay","keys":["ann","bob"],"args":{"seconds":0},"outcome":"ok","reply":{"seconds":0}`
	plain, skipped := payment(), wake()
	plain.Events, plain.Steps = nil, nil
	skipped.Steps = []feed.Step{{Key: []byte{0xff}, Name: "job:gift", Version: 8, Time: midnight, Outcome: feed.Failed, Reason: "trap"}}
	for want, w := range map[string]feed.Write{
		`{"index":91,"time":"2027-03-01T00:01:00Z",` + steps:                           wake(),
		call + `,"events":[{"key":"bob","name":"low","value":{"seconds":0}}],` + steps: payment(),
		call + "}": plain,
		`{"index":91,"time":"2027-03-01T00:01:00Z","steps":[{"key":` + string(schema.AppendString(nil, "\xff")) + `,"key_base64":"/w==","step":"job:gift","version":8,` +
			`"time":"2027-03-01T00:00:00Z","outcome":"failed","reason":"trap","events":[]}]}`: skipped,
	} {
		if err := w.SetTypes(rulesOf); err != nil {
			t.Fatal(err)
		}
		if line, err := w.AppendLine(nil, false); err != nil || string(line) != want+"\n" {
			t.Errorf("got %s (%v), want\n%s", line, err, want)
		}
	}
}

func TestAFilterLooksInsideSteps(t *testing.T) {
	for _, c := range []struct {
		feed.Filter
		wake, payment bool
	}{
		{feed.Filter{}, true, true},
		{feed.Filter{Methods: []string{"pay"}}, false, true},
		{feed.Filter{Keys: []string{"ann"}}, true, true},
		{feed.Filter{Keys: []string{"bob"}}, false, true},
		{feed.Filter{Events: []string{"renewed"}}, true, true},
		{feed.Filter{Events: []string{"low"}}, false, true},
		{feed.Filter{Events: []string{"other"}}, false, false},
		{feed.Filter{Events: []string{"low"}, Keys: []string{"ann"}}, false, false},
		{feed.Filter{Events: []string{feed.AnyEvent}, Keys: []string{"bob"}}, false, true},
	} {
		if a, b := c.Match(new(wake())), c.Match(new(payment())); a != c.wake || b != c.payment {
			t.Errorf("%+v: got %v and %v", c, a, b)
		}
	}
}
