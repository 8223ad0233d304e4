// Parts uses all of host level 2, rightly and wrongly.
package main

import "example.com/rulebook/sdk"

type (
	Number struct{ N int64 }
	Text   struct{ S string }
	Order  struct {
		Key, What string
		N         int64
	}
	Seen struct {
		Record, Extra, Kept, Due int64
		Lines                    []Number
	}
)

var (
	Records = sdk.Records[Number]()
	Extras  = sdk.NewTable[Number]("extra", 2)
	Lines   = sdk.NewList[Number](Records, "lines", 2, 3)
	Before  = sdk.Former[Number]("record", 1)
	Tick    = Records.Timer("tick")
	Said    = sdk.NewEvent[Text]("said")
	Rates   = sdk.NewSheet[Number]("rates")

	Unlisted = sdk.NewTable[Number]("unlisted", 1)
)

func see(e sdk.Reader) Seen {
	record, _ := Records.Get(e)
	extra, _ := Extras.Get(e)
	kept, _ := Before.Get(e)
	return Seen{record.N, extra.N, kept.N, Tick.Due(e), Lines.All(e)}
}

func add(e sdk.Entry, n int64) {
	was := see(e)
	Records.Put(e, &Number{was.Record + n})
	Extras.Put(e, &Number{was.Extra + 2*n})
	Lines.Append(e, &Number{n})
	Tick.Set(e, max(was.Due, e.Now())+n)
	Said.Emit(e, &Text{e.Key()})
}

func do(e sdk.Entry, o Order) {
	switch o.What {
	case "add":
		add(e, o.N)
	case "add around a goroutine": // which the lean form quits at
		add(e, o.N)
		done := make(chan bool)
		go close(done)
		<-done
		add(e, o.N)
	case "clear":
		Records.Delete(e)
		Extras.Delete(e)
		Lines.Set(e, nil)
		sdk.Records[Number]().Timer("tick").Set(e, 0)
	case "set":
		Tick.Set(e, o.N)
	case "emit many":
		for range o.N {
			Said.Emit(e, &Text{})
		}
	case "emit much":
		Said.Emit(e, &Text{string(make([]byte, o.N))})
	case "price":
		rate, _ := Rates.Longest(e.Key())
		Records.Put(e, rate)
	default:
		blunder(e, o.What)
	}
}

func blunder(e sdk.Entry, what string) {
	var smuggled sdk.Tx[Number]
	switch what {
	case "another row":
		Extras.Get(smuggled.At("other"))
	case "another record":
		smuggled.Put("other", &Number{})
	case "caller":
		smuggled.Caller()
	case "unlisted table":
		Unlisted.Get(&e)
	case "unlisted event":
		sdk.NewEvent[Number]("said").Emit(e, &Number{})
	case "idle timer":
		Records.Timer("idle").Set(e, 1)
	case "other records":
		sdk.Records[Text]().Get(e)
	case "former":
		Before.Put(e, &Number{})
	case "zero":
		sdk.Table[Number]{}.Get(e)
	}
}

func share(n *Number) int64 { return n.N }

func init() {
	sdk.Register(sdk.Rules[Number]{
		Name: "parts", Layout: 2,
		Convert: sdk.From(func(key string, old *Number, at int64) Number { return Number{old.N + int64(len(key)) + at} }),
		Methods: []sdk.Method[Number]{
			sdk.Write("do", "", func(tx sdk.Tx[Number], o Order) (Seen, error) {
				e := tx.At(o.Key)
				do(e, o)
				return see(&e), nil
			}),
			sdk.Read("sneak", "", func(_ sdk.View[Number], o Order) (Seen, error) {
				do(sdk.Tx[Number]{}.At(o.Key), o)
				return Seen{}, nil
			}),
			sdk.Read("rate", "", func(_ sdk.View[Number], o Order) (found struct{ Exact, Longest []int64 }, _ error) {
				if rate, ok := Rates.Get(o.Key); ok {
					found.Exact = []int64{rate.N}
				}
				if rate, ok := Rates.Longest(o.Key); ok {
					found.Longest = []int64{rate.N}
				}
				return found, nil
			}),
			sdk.Write("repeat", "", repeat),
		},
		Parts: []sdk.Part{Lines, Before, Said, Rates, Records,
			Extras.Total("extra", share), Lines.Total("all", share), Extras.Total("all", share), Records.Total("all", share),
			Tick.Runs(func(e sdk.Entry) { add(e, 1) }),
			sdk.Job(Extras, "do", "Does it.", do),
			sdk.Convert(Lines, func(_ sdk.Entry, old *Text) Number { return Number{int64(len(old.S))} }),
			sdk.Convert(Extras, func(e sdk.Entry, old *Order) Number {
				do(e, *old)
				return Number{e.Now()}
			})},
	})
}

// repeat is for benchmarks.
func repeat(tx sdk.Tx[Number], o Order) (sum Number, _ error) {
	for i := range o.N {
		switch o.What {
		case "record":
			row, _ := tx.Get(o.Key)
			tx.Put(o.Key, row)
		case "row":
			row, _ := Extras.Get(tx.At(o.Key))
			Extras.Put(tx.At(o.Key), row)
		case "longest":
			const digits = 12
			row, _ := Rates.Longest(o.Key[i*digits:][:digits])
			sum.N += row.N
		}
	}
	return sum, nil
}

func main() {}
