package tariff

import "example.com/rulebook/sdk"

// RegisterWrongV3 registers v3 with a conversion that loses each account's total of data, to show the way back from that.
func RegisterWrongV3() {
	t := V3()
	t.label += "-wrong"
	register(&t, (*layout2).account, sdk.From(func(key string, old *layout1, activated int64) layout2 {
		r := toLayout2(key, old, activated)
		r.DataUsed = 0
		return r
	}))
}

// RegisterMendingV5 registers v5 with a conversion that adds the lost total, as --keep-old kept it, to the data used since.
func RegisterMendingV5() {
	t := V5()
	t.label += "-mend"
	before := sdk.Former[layout1]("record", 1)
	mend := func(e sdk.Entry, damaged *layout2) layout3 {
		r := toLayout3(e.Key(), damaged, e.Now())
		if was, kept := before.Get(e); kept {
			r.DataUsed += was.DataUsed
		}
		return r
	}
	rules := newOffice(&t).caretaker()
	rules.Parts = append(rules.Parts, before, sdk.Convert(sdk.Records[layout3](), mend))
	sdk.Register(rules)
}
