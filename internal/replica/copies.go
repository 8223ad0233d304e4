package replica

import (
	"crypto/sha256"
	"strings"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
)

// Copies tells resends from lost commands in a stretch of the log that cannot be replayed.
//
// Whoever redoes a list must neither miss a command nor redo one twice. An id alone does not settle that:
// its first copy may have been refused, and a later one runs again once the receipt has ended.
// So a copy is left out only if it cannot have run, or if a listed copy stands for it. Any other doubt is marked.
type Copies struct {
	// Receipts is the state at the end of the stretch, or nil.
	Receipts *machine.Machine
	// Whole says that every command before the lost ones is given to Kept.
	Whole bool

	time    int64
	earlier map[[sha256.Size]byte]*earlier
	turns   map[turn]unlisted
}

// turn is one number of one sequence.
type turn struct {
	by     string
	id     command.ID
	number uint64
}

// unlisted describes the lost copies of a turn, until one has been judged.
type unlisted struct {
	toCome int
	passed bool // one that may have run was passed over for a later one
}

// earlier describes the copies of one command so far that may have run.
type earlier struct {
	index uint64 // of the last
	until int64  // by when their receipts have ended
	// Until then, a further copy runs only if the listed one and those after it did not.
	listedUntil int64
	toCome      int      // lost copies that Lost has yet to be given
	doubted     []uint64 // the indexes of the lost copies that no receipt shows to have run
}

// Expect must first be given each lost command.
func (cs *Copies) Expect(encoded []byte) {
	if c, named := parseNamed(encoded); named {
		if cs.of(c).toCome++; c.Sequence > 0 {
			if cs.turns == nil {
				cs.turns = map[turn]unlisted{}
			}
			t := turn{c.By, c.ID, c.Sequence}
			cs.turns[t] = unlisted{toCome: cs.turns[t].toCome + 1}
		}
	}
}

// Kept takes, in order, the commands that the cluster's history has too.
func (cs *Copies) Kept(index uint64, time int64, encoded []byte) {
	cs.time = max(cs.time, time)
	if c, named := parseNamed(encoded); named {
		if e := cs.earlier[keyOfCopies(c)]; e != nil {
			if mayHave, _ := cs.ran(index, &c); mayHave {
				e.note(index, &c, cs.time)
			}
		}
	}
}

// Lost takes the commands after those, in order. It reports whether one must be listed, and marks it if it may be a resend,
// or may have been refused here and have run as a later copy.
func (cs *Copies) Lost(l *LostCommand, encoded []byte) bool {
	cs.time = max(cs.time, l.Time.UnixNano())
	l.Time = time.Unix(0, cs.time).UTC() // Logged time never goes back, though a batch's stamp may.
	c, named := parseNamed(encoded)
	if !named {
		return true
	}
	e := cs.of(c)
	e.toCome--
	mayHave, did := cs.ran(l.Index, &c)
	if !cs.inTurn(&c, mayHave) || did {
		return did
	}
	l.PerhapsLater, e.doubted = e.toCome > 0, append(e.doubted, l.Index)
	least, _ := c.Remembered(cs.time)
	defer e.note(l.Index, &c, cs.time)
	switch {
	case cs.time < e.listedUntil:
		e.listedUntil = min(e.listedUntil, least)
		return false
	case cs.time < e.until:
		l.PerhapsResend, l.EarlierCopy = true, e.index
	default:
		l.PerhapsResend, e.listedUntil = !cs.Whole, least
	}
	return true
}

// RanAfter takes a command that ran after the stretch, and returns the indexes of its copies that may have been refused within that.
func (cs *Copies) RanAfter(encoded []byte) []uint64 {
	if c, named := parseNamed(encoded); named {
		if e := cs.earlier[keyOfCopies(c)]; e != nil {
			return e.doubted
		}
	}
	return nil
}

// inTurn reports whether to judge a copy. A sequence sends many calls at once, and all after a refused one are refused too.
// So it passes over a copy that comes before the previous number's, as long as another is to come.
func (cs *Copies) inTurn(c *command.Command, mayHave bool) bool {
	t := turn{c.By, c.ID, c.Sequence}
	u, pending := cs.turns[t]
	if !pending {
		return mayHave
	}
	_, early := cs.turns[turn{c.By, c.ID, c.Sequence - 1}]
	if u.toCome--; u.toCome > 0 && (early || !mayHave) {
		cs.turns[t] = unlisted{u.toCome, u.passed || mayHave}
		return false
	}
	delete(cs.turns, t)
	return mayHave || u.passed
}

// ran says what a copy's deadline and the receipts show.
func (cs *Copies) ran(index uint64, c *command.Command) (mayHave, did bool) {
	if c.Deadline < cs.time {
		return false, false
	}
	if cs.Receipts == nil {
		return true, false
	}
	least, _ := c.Remembered(cs.time)
	if c.Sequence > 0 {
		return c.Sequence <= cs.Receipts.RanInSequence(c) || least <= cs.Receipts.Time(), false
	}
	first, free, found := cs.Receipts.FirstCopy(c)
	if !found {
		free = cs.Receipts.Time()
	} else if first <= index {
		return first == index, first == index
	}
	return least <= free, false // or its own receipt would still have been there
}

func (e *earlier) note(index uint64, c *command.Command, time int64) {
	_, most := c.Remembered(time)
	e.index, e.until = index, max(e.until, most)
}

func (cs *Copies) of(c command.Command) *earlier {
	key := keyOfCopies(c)
	if cs.earlier == nil {
		cs.earlier = map[[sha256.Size]byte]*earlier{}
	}
	if cs.earlier[key] == nil {
		cs.earlier[key] = new(earlier)
	}
	return cs.earlier[key]
}

// parseNamed gives a successor's command as if the stem of its name had sent it.
func parseNamed(encoded []byte) (c command.Command, named bool) {
	err := c.Parse(encoded)
	c.By, _, _ = strings.Cut(c.By, string(protocol.SuccessorMark))
	return c, err == nil && c.ID != command.ID{}
}

func keyOfCopies(c command.Command) [sha256.Size]byte {
	c.Deadline, c.Life, c.Grace = 0, 0, false // a resend may name others
	return sha256.Sum256(c.Append(nil))
}
