// Package steps checks what a cluster did with timers, jobs, conversions and events against what the manual promises.
//
// The cluster runs the rules in testdata. The simulator and the audit each fill a Record with what callers, operators and readers of the feed
// were told. Check replays that through a model, which shares no code with the machine or with those rules.
package steps

import (
	"fmt"
	"reflect"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/status"
)

// These are the kinds of Violation.
const (
	ExtraStep    = "extra step"    // a step ran twice, early, or without cause
	WrongStep    = "wrong step"    // another should have come first, or it saw the wrong time
	WrongVersion = "wrong version" // of a step or a call
	Overdue      = "overdue"       // a call touched a key that had a step outstanding
	WrongAnswer  = "wrong answer"  // or the wrong outcome of a step
	WrongEvents  = "wrong events"
	WrongFeed    = "wrong feed" // it differs between replicas or from an answer, has a hole, or repeats a write
	Unfinished   = "unfinished" // the background stopped with work left
	WrongCount   = "wrong count"
	WrongExport  = "wrong export"
)

// Violation is a broken promise.
type Violation struct{ Kind, Detail string }

func (v *Violation) Error() string { return v.Kind + ": " + v.Detail }

func broken(kind, format string, args ...any) *Violation {
	return &Violation{kind, fmt.Sprintf(format, args...)}
}

// Args are those of every method. Each write has a Token of its own. Times are in nanoseconds.
type Args struct {
	Key      string `json:"key"`
	To       string `json:"to"`
	Token    int64  `json:"token"`
	Amount   int64  `json:"amount"`
	At       int64  `json:"at"`
	Every    int64  `json:"every"`
	Renewals int64  `json:"renewals"`
}

// Reply is that of every method.
type Reply struct{ Balance, Region, Minutes, Trail, Bills, Renew, Expire int64 }

// Event is the only kind that the rules emit.
type Event struct {
	Key            string
	Balance, Trail int64
}

// Call is one that ran, as its caller or the feed tells of it.
type Call struct {
	Index   uint64
	Time    int64
	Version uint32
	Method  string
	Args    Args
	Outcome feed.Outcome
	Reply   Reply
}

// Step is one that the feed tells of.
type Step struct {
	Key, Name string
	Version   uint32
	Time      int64
	Failed    bool
	Events    []Event
}

// Line is what the feed has at one index. It is zero if that is nothing.
type Line struct {
	Call
	Events []Event
	Steps  []Step
}

// Version is one that the cluster lists, with what its operator asked for.
type Version struct {
	First                    uint64
	ActivatedAt, ScheduledAt int64
	Edition, Surcharge       int64
	KeepOld, Repair          bool
	Restores                 uint32 // the version that a rollback returned to
}

// Job is a run of the job gift, as the cluster lists it.
type Job struct {
	Index        uint64
	Time, Amount int64
	Failed       uint64
}

// Record is what was seen of one history. Its zero value is empty.
type Record struct {
	Versions []Version // from version 1
	Jobs     []Job
	Answers  []Call
	Exports  []Export
	// Complete says that every write which was in doubt has been sent again and answered. Any other was refused, and must not have run.
	Complete bool
	// AtRest has statuses from when the background had finished, and no timer was left to come due. They all have one index.
	AtRest []status.Status
	// Cramped says that the quota may have been full.
	Cramped bool

	lines   map[uint64]sighting
	through uint64
	era     int // how often the history has been rewound
}

type sighting struct {
	Line
	source string
	era    int
}

// Through returns the last index that a feed has shown.
func (r *Record) Through() uint64 { return r.through }

// Show takes the lines that a replica's feed had after one index and through another. All feeds must agree.
func (r *Record) Show(source string, after, through uint64, lines []Line) *Violation {
	if r.lines == nil {
		r.lines = map[uint64]sighting{}
	}
	for index := after + 1; index <= through; index++ {
		var l Line
		if len(lines) > 0 && lines[0].Index == index {
			l, lines = lines[0], lines[1:]
		}
		if first, seen := r.lines[index]; !seen || first.era != r.era {
			r.lines[index] = sighting{l, source, r.era}
		} else if !reflect.DeepEqual(l, first.Line) {
			return broken(WrongFeed, "at index %d, %s has %+v, and %s had %+v", index, source, l, first.source, first.Line)
		}
		r.through = max(r.through, index)
	}
	if len(lines) > 0 {
		return broken(WrongFeed, "between %d and %d, %s sent index %d out of turn", after, through, source, lines[0].Index)
	}
	return nil
}

// Rewind notes an override or a restore. Any answer may be lost, and each line stands only until the new history shows its index.
func (r *Record) Rewind() {
	r.Answers, r.AtRest, r.through = nil, nil, 0
	r.era++
}

// Count returns how many steps of each kind the feed has, to show what a run has tested.
func (r *Record) Count() map[string]int {
	counts := map[string]int{}
	for index := uint64(1); index <= r.through; index++ {
		l := r.lines[index]
		for _, s := range l.Steps {
			counts[s.Name]++
			if s.Failed {
				counts["failed "+s.Name]++
			}
			if l.Method != "" {
				counts["step in a write"]++
			}
			if s.Version != r.versionAt(index) {
				counts["step of an earlier version"]++
			}
		}
	}
	return counts
}

func (r *Record) versionAt(index uint64) uint32 {
	n := len(r.Versions)
	for n > 1 && r.Versions[n-1].First > index {
		n--
	}
	return uint32(n)
}

// LineOf decodes a write.
func LineOf(w *feed.Write) (l Line, err error) {
	decode := func(v feed.Value, into any) {
		if err == nil && v.Type != nil {
			err = v.Decode(into)
		}
	}
	events := func(from []feed.Event) (to []Event) {
		for _, e := range from {
			var notice struct{ Balance, Trail int64 }
			decode(e.Value, &notice)
			to = append(to, Event{string(e.Key), notice.Balance, notice.Trail})
		}
		return to
	}
	l.Call = Call{Index: w.Index, Time: w.Time.UnixNano(), Version: w.Version, Method: w.Method, Outcome: w.Outcome}
	decode(w.Args, &l.Args)
	decode(w.Reply, &l.Reply)
	l.Events = events(w.Events)
	for _, s := range w.Steps {
		l.Steps = append(l.Steps, Step{string(s.Key), s.Name, s.Version, s.Time.UnixNano(), s.Outcome != feed.OK, events(s.Events)})
	}
	return l, err
}
