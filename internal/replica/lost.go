package replica

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/replica/wire"
)

// LostCommand is a command that the cluster's history lacks, as an operator sees it.
type LostCommand struct {
	Index    uint64          `json:"index,omitempty"`
	Time     time.Time       `json:"time"`
	Caller   string          `json:"caller"`
	ID       string          `json:"id,omitempty"`
	Sequence uint64          `json:"sequence,omitempty"` // its number in a file of calls
	Kind     string          `json:"kind"`
	Method   string          `json:"method,omitempty"`
	Args     json.RawMessage `json:"args,omitempty"`
	RawArgs  []byte          `json:"raw_args,omitempty"` // if the rules cannot read them
	Outcome  string          `json:"outcome,omitempty"`
	Reply    json.RawMessage `json:"reply,omitempty"`
	// Final is false at a log's end, where the replica did not know whether a majority had saved the command.
	Final bool `json:"final"`
	// PerhapsResend says that it could not be replayed, and may only have got the answer of an earlier copy.
	// EarlierCopy is the index of that, if it is known.
	PerhapsResend bool   `json:"perhaps_resend,omitempty"`
	EarlierCopy   uint64 `json:"earlier_copy,omitempty"`
	// PerhapsLater says that it could not be replayed, and was sent again. If it was refused here, it ran later than its place says.
	PerhapsLater bool `json:"perhaps_later,omitempty"`
}

// Describe fills in a command whose Time, Final and Index are set, as far as they are known. receipt may be nil.
// It reports false for a command that only reads, or is the replicas' own housekeeping.
func (l *LostCommand) Describe(catalog *lifecycle.Catalog, encoded []byte, receipt *machine.Receipt) bool {
	var c command.Command
	if c.Parse(encoded) != nil {
		return false
	}
	switch c.Body.(type) {
	case command.Ping, command.Stage, command.Ready, command.Sweep, command.Wake, command.SetCeiling, command.NoteOutlet:
		return false
	}
	call, _ := c.Body.(command.Call)
	l.Kind, l.Caller, l.Method, l.Sequence = c.Kind().String(), c.By, call.Method, c.Sequence
	if c.ID != (command.ID{}) {
		l.ID = hex.EncodeToString(c.ID[:])
	}
	if receipt != nil {
		l.Outcome = receipt.Outcome.String()
	}
	ruled := len(catalog.Versions) - 1
	for l.Index != 0 && ruled > 0 && catalog.Versions[ruled].First > l.Index {
		ruled--
	}
	method := catalog.Versions[ruled].Description.Find(call.Method)
	if method != nil {
		l.Args, _ = method.Args.ToJSON(nil, call.Args)
		if receipt != nil && receipt.Outcome != machine.Failed {
			l.Reply, _ = method.Reply.ToJSON(nil, receipt.Reply)
		}
	}
	if terms := termsOf(c.Body, catalog.Versions[ruled].Description); terms != nil {
		l.Args, _ = json.Marshal(terms) // plain data cannot fail
	}
	if l.Args == nil {
		l.RawArgs = slices.Clone(call.Args)
	}
	// Without an index, any version may have run it.
	wrote := func(v lifecycle.Version) bool { m := v.Description.Find(call.Method); return m != nil && !m.ReadOnly }
	return method == nil || !method.ReadOnly || l.Index == 0 && slices.ContainsFunc(catalog.Versions, wrote)
}

// droppedAlarmFor is how long a dropped end of the log stays an alarm. Its file stays for good.
const droppedAlarmFor = time.Hour

// DroppedEnd is the end of a log that gave way to a new history.
type DroppedEnd struct {
	At      time.Time         `json:"at"`
	Batches []consensus.Batch `json:"batches"`
}

// dropped keeps such an end on the disk from before the log is cut until its alarm is over.
// So a restart meanwhile lists the commands again, and raises the alarm again.
type dropped struct {
	DroppedEnd
	unsaved       bool
	tried, listed int // of its batches
	alarm         string
	until         time.Duration
}

// add may hear of a batch twice, if a crash came before the log was cut.
func (d *dropped) add(b consensus.Batch, now time.Time) {
	if len(d.Batches) == 0 {
		d.At = now.UTC()
	}
	if !slices.ContainsFunc(d.Batches, func(had consensus.Batch) bool { return had.Position == b.Position }) {
		d.Batches, d.unsaved = append(d.Batches, b), true
	}
}

// take returns what must be saved before the log's next write, or nil.
func (d *dropped) take() *DroppedEnd {
	if !d.unsaved {
		return nil
	}
	d.unsaved = false
	return new(d.DroppedEnd)
}

func (d *dropped) alarmAt(now time.Duration) string {
	if now > d.until {
		return ""
	}
	return d.alarm
}

// recordDropped saves the commands that gave way, once there is a catalog to read them by.
// They were answered only if the operator's word was false, which no replica can tell.
func (r *Replica) recordDropped() {
	d, end, catalog := &r.dropped, r.dropped.DroppedEnd, r.Catalog()
	if d.listed > 0 && d.listed == len(end.Batches) && r.loop.Elapsed() > d.until {
		*d = dropped{unsaved: true}
		return
	}
	if d.tried == len(end.Batches) || catalog == nil {
		return
	}
	d.tried = len(end.Batches)
	r.loop.Do(loop.CompileLane, func() func() {
		commands := describeBatches(catalog, end.Batches)
		if len(commands) == 0 {
			return func() { d.listed = len(end.Batches) }
		}
		path, err := r.Disk.SaveDropped(end.At, commands)
		where := "They are listed in " + path
		if err != nil {
			where = fmt.Sprintf("Listing them failed, and will be tried again at its next start: %v", err)
		}
		return func() {
			if err == nil {
				d.listed = len(end.Batches)
			}
			d.until = r.loop.Elapsed() + droppedAlarmFor
			d.alarm = fmt.Sprintf("the history that an override began lacks %d of the commands at the end of its log. "+
				"They were not answered, unless a disk that was vouched for was an old copy. %s", len(commands), where)
			r.Log.Warn("dropped the end of its log", "commands", len(commands), "file", path, "error", err)
		}
	})
}

func describeBatches(catalog *lifecycle.Catalog, batches []consensus.Batch) (commands []LostCommand) {
	for i := 1; i < len(batches); i++ {
		if b := batches[i]; b.Index != batches[i-1].Index+1 || b.Term < batches[i-1].Term { // a second override dropped the rest
			return append(describeBatches(catalog, batches[:i]), describeBatches(catalog, batches[i:])...)
		}
	}
	each := func(f func(at int64, encoded []byte)) {
		var contents wire.Batch
		for _, b := range batches {
			if contents.Parse(b.Data) != nil {
				continue // no replica of this binary can have answered it
			}
			for _, encoded := range contents.Commands {
				f(contents.Time, encoded)
			}
		}
	}
	var copies Copies
	each(func(_ int64, encoded []byte) { copies.Expect(encoded) })
	each(func(at int64, encoded []byte) {
		if c := (LostCommand{Time: time.Unix(0, at).UTC()}); copies.Lost(&c, encoded) && c.Describe(catalog, encoded, nil) {
			commands = append(commands, c)
		}
	})
	return commands
}
