package steps

import (
	"bytes"
	"cmp"
	"encoding/json"
	"time"

	"example.com/rulebook/api/feed"
)

type printedEvents []struct {
	Key   string
	Value Event
}

// of gives the events the key of their step, if they name none.
func (printed printedEvents) of(key string) (events []Event) {
	for _, e := range printed {
		events = append(events, Event{cmp.Or(e.Key, key), e.Value.Balance, e.Value.Trail})
	}
	return events
}

type printedLine struct {
	Call
	Time   time.Time
	Events printedEvents
	Steps  []struct {
		Key, Step string
		Version   uint32
		Time      time.Time
		Outcome   feed.Outcome
		Events    printedEvents
	}
}

// ReadLines decodes the feed's JSON, and leaves out its marks.
func ReadLines(text []byte) (lines []Line, _ error) {
	for one := range bytes.Lines(text) {
		var p printedLine
		if err := json.Unmarshal(one, &p); err != nil {
			return nil, err
		}
		l := Line{Call: p.Call, Events: p.Events.of("")}
		l.Time = p.Time.UnixNano()
		for _, s := range p.Steps {
			l.Steps = append(l.Steps, Step{s.Key, s.Step, s.Version, s.Time.UnixNano(), s.Outcome != feed.OK, s.Events.of(s.Key)})
		}
		if l.Index != 0 {
			lines = append(lines, l)
		}
	}
	return lines, nil
}
