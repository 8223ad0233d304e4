// Package storm has the rules of the mirror's search: timers that repeat, fail and delete, a job and a conversion.
package storm

import (
	"errors"

	"example.com/rulebook/sdk"
)

const millisecond = 1_000_000

// A Kind says how a version differs from the plain one.
type Kind struct {
	Label   string
	Layout  uint32
	Doubles bool // It counts a coin as two, and declares one total more.
	Lacks   bool // It has no cards and no fee.
	Fails   bool // Its fee and its job fail for some keys.
	Faulty  bool // Its set fails, which ends a probation.
	Jams    bool // Its conversion fails for some keys.
}

type (
	// Purse is the record.
	Purse struct{ Coins, Left int64 }
	// Card is a row of another table.
	Card struct{ Points int64 }
	// Change is what every method takes. In is a timer's delay, and Left how often that repeats.
	Change struct {
		Key, To, Note   string
		Coins, In, Left int64
	}
	none = struct{}
)

var (
	kind   Kind
	purses = sdk.Records[Purse]()
	cards  = sdk.NewTable[Card]("card", 1)
	fee    = purses.Timer("fee")
	end    = purses.Timer("end")
	lapse  = cards.Timer("lapse")
)

func add(tx sdk.Tx[Purse], c Change) (none, error) {
	p, _ := tx.Get(c.Key)
	switch p.Coins += c.Coins; {
	case c.Note == "decline":
		return none{}, errors.New("declined")
	case c.In > 0 && c.Note == "end":
		end.Set(tx.At(c.Key), tx.Now()+c.In*millisecond)
	case c.In > 0 && !kind.Lacks:
		p.Left = c.Left
		fee.Set(tx.At(c.Key), tx.Now()+c.In*millisecond)
	}
	tx.Put(c.Key, p)
	return none{}, nil
}

func set(tx sdk.Tx[Purse], c Change) (none, error) {
	if tx.Get(c.Key); kind.Faulty {
		panic("faulty")
	}
	tx.Put(c.Key, &Purse{Coins: c.Coins})
	return none{}, nil
}

func give(tx sdk.Tx[Purse], c Change) (none, error) {
	add(tx, Change{Key: c.Key, Coins: -c.Coins})
	return add(tx, Change{Key: c.To, Coins: c.Coins})
}

func award(tx sdk.Tx[Purse], c Change) (none, error) {
	if tx.Get(c.Key); kind.Lacks {
		return none{}, nil
	}
	if cards.Put(tx.At(c.Key), &Card{c.Coins}); c.In > 0 {
		lapse.Set(tx.At(c.Key), tx.Now()+c.In*millisecond)
	}
	return none{}, nil
}

func erase(tx sdk.Tx[Purse], c Change) (none, error) {
	tx.Delete(c.Key)
	return none{}, nil
}

func endsIn(e sdk.Entry, digit byte) bool { return e.Key()[len(e.Key())-1] == digit }

func charge(e sdk.Entry) {
	if kind.Fails && endsIn(e, '3') {
		panic("unlucky")
	}
	p, _ := purses.Get(e)
	if p.Coins -= 7; p.Left > 0 {
		p.Left--
		fee.Set(e, e.Now()+300*millisecond)
	}
	purses.Put(e, p)
}

func gift(e sdk.Entry, c Change) {
	p, _ := purses.Get(e)
	if p.Coins += c.Coins; kind.Fails && endsIn(e, '2') {
		panic("unlucky")
	}
	purses.Put(e, p)
}

func convert(e sdk.Entry, old *Purse) Purse {
	if kind.Jams && endsIn(e, '7') {
		panic("cannot convert")
	}
	old.Coins++
	return *old
}

// Register registers one kind.
func Register(k Kind) {
	kind = k
	rules := sdk.Rules[Purse]{
		Name: "storm", Label: k.Label, Layout: k.Layout,
		Totals: []sdk.Total[Purse]{sdk.Sum("money", func(p *Purse) int64 { return p.Coins })},
		Methods: []sdk.Method[Purse]{
			sdk.Write("add", "", add), sdk.Write("set", "", set), sdk.Write("give", "", give),
			sdk.Write("award", "", award), sdk.Write("erase", "", erase),
		},
		Parts: []sdk.Part{end.Runs(purses.Delete), sdk.Job(purses, "gift", "", gift)},
	}
	if k.Doubles {
		rules.Totals = []sdk.Total[Purse]{
			sdk.Sum("money", func(p *Purse) int64 { return 2 * p.Coins }), sdk.Sum("owed", func(p *Purse) int64 { return max(p.Coins, 0) }),
		}
	}
	if !k.Lacks {
		points := cards.Total("points", func(c *Card) int64 { return c.Points })
		rules.Parts = append(rules.Parts, cards, points, lapse.Runs(cards.Delete), fee.Runs(charge))
	}
	if k.Layout > 1 {
		rules.Parts = append(rules.Parts, sdk.Convert(purses, convert))
	}
	sdk.Register(rules)
}
