package mirror

import (
	"slices"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
)

// These are the causes that are neither a method nor a timer or a job. No method's name has a colon.
const (
	causeConversion = "upgrade:conversion"
	causeRecount    = "upgrade:recount"
	causeOpening    = "mirror:opening"
	causeGap        = "mirror:gap"
	causeRestore    = "mirror:restore"
)

// A heard is a copy of what one command did.
type heard struct {
	index   uint64
	time    int64
	catalog *lifecycle.Catalog
	images  []machine.Image
	stepped bool // some timer or job ran

	method              *schema.Method // nil unless a call that may write has run
	outcome             machine.Outcome
	reason              string
	caller, args, reply []byte
}

// rows is text for COPY.
type rows struct {
	history, movements []block
	size               int   // of that text
	flows              flows // of the movements
	hours              hours // that the history falls in
	late               bool  // they may be of an index that the position has passed
	err                error
	done               chan struct{} // is closed once the rest is final
}

// An event is the start of a row.
type event struct {
	time    int64
	index   uint64
	part    int // its place among one key's rows of one command
	version uint32
	key     []byte
	cause   string
}

// A scribe turns commands into rows, on one goroutine.
type scribe struct {
	*reader
	nul                nulSpelling
	out                *rows
	history, movements draft
	before, after      shares
	moves              []move
	// These are of the row in hand.
	head, args, reply []byte
	dated             int64
	date              []byte
}

func (s *scribe) command(h *heard) (err error) {
	s.use(h.catalog)
	if h.method != nil {
		if s.args, err = h.method.Args.ToJSON(s.args[:0], h.args); err != nil {
			s.args = nil // The rules may take more than their types say.
		}
		if s.reply, err = h.method.Reply.ToJSON(s.reply[:0], h.reply); err != nil || h.outcome == machine.Failed {
			s.reply = s.reply[:0]
		}
		s.args, s.reply = s.nul.spell(s.args), s.nul.spell(s.reply)
	}
	for i := range h.images {
		if err := s.image(h, &h.images[i]); err != nil {
			return err
		}
	}
	return nil
}

// image books an entry's steps each by itself, so that a renewal is no revenue of the call that happened to run it.
func (s *scribe) image(h *heard, image *machine.Image) error {
	if err := s.count(&s.after, image.Before); err != nil {
		return err
	}
	e := event{index: h.index, key: image.Key}
	book := func(stage *machine.Stage) error { return s.step(&e, stage) }
	var err error
	passes := image.Wrote && image.Before.Key != nil && s.catalog.AwaitsPass(image.Before.Layout)
	switch {
	case passes && h.method == nil && !h.stepped && s.after.version >= s.catalog.PassStart().Version: // which saves converting every entry twice
		return book(&machine.Stage{Step: machine.PassStep(s.catalog, image.Key), Record: image.After})
	case passes || h.stepped || s.after.version < s.catalog.Active().Number: // A timer that its version lacks moves on, and is in no log.
		err = s.settler.Steps(image, h.time, book)
	}
	if s.moves = s.moves[:0]; err == nil && image.Wrote {
		err = s.reach(image.After)
	}
	e.time, e.part, e.version = h.time, e.part+1, s.catalog.Active().Number
	if h.method != nil {
		e.cause = h.method.Name
		s.write(e, h.caller, h.outcome, []byte(h.reason), s.args, s.reply)
	} else if len(s.moves) > 0 { // Nothing is known to get here, but the sums must hold.
		e.cause = causeConversion
		s.write(e, nil, machine.OK, nil, nil, nil)
	}
	return err
}

// reach counts the entry as it is next, and finds what has moved.
func (s *scribe) reach(next table.Record) error {
	version, err := s.read(next)
	if err != nil {
		return err
	}
	return s.reachAs(version)
}

// reachAs is reach for the entry that was read last, under a given version.
func (s *scribe) reachAs(version uint32) error {
	s.before, s.after = s.after, s.before
	err := s.countAs(&s.after, version)
	s.moves = appendMoves(s.moves[:0], &s.before, &s.after)
	return err
}

