package cli

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/client"
)

// everyField returns a T as JSON with all its fields, since a fuzzer would never guess their names.
func everyField[T any](f *testing.F) string {
	var value T
	fill(reflect.ValueOf(&value).Elem())
	text, err := json.Marshal(&value)
	if err == nil {
		err = json.Unmarshal(text, new(T))
	}
	if err != nil {
		f.Fatal(err)
	}
	return string(text)
}

func fill(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint('1') // which makes raw JSON valid too
	case v.CanFloat():
		v.SetFloat(1)
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString("1")
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case kind == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key)
		fill(value)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i))
		}
	}
}

// FuzzPlan judges and shows two replicas' accounts of a rehearsal, which quote callers and what the rules print.
// Digests that differ must block the upgrade, and nothing may steer the terminal.
func FuzzPlan(f *testing.F) {
	sound := `{"replicas": [{"name": "a", "digest": "0123456789abcdef0123456789abcdef", "interpreted": {"commands": 1}}],
		"records": {"total": 2, "sampled": 2, "converts": true, "bytes_before": 9, "totals": [{"name": "money", "before": 1, "after": 1}]},
		"commands": {"replayed": 1, "methods": [{"name": "charge", "examples": [{"arguments": {}, "new": {"printed": "panic: no zone mars"}}]}]}}`
	f.Add(sound, sound)
	f.Add(everyField[plan.Plan](f), everyField[plan.Plan](f))
	f.Add(sound, strings.Replace(sound, "0123", "4567", 1))
	f.Add(strings.Replace(sound, "mars", `\u001b[8m`, 1), sound)
	f.Add(strings.Replace(sound, `"total": 2`, `"total": 2, "stuck": 2`, 1), sound)
	f.Add(strings.Replace(sound, `"before": 1, `, "", 1), sound)
	f.Fuzz(func(t *testing.T, first, second string) {
		var a, b plan.Plan
		if json.Unmarshal([]byte(first), &a) != nil || json.Unmarshal([]byte(second), &b) != nil {
			return
		}
		digests := map[string]bool{}
		for _, r := range slices.Concat(a.Replicas, b.Replicas) {
			digests[r.Digest.String()] = true
		}
		var shown strings.Builder
		showPlan(&shown, plan.Judge([]*plan.Plan{&a, &b}))
		if len(digests) > 1 && !strings.Contains(shown.String(), "\nBLOCKED    the replicas disagree") {
			t.Errorf("a disagreement went through:\n%s", &shown)
		}
		if strings.ContainsFunc(shown.String(), func(r rune) bool { return unicode.IsControl(r) && r != '\n' && r != '\t' }) {
			t.Errorf("it printed %q", shown.String())
		}
	})
}

// FuzzStatus shows what a voter and an observer say of themselves. Neither can hide the other's row, or its alarms.
func FuzzStatus(f *testing.F) {
	f.Add(`{"name": "a", "state": "serving", "role": "leader", "version": 2, "layouts": {"1": 5}, "alarms": ["a fork"], "binary": "1",
		"migration": {"total": 5, "left": 2}, "probation": {"window": 9}, "schedule": {}, "peers": [{"name": "o", "digests": "agreed"}]}`,
		`{"name": "o", "state": "joining", "reason": "far behind", "fed_by": ["a", "p"], "authorities": ["x"]}`)
	f.Add(everyField[client.Status](f), everyField[client.Status](f))
	f.Fuzz(func(t *testing.T, voter, observer string) {
		members := roster{{Name: "a", Status: new(client.Status)}, {Name: "o", Status: new(client.Status), observer: true}}
		if json.Unmarshal([]byte(voter), members[0].Status) != nil || json.Unmarshal([]byte(observer), members[1].Status) != nil {
			return
		}
		var shown strings.Builder
		members.show(&shown)
		for _, m := range members {
			want := []string{m.Name + "\t\t\t" + statusCells(m.Status)}
			for _, alarm := range m.Status.Alarms {
				want = append(want, "\n"+m.Name+": ALARM: "+alarm)
			}
			for _, text := range want {
				if !strings.Contains(shown.String(), text) {
					t.Errorf("%q is missing from:\n%s", text, &shown)
				}
			}
		}
	})
}
