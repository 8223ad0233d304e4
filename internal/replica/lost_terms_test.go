package replica

import (
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/schema"
)

func TestALostDecisionSaysHowToRepeatIt(t *testing.T) {
	const amount = `{"kind": "struct", "size": 8, "fields": [{"name": "amount", "type": {"kind": "int64"}}]}`
	const described = `{"name": "n", "layout": 1, "record": A, "methods": [{"name": "m", "args": A, "reply": A}], "jobs": [{"name": "goodwill", "table": "record", "args": A}]}`
	rules, err := schema.Parse([]byte(strings.ReplaceAll(described, "A", amount)))
	if err != nil {
		t.Fatal(err)
	}
	credit, err := rules.Jobs[0].Args.FromJSON(nil, []byte(`{"amount": 42}`))
	if err != nil {
		t.Fatal(err)
	}
	catalog := &lifecycle.Catalog{Versions: []lifecycle.Version{{Description: rules}}}
	for want, c := range map[string]command.Command{
		`{"args":{"amount":42},"id":"outage-7","name":"goodwill"}`: {Body: command.Job{Name: "goodwill", JobID: "outage-7", Args: credit}},
		`{"id":"later","name":"unknown","raw_args":"AQ=="}`:        {Body: command.Job{Name: "unknown", JobID: "later", Args: []byte{1}}},
		`{"at":"1970-01-02T00:00:00Z","keep_old":true,"module":"ab00`: {Body: command.Activate{
			Module: protocol.Hash{0xab}, Replaces: 1, KeepOld: true, At: int64(24 * time.Hour),
		}},
		`"probation":{"window":50,"allowed":5}`: {Body: command.Activate{Probation: protocol.Terms{Window: 50, Allowed: 5}}},
		`"expect_rise":"topup"`:                 {Body: command.Activate{Probation: protocol.UsualTerms, Rises: outcomes.UsualRises(protocol.UsualTerms, "topup")}},
		`{"replaces":3}`:                        {Body: command.Rollback{Replaces: 3}},
		`{"name":"record@1"}`:                   {Body: command.DropTable{Name: "record@1"}},
		`"records":1024`:                        {Body: command.SetQuotas{Quotas: settings.Quotas{Records: 1024}}},
		`{"calls":["shop:topup"]}`:              {Body: command.SetRelays{Relays: []string{"shop:topup"}}},
		`{"level":5}`:                           {Body: command.RaiseLevel{Level: 5}},
		`{"patience":"30m0s"}`:                  {Body: command.SetPatience{Patience: voters.Patience(30 * time.Minute)}},
	} {
		var lost LostCommand
		if !lost.Describe(catalog, c.Append(nil), nil) || !strings.Contains(string(lost.Args), want) {
			t.Errorf("a lost %v is listed with %s, want %s", c.Kind(), lost.Args, want)
		}
	}
}
