// Steps is the bank of ../rules with a part of every kind. The tests build it once, and choose a variant by writing
// its name over the padding below. A name is a letter for the price, the layouts of the records and of the SIMs, and some options:
//
//	x  the timers and the job panic for an account with the note "bad", and the conversions for one with "stuck", or SIM 13
//	t  it lacks the timer tick
//	j  it lacks the job
//	s  it lacks the SIMs
//	w  the SIMs have another type
//	v  the job has other arguments
//	p  the conversion puts a SIM, and spoils the note
//	l  the lines have layout 2
//	k  the conversion keeps the balance
//	m  the conversion mends the note, from the kept row of layout 1
package main

import (
	"errors"
	"strings"

	"example.com/rulebook/sdk"
)

var variant = "variant=________________"

const second = 1e9

type (
	Account struct {
		Balance int64
		Note    string
	}
	SIM   struct{ Serial int64 }
	Line  struct{ Balance int64 }
	Bonus struct{ Amount int64 }
	Noted struct {
		What    string
		At      int64
		Balance int64
	}
	// Args has times in seconds. For a timer, 0 leaves it, and -1 cancels it.
	Args struct {
		Key, Other, Note   string
		Amount, Tick, Once int64
	}
	Whole struct {
		Balance                 int64
		Note                    string
		Tick, Once, Serial, Was int64
		Lines                   int64
	}
)

func name() string { return strings.TrimRight(variant[len("variant="):], "_") }

func has(option string) bool { return strings.Contains(name()[3:], option) }

var (
	accounts = sdk.Records[Account]()
	before   = sdk.Former[Account]("record", 1)
	sims     = sdk.NewTable[SIM]("sim", uint32(name()[2]-'0'))
	lines    = sdk.NewList[Line](accounts, "lines", uint32(1+strings.Count(name()[3:], "l")), 3)
	tick     = accounts.Timer("tick")
	once     = accounts.Timer("once")
	noted    = sdk.NewEvent[Noted]("noted")

	price, layout = int64(name()[0]-'a') + 1, uint32(name()[1] - '0')
)

// add writes and emits before it looks at the note, so that a failure has something to lose.
func add(e sdk.Entry, what string, amount int64) (goesOn bool) {
	a, _ := accounts.Get(e)
	a.Balance += amount
	if a.Note == "swell" {
		a.Note = strings.Repeat("x", 500)
	}
	accounts.Put(e, a)
	noted.Emit(e, &Noted{what, e.Now() / second, a.Balance})
	if a.Note == "bad" && has("x") {
		panic("bad " + what)
	}
	if a.Note == "leave" {
		accounts.Delete(e)
	}
	return a.Note != "leave"
}

func runTick(e sdk.Entry) {
	if add(e, "tick", -price) {
		lines.Append(e, &Line{price})
		tick.Set(e, e.Now()+10*second)
	}
}

func runBonus(e sdk.Entry, b Bonus) {
	if add(e, "bonus", b.Amount*price) && b.Amount%2 == 1 {
		once.Set(e, e.Now()+b.Amount*second)
	}
}

func convert(e sdk.Entry, a *Account) Account {
	if !has("k") {
		a.Balance = a.Balance * 10 % 1_000_003
	}
	switch {
	case a.Note == "loud":
		noted.Emit(e, &Noted{"convert", e.Now() / second, a.Balance})
		once.Set(e, e.Now()+5*second)
	case a.Note == "stuck" && has("x"):
		noted.Emit(e, &Noted{})
		panic("stuck")
	}
	if has("p") {
		sims.Put(e, &SIM{int64(len(a.Note))})
		a.Note = "spoilt"
	}
	if was, kept := before.Get(e); kept && has("m") {
		a.Note = was.Note
	}
	return *a
}

func convertSIM(_ sdk.Entry, old *SIM) SIM {
	if old.Serial == 13 && has("x") {
		panic("unlucky")
	}
	return SIM{old.Serial + 1000}
}

func look(view sdk.View[Account], c Args) (w Whole, _ error) {
	e := view.At(c.Key)
	a, _ := accounts.Get(e)
	w = Whole{Balance: a.Balance, Note: a.Note, Once: once.Due(e) / second, Lines: int64(len(lines.All(e)))}
	if !has("t") {
		w.Tick = tick.Due(e) / second
	}
	if !has("s") && !has("w") {
		sim, _ := sims.Get(e)
		w.Serial = sim.Serial
	}
	if layout > 1 {
		was, _ := before.Get(e)
		w.Was = was.Balance
	}
	return w, nil
}

