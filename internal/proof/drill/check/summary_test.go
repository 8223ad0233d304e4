package check

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/summary"
	"example.com/rulebook/internal/proof/drill/workload"
)

func TestFinalAccountsAreCheckedByTheirSummaries(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*model.AccountReply)
		kinds []string
	}{
		"nothing wrong":     {func(*model.AccountReply) {}, nil},
		"a wrong document":  {func(a *model.AccountReply) { a.Document[0]++ }, []string{"answer"}},
		"a wrong balance":   {func(a *model.AccountReply) { a.Balance++ }, []string{"answer", "money"}},
		"money from no one": {func(a *model.AccountReply) { a.Balance++; a.Received++ }, []string{"answer", "money"}},
	} {
		s := serveAll(nil)
		s.run.Reread = func(model.Args) string { return "the whole account" }
		for i := range s.records {
			if r := &s.records[i]; r.Op.Kind == workload.Account {
				var account model.AccountReply
				if json.Unmarshal(r.Reply, &account); r.Op.Account == 7 {
					c.spoil(&account)
				}
				r.Op.Kind, r.Reply = workload.Summary, summary.Append(nil, &account)
			}
		}
		v := s.check()
		var kinds []string
		for _, found := range v.replayed {
			kind, _, _ := strings.Cut(found, ":")
			if kinds = append(kinds, kind); kind == "answer" && !strings.Contains(found, "the whole account") {
				t.Errorf("%s: the account is not shown in %q", name, found)
			}
		}
		if slices.Sort(kinds); !slices.Equal(kinds, c.kinds) || (len(v.searched) > 0) != (c.kinds != nil) || v.checked != len(s.records) {
			t.Errorf("%s: %+v", name, v)
		}
	}
}
