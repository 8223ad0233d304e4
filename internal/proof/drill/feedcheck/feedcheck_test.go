package feedcheck

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/check"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/schema"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryPlantedFaultIsCaught(t *testing.T) {
	const amount = `{"kind": "struct", "size": 24, "fields": [{"name": "account", "type": {"kind": "string"}}, {"name": "amount", "offset": 16, "type": {"kind": "int64"}}]}`
	rules, err := schema.Parse([]byte(`{"name": "x", "layout": 1, "record": ` + amount + `, "methods": [{"name": "topup", "args": ` + amount + `, "reply": ` + amount + `}]}`))
	must(t, err)
	people := (&workload.File{Accounts: 10}).Population()
	log, err := history.Create(t.TempDir())
	must(t, err)
	defer log.Close()

	// Index 3 is a read, and the client of index 5 never heard back.
	writer := history.NewWriter(log.Append)
	var truth []feed.Write
	for index := range uint32(6) {
		r := history.Record{
			Op:      workload.Op{Kind: workload.Topup, Account: index, Amount: 7},
			Receipt: history.Receipt{Index: uint64(index + 1), Version: 1, Time: 9, Reply: []byte{byte(index)}},
		}
		args, err := rules.Methods[0].Args.Marshal(nil, people.Args(r.Op))
		must(t, err)
		truth = append(truth, feed.Write{
			Index: r.Index, Version: 1, Time: time.Unix(0, 9), Method: "topup", Keys: [][]byte{[]byte(people.Name(index))},
			Outcome: feed.OK, Args: feed.Value{Wire: args}, Reply: feed.Value{Wire: r.Reply},
		})
		switch r.Index {
		case 3:
			r.Op.Kind = workload.Balance
		case 5:
			r.Receipt = history.Receipt{Fate: history.Unknown}
		}
		writer.Add(&r)
	}
	must(t, writer.Close())
	read := truth[2]
	truth = slices.Delete(truth, 2, 3)

	for want, plant := range map[string]func(w []feed.Write) []feed.Write{
		"":                      func(w []feed.Write) []feed.Write { return w },
		"index 2.*lacks it":     func(w []feed.Write) []feed.Write { return slices.Delete(w, 1, 2) },
		"index 6.*lacks it":     func(w []feed.Write) []feed.Write { return w[:4] },
		"already through":       func(w []feed.Write) []feed.Write { return slices.Insert(w, 1, w[0]) },
		"index 3 that no":       func(w []feed.Write) []feed.Write { return slices.Insert(w, 2, read) },
		"index 7 that no":       func(w []feed.Write) []feed.Write { w = append(w, w[3]); w[5].Index = 7; return w },
		"1, .*another receipt":  func(w []feed.Write) []feed.Write { w[0].Reply.Wire = nil; return w },
		"2, .*another receipt":  func(w []feed.Write) []feed.Write { w[1].Version = 2; return w },
		"other arguments":       func(w []feed.Write) []feed.Write { w[0].Args = w[1].Args; return w },
		"index 1, .*other keys": func(w []feed.Write) []feed.Write { w[0].Keys = nil; return w },
	} {
		var violations check.Violations
		rec, err := Record(t.TempDir(), 0, &violations)
		must(t, err)
		rec.Add(&client.FeedPart{Writes: plant(slices.Clone(truth)), Mark: feed.Mark{Through: 7}})
		matched, err := rec.Check(t.Context(), log, people, rules)
		must(t, cmp.Or(err, rec.Close()))
		got := strings.Join(violations.List(), "\n")
		if !regexp.MustCompile(want).MatchString(got) || want == "" && (got != "" || matched != 4) {
			t.Errorf("want %q, got %d matches and %q", want, matched, got)
		}
	}
}