func arm(tx sdk.Tx[Account], c Args) (struct{}, error) {
	tx.Get(c.Key)
	if c.Tick != 0 && !has("t") {
		tick.Set(tx.At(c.Key), max(c.Tick, 0)*second)
	}
	if c.Once != 0 {
		once.Set(tx.At(c.Key), max(c.Once, 0)*second)
	}
	return struct{}{}, nil
}

func open(tx sdk.Tx[Account], c Args) (struct{}, error) {
	arm(tx, c) // before there is a row
	tx.Put(c.Key, &Account{c.Amount, c.Note})
	return struct{}{}, nil
}

// pay pays into one account, or into two.
func pay(tx sdk.Tx[Account], c Args) (last Line, _ error) {
	for _, key := range []string{c.Key, c.Other} {
		a, found := tx.Get(key)
		if !found {
			continue
		}
		a.Balance += c.Amount
		tx.Put(key, a)
		noted.Emit(tx.At(key), &Noted{"pay", tx.Now() / second, a.Balance})
		last.Balance = a.Balance
	}
	switch c.Note {
	case "decline":
		return last, errors.New("declined")
	case "panic", "panic-" + strings.TrimRight(variant[len("variant="):], "_"): // The second is a flaw of one variant alone.
		panic("asked to")
	}
	return last, nil
}

func link(tx sdk.Tx[Account], c Args) (struct{}, error) {
	if c.Amount == 0 {
		sims.Delete(tx.At(c.Key))
	} else {
		sims.Put(tx.At(c.Key), &SIM{c.Amount})
	}
	return struct{}{}, nil
}

// write declares a method that has no reply, and never declines.
func write(method string, do func(sdk.Tx[Account], Args)) sdk.Method[Account] {
	return sdk.Write(method, "", func(tx sdk.Tx[Account], c Args) (struct{}, error) {
		do(tx, c)
		return struct{}{}, nil
	})
}

func mark(tx sdk.Tx[Account], c Args) {
	if a, found := tx.Get(c.Key); found {
		tx.Put(c.Key, &Account{a.Balance, c.Note})
	}
}

func tell(tx sdk.Tx[Account], c Args) {
	a, _ := tx.Get(c.Key)
	noted.Emit(tx.At(c.Key), &Noted{"tell", tx.Now() / second, a.Balance})
}

func empty(tx sdk.Tx[Account], c Args) { lines.Set(tx.At(c.Key), nil) }

func blink(tx sdk.Tx[Account], c Args) {
	once.Set(tx.At(c.Other), second)
	once.Set(tx.At(c.Other), 0)
}

// These write without reading.

func replace(tx sdk.Tx[Account], c Args) { tx.Put(c.Key, &Account{c.Amount, c.Note}) }

func forget(tx sdk.Tx[Account], c Args) { tx.Delete(c.Key) }

func erase(tx sdk.Tx[Account], c Args) {
	tx.Delete(c.Key)
	sims.Delete(tx.At(c.Key))
}

func parts() []sdk.Part {
	all := []sdk.Part{lines, noted}
	if has("l") {
		all[0] = sdk.Convert(lines, func(_ sdk.Entry, l *Line) Line { return *l })
	}
	if !has("t") {
		all = append(all, tick.Runs(runTick))
	}
	all = append(all, once.Runs(func(e sdk.Entry) { add(e, "once", 100*price) }))
	if layout > 1 {
		all = append(all, before, sdk.Convert(accounts, convert))
	}
	switch {
	case has("w"):
		all = append(all, sdk.NewTable[Line]("sim", 1))
	case has("s"):
	case name()[2] == '1':
		all = append(all, sims)
	default:
		all = append(all, sdk.Convert(sims, convertSIM))
	}
	if has("v") {
		all = append(all, sdk.Job(accounts, "bonus", "", func(sdk.Entry, Line) {}))
	} else if !has("j") {
		all = append(all, sdk.Job(accounts, "bonus", "", runBonus))
	}
	return all
}

func init() {
	sdk.Register(sdk.Rules[Account]{Name: "bank", Label: name(), Layout: layout, Parts: parts(), Methods: []sdk.Method[Account]{
		sdk.Read("look", "", look), sdk.Write("open", "", open), sdk.Write("arm", "", arm), sdk.Write("pay", "", pay), sdk.Write("link", "", link),
		write("mark", mark), write("empty", empty), write("blink", blink), write("tell", tell), write("replace", replace), write("forget", forget), write("erase", erase),
		sdk.Write("close", "", func(tx sdk.Tx[Account], c Args) (struct{}, error) {
			if tx.Get(c.Key); c.Note == "after-once" && once.Due(tx.At(c.Key)) != 0 {
				return struct{}{}, errors.New("too_early")
			}
			tx.Delete(c.Key)
			return struct{}{}, nil
		}),
	}})
}

func main() {}
