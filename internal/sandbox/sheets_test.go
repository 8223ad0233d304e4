package sandbox_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/sandbox/meter"
	"example.com/rulebook/internal/sheet"
)

// withRates loads testdata/parts with a sheet.
func withRates(t testing.TB, file []byte, o sandbox.Options) *caller {
	d := must(interpretedParts())(t).Description()
	rates, _, err := sheet.Read(file, d.Sheets[0].Row)
	if err != nil {
		t.Fatal(err)
	}
	p := must(sandbox.Load(must(sheet.Set{"rates": rates}.Into(must(partsModule())(t), d))(t), o))(t)
	t.Cleanup(p.Close)
	return newCaller(t, func() (*sandbox.Program, error) { return p, nil })
}

func TestRulesLookUpASheet(t *testing.T) {
	c := withRates(t, []byte("prefix,n\n044,1\n44,2\n4477,3\n"), sandbox.Options{Interpreter: true})
	method, _ := c.Method("rate")
	for key, want := range map[string]string{
		"44":      `{"exact":[2],"longest":[2]}`,
		"447":     `{"exact":[],"longest":[2]}`,
		"4477009": `{"exact":[],"longest":[3]}`,
		"0447":    `{"exact":[],"longest":[1]}`,
		"4":       `{"exact":[],"longest":[]}`,
		"":        `{"exact":[],"longest":[]}`,
	} {
		m := c.Methods[method]
		result := must(c.Call(method, nil, c.wire(m.Args, fmt.Sprintf(`{"key": %q}`, key)), 1, &oneEntry{}))(t)
		if got := c.json(m.Reply, result.Reply); got != want || result.Outcome != sandbox.OK {
			t.Errorf("%q: got %v %s, want %s", key, result.Outcome, got, want)
		}
	}
	e := &oneEntry{}
	if must(c.RunJob(0, []byte("44771"), c.orderOf("price", 0), 1, e))(t); c.record(e.rows[0]) != `{"n":3}` {
		t.Errorf("a step found %s", c.record(e.rows[0]))
	}
}

func TestAMalformedSheetRefusesTheModule(t *testing.T) {
	module := meter.Custom{Name: "rulebook.sheet.rates", Content: []byte("rows")}.AppendTo(must(partsModule())(t))
	_, err := sandbox.Load(module, sandbox.Options{Interpreter: true})
	refusedWith(t, err, "sheet rates: its section is malformed")
}

// BenchmarkLongest looks up numbers that hardly repeat, from inside the rules, among prefixes of 3 to 11 digits.
func BenchmarkLongest(b *testing.B) {
	const calls, each = 5000, 200
	for _, rows := range []int{50_000, 500_000, sheet.MaxRows} {
		b.Run(fmt.Sprint(rows), func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			number := func() string { return fmt.Sprintf("%012d", random.Int64N(1e12)) }
			file, prices, prefixes := []byte("prefix,n\n"), map[string]int{}, []string{}
			for len(prefixes) < rows {
				if prefix := number()[:3+random.IntN(9)]; prices[prefix] == 0 {
					prices[prefix], prefixes = 1+random.IntN(9999), append(prefixes, prefix)
					file = fmt.Appendf(file, "%s,%d\n", prefix, prices[prefix])
				}
			}
			c, e := withRates(b, file, sandbox.Options{}), &oneEntry{}
			method, _ := c.Method("repeat")
			var args, replies [calls][]byte
			for i := range calls {
				var keys strings.Builder
				sum := 0
				for range each {
					key := (prefixes[random.IntN(rows)] + number())[:12]
					for keys.WriteString(key); prices[key] == 0; {
						key = key[:len(key)-1]
					}
					sum += prices[key]
				}
				args[i] = c.wire(c.Methods[method].Args, fmt.Sprintf(`{"key": %q, "what": "longest", "n": %d}`, &keys, each))
				replies[i] = c.wire(c.Methods[method].Reply, fmt.Sprintf(`{"n": %d}`, sum))
			}
			var result sandbox.Result
			for i := 0; b.Loop(); i = (i + 1) % calls {
				if result = must(c.Call(method, nil, args[i], 1, e))(b); string(result.Reply) != string(replies[i]) {
					b.Fatalf("call %d: %+v", i, result)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/each, "ns/look-up")
			b.ReportMetric(float64(result.Fuel)/each, "fuel/look-up")
		})
	}
}