// step gives every timer and job a row, and a conversion only if it moves a total. Each is counted by the version of its own time.
// The upgrades that have waited for it follow.
func (s *scribe) step(e *event, stage *machine.Stage) error {
	next, err := s.read(stage.Record)
	if err == nil {
		err = s.reachAs(min(next, max(s.after.version, firstVersionFor(s.catalog, stage.Record.Layout))))
	}
	if err != nil {
		return err
	}
	if e.part++; stage.Ran || len(s.moves) > 0 {
		step, outcome := &stage.Step, machine.OK
		if e.time, e.version, e.cause = step.Time, step.Version, causeConversion; step.Kind != entry.ConversionStep && stage.Ran {
			e.cause = step.Name(s.catalog.Versions[step.Version-1].Description)
		}
		if len(step.Reason) > 0 {
			outcome = machine.Failed
		}
		s.write(*e, nil, outcome, step.Reason, nil, nil)
	}
	_, err = s.recountTo(e, next)
	return err
}

// recountTo takes the entry that was read last through each upgrade up to a version, and reports whether any counts it in another way.
func (s *scribe) recountTo(e *event, version uint32) (differs bool, err error) {
	for err == nil && s.after.version < version {
		next := &s.catalog.Versions[s.after.version]
		err = s.reachAs(next.Number)
		if differs = differs || len(s.moves) > 0 || s.before.failed != s.after.failed; len(s.moves) > 0 {
			e.time, e.part, e.version, e.cause = next.ActivatedAt, e.part+1, next.Number, causeRecount
			s.write(*e, nil, machine.OK, nil, nil, nil)
		}
	}
	return differs, err
}

// write adds a row of history, and a movement for each of s.moves.
func (s *scribe) write(e event, caller []byte, outcome machine.Outcome, reason, args, reply []byte) {
	s.begin(e)
	b := appendTextOrNull(append(s.history.tail, s.head...), caller)
	b = appendJSON(appendJSON(appendTextOrNull(appendName(b, outcome.String()), reason), args), reply)
	if len(s.moves) == 0 {
		b = appendNull(b)
	} else {
		b = append(b, '{')
		for i, m := range s.moves {
			b = m.appendAmount(appendMember(b, i, m.total))
		}
		b = append(b, '}', '\t')
	}
	s.history.keep(append(s.after.appendJSON(b), '\n'))
	for _, m := range s.moves {
		b := append(m.appendAmount(appendName(append(s.movements.tail, s.head...), m.total)), '\t')
		s.movements.keep(endRow(appendJSON(appendNumber(b, m.after), args)))
		s.out.flows.add(e, m)
	}
}

// begin writes the fields that history and movements share.
func (s *scribe) begin(e event) {
	if e.time != s.dated || len(s.out.hours) == 0 {
		at := timeOf(e.time)
		s.dated, s.date = e.time, append(at.AppendFormat(s.date[:0], time.RFC3339Nano), '\t')
		s.out.hours.add(at)
	}
	b := appendNumber(appendNumber(appendNumber(append(s.head[:0], s.date...), int64(e.index)), int64(e.part)), int64(e.version))
	s.head = appendName(appendText(b, e.key), e.cause)
}

// finish puts all that it has written in s.out.
func (s *scribe) finish() {
	var history, movements int
	s.out.history, history = s.history.finish()
	s.out.movements, movements = s.movements.finish()
	s.out.size = history + movements
}

// chunkBytes is about a millisecond of a scribe's work.
const chunkBytes = 512 << 10

// A chunk is some commands on their way to a scribe.
type chunk struct {
	commands []heard
	images   []machine.Image
	bytes    []byte
	out      *rows
}

func (c *chunk) hold(b []byte) []byte {
	start := len(c.bytes)
	c.bytes = append(c.bytes, b...) // What was held before stays where it is.
	return slices.Clip(c.bytes[start:])
}

func (c *chunk) add(h heard) {
	first := len(c.images)
	for _, image := range h.images {
		image.Key = c.hold(image.Key)
		for _, r := range [...]*table.Record{&image.Before, &image.After} {
			if r.Key != nil {
				r.Key, r.Value = image.Key, c.hold(r.Value)
			}
		}
		c.images = append(c.images, image)
	}
	h.images, h.caller, h.args, h.reply = c.images[first:], c.hold(h.caller), c.hold(h.args), c.hold(h.reply)
	c.commands = append(c.commands, h)
}

// transcribe makes a chunk's rows, and empties it. It returns the size of their text.
func (s *scribe) transcribe(c *chunk) int {
	s.out = c.out
	for i := 0; i < len(c.commands) && s.out.err == nil; i++ {
		s.out.err = s.command(&c.commands[i])
	}
	s.finish()
	close(s.out.done)
	*c = chunk{commands: c.commands[:0], images: c.images[:0], bytes: c.bytes[:0]}
	return s.out.size
}
