package tariff_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/sdk/sdktest"
)

// A twin runs the rules and the model side by side.
type twin struct {
	*testing.T
	book        *sdktest.Book
	ledger      *model.Ledger
	random      *rand.Rand
	modelled    map[string][]string // the steps of each key, and its events
	provisioned []string            // IMSIs from before v6
	seen        map[string]bool     // the steps, events, outcomes and reasons that have come up
}

// The model runs each step at its instant, and the book only when a call touches its key, or at the end.
func TestYearsOfBusinessAreAsTheModelSays(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(3) {
		w := &twin{
			T: t, book: sdktest.Start(t, "../v5"), ledger: model.New().StartOn(model.Version{Number: 5}),
			random: rand.New(rand.NewPCG(seed, 6)), modelled: map[string][]string{}, seen: seen,
		}
		w.ledger.Publish, w.ledger.Caller = w.note, "network"
		w.call(&model.ProvisionArgs{First: 1, Count: 4, Seed: seed, LowPPM: 500_000})
		w.provisioned = []string{statement(w.book, "1").IMSI, statement(w.book, "2").IMSI}
		for _, number := range []int{6, 5, 7, 6} {
			w.upgrade(number)
			for range 1000 {
				w.step()
			}
			w.checkImportable()
		}
		w.compareFeeds()
	}
	for _, name := range []string{
		"timer:renew", "timer:dormant", "timer:forget", "job:notice", "renewed", "renewal_missed", "low_balance", "credit_expired", "goodwill",
		"lookup ok", "lookup unknown_imsi", "swap_sim imsi_taken", "swap_sim bad_imsi", "subscribe bad_time", "enrol unknown_offer", "credit_control ok",
	} {
		if !seen[name] {
			t.Errorf("%s never came up", name)
		}
	}
}

func (w *twin) upgrade(number int) {
	w.book.Sweep()
	w.book.Upgrade(fmt.Sprint("../v", number))
	w.book.PauseTimers()
	if err := w.ledger.Activate(model.Version{Number: number}, w.book.Now()); err != nil {
		w.Fatal(err)
	}
}

func oneOf[T any](w *twin, values ...T) T { return values[w.random.IntN(len(values))] }

func (w *twin) step() {
	switch x := w.random.IntN(100); {
	case x < 12:
		w.book.Advance(oneOf(w, 700*time.Millisecond, time.Second, 2*time.Second, time.Minute, time.Hour, 30*day, 200*day))
		w.ledger.Advance(w.book.Now())
	case w.ledger.Version().Number == 5:
		if args := w.anyCall(); !slices.Contains([]string{"subscribe", "enrol", "swap_sim", "lookup"}, args.Method()) {
			w.call(args)
		}
	case x < 13:
		w.job(&model.GoodwillJob{Postcode: oneOf(w, "", fmt.Sprint(w.random.IntN(10)), "123456"), Amount: oneOf[int64](w, 0, 3e6)})
	case x < 15:
		w.job(&model.NoticeJob{Days: oneOf[uint32](w, 0, 30), Seconds: oneOf[uint32](w, 0, 60, 30*86400, 1<<31)})
	default:
		w.call(w.anyCall())
	}
}

