package schema

import (
	"strings"
	"testing"
)

// Clusters remember files of calls by these forms, so none may change.
func TestSpellingsShareAFormThatNoOtherValueHas(t *testing.T) {
	number := &Type{Kind: Int64}
	args := &Type{Kind: Struct, Fields: []Field{
		{Name: "s", Type: &Type{Kind: String}}, {Name: "n", Type: number}, {Name: "b", Type: &Type{Kind: Bool}},
		{Name: "list", Type: &Type{Kind: Slice, Elem: number}}, {Name: "pair", Type: &Type{Kind: Array, Len: 2, Elem: number}},
	}}
	for want, spellings := range map[string][]string{
		``:                         {`{}`, `null`, `{"s":"", "n":"0", "b":false, "list":[], "pair":[0,0]}`, `{"n":-0.0}`},
		`{1:n3:1001:s2:é}`:         {`{"s":"é","n":100}`, `{ "n" : "100" , "\u0073" : "\u00e9" }`, `{"n":1e2 ,"s":"é","b":null}`, `{"n":"+0100","s":"é"}`},
		`{1:s1:0}`:                 {`{"s":"0"}`},
		`{1:s3:007}`:               {`{"s":"007"}`},
		`{1:bt}`:                   {`{"b":true}`},
		`{1:n16:9007199254740993}`: {`{"n":9007199254740993}`},
		`{4:list[1:1,,]}`:          {`{"list":[1,0]}`, `{"list":[ "1" , null ]}`},
		`{4:pair[1:1,]}`:           {`{"pair":[1,0]}`, `{"pair":[1]}`},
		`{4:pair[,1:1,]}`:          {`{"pair":[0,1]}`},
		`{4:gone[{1:x1:5},]}`:      {`{"gone":[{"x":5}]}`, `{"gone":[{"x":"5"}]}`},
	} {
		for _, text := range spellings {
			if got := args.AppendPlainly(nil, []byte(text)); string(got) != want {
				t.Errorf("%s has the form %s, want %s", text, got, want)
			}
		}
	}
}

func TestAWholeNumberMayHaveAPointOrAnExponent(t *testing.T) {
	const args = `{"kind":"struct","size":8,"fields":[{"name":"n","offset":0,"type":{"kind":"int64"}}]}`
	rules, err := Parse([]byte(`{"name":"x","layout":1,"record":` + args + `,"methods":[{"name":"pay","args":` + args + `,"reply":` + args + `}]}`))
	if err != nil {
		t.Fatal(err)
	}
	for number, want := range map[string]string{
		`5000.0`: `{"n":5000}`, `5e3`: `{"n":5000}`, `-1.250E+2`: `{"n":-125}`, `-0.0`: `{"n":0}`, `1000e-3`: `{"n":1}`, `9007199254740991.0`: `{"n":9007199254740991}`,
		`5000.5`: "must be a whole number", `5000.00000000000000001`: "must be a whole number", `1e-999`: "must be a whole number", `1e999`: "must be a whole number",
		`9007199254740993.0`: "may have been rounded", `"5.000"`: "no point or exponent", `true`: "must be a whole number",
	} {
		got, err := rules.Methods[0].Args.FromJSON(nil, []byte(`{"n":`+number+`}`))
		if err == nil {
			got, _ = rules.Methods[0].Args.ToJSON(nil, got)
		} else {
			got = []byte(err.Error())
		}
		if !strings.Contains(string(got), want) {
			t.Errorf("%s gives %s, want %s", number, got, want)
		}
	}
}
