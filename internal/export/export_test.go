package export

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The stories in cmd/rulebook test whole exports, but cannot wait for hours. This account pays 10 every second.
func TestAnExportRunsMoreStepsThanOneCommandMay(t *testing.T) {
	const began, seconds = 1.8e18, 10_000
	loader := &programs{byHash: map[protocol.Hash]*sandbox.Program{}}
	defer loader.close()
	module := must(build.Module(t.Context(), "../../cmd/rulebook/testdata/plans/v1"))
	m := must(machine.New(machine.Genesis{Voters: 1, Level: int(release.Entries), Time: began, Module: module}, machine.Options{Loader: loader}))
	defer m.Close()
	rules := m.Catalog().Active().Description
	for _, c := range []machine.Command{
		{Kind: machine.Call, Method: "open", Args: must(rules.Find("open").Args.FromJSON(nil, []byte(`{"account": "hermes", "region": "mercury"}`)))},
		{Kind: machine.Call, Method: "open", Args: must(rules.Find("open").Args.FromJSON(nil, []byte(`{"account": "ann", "region": "north"}`)))},
		{Kind: machine.Job, Name: "goodwill", JobID: "1", Args: must(rules.Jobs[0].Args.FromJSON(nil, []byte(`{"amount": 5}`)))},
	} {
		must(0, m.Apply(began, [][]byte{c.Append(nil)}, nil))
	}
	var state, text bytes.Buffer
	snapshot := m.Snapshot()
	defer snapshot.Close()
	must(snapshot.WriteTo(&state))

	s := must(Write(t.Context(), &text, &state, began+seconds*1e9, ""))
	if got, want := fmt.Sprint(s.Records, s.Converted, s.Steps, s.Totals["money"]), fmt.Sprint(4, 0, seconds+3, 107-10*seconds+107+5-10); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	const want = `{"key":"hermes","record":{"balance":-99900,"bonus":7,"region":"mercury"},"timers":{"renew":{"due":"2027-01-15T10:46:40.000000001Z"}}}`
	if !strings.Contains(text.String(), want) {
		t.Errorf("got\n%s", &text)
	}
}