func (w *twin) anyCall() model.Args {
	name := func() string { return oneOf(w, "1", "2", "3", "4", "001011", "") } // one account shares its key with a SIM
	imsi := oneOf(w, "001011", "001012", "001013", "001014", "00101", "00101x", "001090000000001", w.provisioned[0], w.provisioned[1])
	offer := oneOf(w, "", "data-month", "talk-month", "text-month", "data-day", "tea")
	at := w.book.Now().Unix() + oneOf[int64](w, -5, 1, 2, 60, 30*86400, 365*86400, 365*86400+1)
	use := []model.ServiceUse{{
		Service: oneOf(w, "voice", "data"), Used: oneOf[int64](w, 0, 500), Want: 100, Part: oneOf[uint64](w, 0, 0, 1, 1<<32),
		Others: oneOf(w, nil, []model.OtherUse{{Service: "data", Used: 1500}, {Service: "voice", Used: 9}}),
	}}
	if w.random.IntN(4) == 0 { // an event's second date
		use = append(use, model.ServiceUse{Part: 16<<32 + uint64(w.book.Now().Unix()+oneOf[int64](w, -4000, 0, 600))})
	}
	return oneOf[model.Args](w,
		&model.OpenArgs{Account: name()},
		&model.AccountArgs{Account: name()},
		&model.TopupArgs{Account: name(), Amount: oneOf[int64](w, 5e6, 12e6)},
		&model.RefundArgs{Account: name(), Amount: 1e6},
		&model.ChargeArgs{Account: name(), Service: "sms", Units: 10, Zone: "world"},
		&model.UsageArgs{Account: name(), Service: "voice", Used: 7, Want: 100, Zone: oneOf(w, "", "world")},
		&model.BuyArgs{Account: name(), Offer: offer},
		&model.TransferArgs{Account: name(), To: name(), Amount: 2e6},
		&model.SubscribeArgs{Account: name(), Offer: offer, At: at},
		&model.EnrolArgs{First: 3, Count: oneOf[uint32](w, 1, 32, 33), Offer: offer, At: at},
		&model.SwapSIMArgs{Account: name(), IMSI: imsi},
		&model.LookupArgs{IMSI: imsi},
		&model.CreditControlArgs{
			Account: oneOf(w, name(), "imsi:"+imsi, "imsi:"+imsi), Kind: oneOf(w, "initial", "update", "termination", "event"), IMSI: oneOf(w, "", imsi),
			Session: w.random.Uint64N(oneOf[uint64](w, 2, 50)), Number: w.random.Uint32N(9), Former: []uint32{w.random.Uint32N(2)}, Zone: "world", Services: use, Made: w.book.Now().Unix() - oneOf[int64](w, 0, 0, 0, 1, 4000), Kept: 300,
		},
	)
}

func (w *twin) call(args model.Args) {
	if w.random.IntN(20) == 0 {
		w.ledger.Caller = oneOf(w, "network", "network-2")
	}
	ran := w.book.CallAs(w.ledger.Caller, args.Method(), args)
	got := answerOf(ran, args, w.ledger.Version())
	if want := w.ledger.Apply(w.book.Now(), args); !got.Equal(want) {
		w.Fatalf("%s %+v got\n%v, and the model says\n%v", args.Method(), args, got, want)
	}
	w.seen[args.Method()+" "+ran.Outcome] = true
	w.seen[args.Method()+" "+ran.Reason] = true
}

// answerOf puts the rules' answer in the model's terms.
func answerOf(ran sdktest.Answer, args model.Args, version model.Version) model.Answer {
	got := model.Answer{Outcome: ran.Outcome, Reason: ran.Reason, Reply: model.NewReply(args.Method(), version)}
	ran.Reply.Decode(got.Reply)
	return got
}

func (w *twin) job(job model.Job) {
	w.book.Sweep()
	if err := w.book.StartJob(job.Name(), job); err != nil {
		w.Fatal(err)
	}
	w.ledger.Run(w.book.Now(), job)
}

func (w *twin) note(line model.Line) {
	w.seen[line.Step], w.seen[line.Event] = true, true
	if line.Event == "" {
		addLine(w.modelled, "steps of "+line.Key, line.Step, line.Time, nil)
	} else {
		addLine(w.modelled, "events of "+line.Key, line.Event, line.Time, line.Value)
	}
}

func addLine(lines map[string][]string, of, name string, at time.Time, value any) {
	lines[of] = append(lines[of], fmt.Sprintln(name, at.UTC(), value))
}

func (w *twin) compareFeeds() {
	w.book.Sweep()
	w.book.ResumeTimers()
	fed := map[string][]string{}
	for _, s := range w.book.Steps() {
		if passedOver := strings.HasPrefix(s.Key, "the incident ") && strings.HasPrefix(s.Name, "job:") && s.Reason == ""; !passedOver {
			addLine(fed, "steps of "+s.Key, s.Name+s.Reason, s.Time, nil)
		}
	}
	for _, e := range w.book.Events() {
		var value model.Notice
		e.Value.Decode(&value)
		addLine(fed, "events of "+e.Key, e.Name, e.Time, value)
	}
	if !maps.EqualFunc(fed, w.modelled, slices.Equal) {
		w.Errorf("the rules gave\n%v, and the model\n%v", fed, w.modelled)
	}
}

// checkImportable requires that an export of what the rules have made would pass their own check.
func (w *twin) checkImportable() {
	for _, name := range []string{"1", "2", "3", "4"} {
		w.book.Call("check_import", model.AccountArgs{Account: name}).OK(nil)
		if imsi := statement(w.book, name).IMSI; imsi != "" {
			w.book.Call("check_import", model.AccountArgs{Account: imsi}).OK(nil)
		}
	}
}
