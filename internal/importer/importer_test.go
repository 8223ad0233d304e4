package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/export"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/settings"
	_ "example.com/rulebook/internal/proof/cache"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// club loads only one of the rules in testdata.
type club struct {
	module  []byte
	program *sandbox.Program
}

func (c *club) Load(protocol.Hash, []byte) (*sandbox.Program, error) { return c.program, nil }

func clubOf(rules string) *club {
	module := must(build.Module(context.Background(), "testdata/"+rules))
	return &club{module, must(sandbox.Load(module, sandbox.Options{Level: release.Highest}))}
}

var (
	theClub   = sync.OnceValue(func() *club { return clubOf("club") })
	finerClub = sync.OnceValue(func() *club { return clubOf("finer") })
)

type result struct {
	*Summary
	*machine.Machine
	rejects []string // each as "line: reason"
	err     error
}

func importFrom(t *testing.T, file io.Reader, limits settings.Limits) result {
	return theClub().take(t, file, limits, Options{})
}

func (c *club) take(t *testing.T, file io.Reader, limits settings.Limits, o Options) (r result) {
	genesis := machine.Genesis{Voters: 1, Level: release.Highest, Module: c.module, Limits: limits}
	r.Machine = must(machine.New(genesis, machine.Options{Loader: c}))
	t.Cleanup(r.Close)
	r.Summary, r.err = Read(t.Context(), r.Machine, file, Options{
		Layouts: o.Layouts, Discard: o.Discard,
		Loader: c, Now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), Progress: func(uint64) {},
		Reject: func(reject Reject) error {
			r.rejects = append(r.rejects, fmt.Sprint(reject.Line, ": ", reject.Reason))
			return nil
		},
	})
	return r
}

func importText(t *testing.T, text string) result {
	return importFrom(t, strings.NewReader(text), settings.Limits{})
}

func importWhole(t *testing.T, text string) result {
	t.Helper()
	r := importText(t, text)
	if r.err != nil || r.rejects != nil {
		t.Fatalf("%.200q got %v, and the rejects %q", text, r.err, r.rejects)
	}
	return r
}

// exported returns the lines of an export, in order.
func (r result) exported(t *testing.T) string {
	var state, lines bytes.Buffer
	view := r.Snapshot()
	defer view.Close()
	must(view.WriteTo(&state))
	must(export.Write(t.Context(), &lines, &state, 0, ""))
	return strings.Join(slices.Sorted(strings.Lines(lines.String())), "")
}

const anExport = `{"key":"\ufffd","key_base64":"/w==","record":{"balance":9223372036854775807,"name":"\ufffd","name:base64":"/g==","active":false,"rate":"NaN",` +
	`"address":{"city":""},"tags":["\ufffd","a"],"tags:base64":["/Q==","YQ=="],"sponsor":""},"layouts":{"record":1}}
{"key":"ann","record":{"balance":9223372036854775807,"name":"Zoë","active":true,"rate":0.5,"address":{"city":"Leeds"},"tags":[],"sponsor":""},` +
	`"tables":{"card":{"number":7},"visits":[{"at":1},{"at":2}]},"timers":{"renew":{"due":"2026-03-01T00:00:00.000000001Z"}},"layouts":{"record":1,"card":1,"visits":1}}
{"key":"card","record":null,"tables":{"card":{"number":0}},"layouts":{"card":1}}
`

func TestAnExportComesBackTheSame(t *testing.T) {
	text := anExport
	r := importWhole(t, text)
	if got := r.exported(t); got != text {
		t.Errorf("it came back as\n%s", got)
	}
	if got := fmt.Sprint(*r.Summary); got != "{3 0 map[money:18446744073709551614] map[renew:1] map[] map[]}" {
		t.Errorf("the summary is %s", got)
	}
}

func TestWhatIsLeftOutIsCounted(t *testing.T) {
	r := theClub().take(t, strings.NewReader(`{"key":"a","record":{"balance":1,"name":null,"active":true,"rate":0,"address":{},"tags":[],"sponsor":""},"tables":{"record@1":{"x":1},"visits":[{},{}]},`+
		`"timers":{"renew":{"due":"2026-03-01T00:00:00Z","failed_under":3}},"provisional":true,"layouts":{"record":1,"visits":1}}`), settings.Limits{}, Options{Discard: []string{"record@1"}})
	if r.err != nil || r.rejects != nil {
		t.Fatalf("it got %v, and the rejects %q", r.err, r.rejects)
	}
	if got := fmt.Sprint(r.Missing, r.OldRows, r.Overdue); got != "map[record.address.city:1 record.name:1 visits.rows.at:2] map[record@1:1] map[renew:1]" {
		t.Errorf("the summary has %s", got)
	}
}

// withOldRows is an export of finer's layout 2, after a migration that kept the rows of layout 1.
const (
	oldType     = `,"record@1":"{balance int64}"`
	withOldRows = `{"key":"a","record":{"balance":1000},"layouts":{"record":2}}
{"key":"b","record":{"balance":5000},"tables":{"record@1":{"balance":5}},"layouts":{"record":2` + oldType + `}}
`
)

func TestOldRowsAreLeftOutOnlyOnTheOperatorsWord(t *testing.T) {
	for name, text := range map[string]string{
		"no type":            strings.Replace(withOldRows, oldType, "", 1),
		"a line without one": withOldRows + strings.NewReplacer(`"a"`, `"c"`, `"b"`, `"d"`, oldType, "").Replace(withOldRows),
		"two types":          withOldRows + strings.NewReplacer(`"a"`, `"c"`, `"b"`, `"d"`, "int64", "int32").Replace(withOldRows),
		"a malformed type":   strings.Replace(withOldRows, "int64", "int", 1),
	} {
		for _, discard := range [][]string{nil, {"record@2"}} {
			if r := finerClub().take(t, strings.NewReader(text), settings.Limits{}, Options{Discard: discard}); !errors.Is(r.err, ErrOldRows) {
				t.Errorf("with %s and %q discarded, it got %v and %+v", name, discard, r.err, r.Summary)
			}
		}
		r := finerClub().take(t, strings.NewReader(text), settings.Limits{}, Options{Discard: []string{"record@1"}})
		if r.err != nil || r.rejects != nil || r.OldRows["record@1"] != r.Entries/2 || strings.Contains(r.exported(t), "@") {
			t.Errorf("with %s and those rows discarded, it got %v, %q and %+v", name, r.err, r.rejects, r.Summary)
		}
	}
	if r := finerClub().take(t, strings.NewReader(strings.ReplaceAll(withOldRows, "@1", "@2")), settings.Limits{}, Options{}); !errors.Is(r.err, ErrOldRows) {
		t.Errorf("old rows of the present layout got %v", r.err)
	}
}

func TestAnExportWithOldRowsComesBackTheSame(t *testing.T) {
	var many strings.Builder // so that many parsers meet them, after some rows are in
	for i := range 8 * chunkRows {
		line := strings.SplitAfter(withOldRows, "\n")[min(i/(2*chunkRows), 1)]
		fmt.Fprintf(&many, `{"key":"%04d%s`, i, strings.TrimPrefix(line, `{"key":"`))
	}
	for _, text := range []string{withOldRows, many.String()} {
		r := finerClub().take(t, strings.NewReader(text), settings.Limits{}, Options{})
		if r.err != nil {
			t.Fatal(r.err)
		}
		if got := r.exported(t); got != text {
			t.Errorf("it came back as\n%.1000s", got)
		}
	}
}

func TestFilesAsPeopleSaveThemGiveTheSameEntries(t *testing.T) {
	const clean = "key,balance,name,active,address.city,tags,tables.card.number,timers.renew\n" +
		`0044,1234567,"Zoë, ""Z""",true,Leeds,"[""a""]",7,2030-01-01T00:00:00Z` + "\nbo,0,,false,,,,\n"
	want := importWhole(t, clean).exported(t)
	if !strings.Contains(want, `{"key":"0044","record":{"balance":1234567,"name":"Zoë, \"Z\"","active":true,"rate":0,"address":{"city":"Leeds"},"tags":["a"],"sponsor":""},`+
		`"tables":{"card":{"number":7}},"timers":{"renew":{"due":"2030-01-01T00:00:00Z"}},"layouts":{"record":1,"card":1}}`) || strings.Count(want, "\n") != 2 {
		t.Fatalf("the clean file gave\n%s", want)
	}
	for name, text := range map[string]string{
		"Windows":       "\uFEFF" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"PostgreSQL":    strings.Replace(clean, "T00:00:00Z", " 01:00:00+01", 1),
		"an old Mac":    strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16":        must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)),
		"a title":       "Members on 1 January\n\n" + clean + ",,,\n\n",
		"no last break": strings.TrimSuffix(clean, ",,,,\n"),
		"a spreadsheet": "sep=;\nName;Balance;Key;Active;Address.City;Tags;tables.card;timers.renew\n" +
			`"Zoë, ""Z""";1.234.567;="0044";YES; Leeds ;"[""a""]";"{""number"":7}";2030-01-01T01:00:00+01:00` + "\n;0,00;bo;0;;[];;\n",
		"flat JSON": `{"key":"0044","balance":"1234567","name":"Zoë, \"Z\"","active":true,"address":{"city":"Leeds"},"tags":["a"],"tables":{"card":{"number":7}},` +
			`"timers":{"renew":{"due":"2030-01-01T00:00:00Z"}}}` + "\r\n\r\n" + ` {"balance": 0.0, "key": "bo", "timers": {"renew": null}}`,
	} {
		if got := importWhole(t, text).exported(t); got != want {
			t.Errorf("%s gave\n%s", name, got)
		}
	}
}

func TestEachBadRowIsRejectedWithItsLineAndReason(t *testing.T) {
	for start, rows := range map[string]map[string]string{
		`{"key":"ann","balance":5}` + "\n\n": {
			`{"key":"ann","balance":6}`:                                     "an earlier row has the same key",
			`{"key":"x","balance":`:                                         "not JSON",
			`[1]`:                                                           "not a JSON object",
			`{"balance":1}`:                                                 `no "key"`,
			`{"key":"","balance":1}`:                                        "its key has 0 bytes",
			`{"key":4.477e11,"balance":1}`:                                  "must be a string",
			`{"key":"\ud800","balance":1}`:                                  `"key"`,
			`{"key":"x","key":"y","balance":1}`:                             "given twice",
			`{"key":"x"}`:                                                   "nothing to store",
			`{"key":"x","balance":null}`:                                    "balance is null",
			`{"key":"x","balance":1.5}`:                                     "whole number",
			`{"key":"x","balnce":1}`:                                        "unknown field",
			`{"key":"x","balance":1,"record":{}}`:                           "both in",
			`{"key":"x","record":5}`:                                        "must be an object",
			`{"key":"x","record":null,"stuck":{}}`:                          "repair it",
			`{"key":"x","tables":{"cards":{}}}`:                             "no table",
			`{"key":"x","tables":{"card":{},"card":{}}}`:                    "given twice",
			`{"key":"x","tables":{"visits":[{"at":1}]}}`:                    "needs a row of the table record",
			`{"key":"x","record":{},"timers":{"renew":{}}}`:                 "must be due from 1970",
			`{"key":"x","record":{},"timers":{"expire":{}}}`:                "no timer",
			`{"key":"x","name":"` + strings.Repeat("n", 1e5) + `"}`:         "limit",
			`{"key":"x","balance":-1}`:                                      "the rules reject it: in_debt",
			`{"key":"x","name":"panic"}`:                                    "the rules failed to check it",
			`{"key":"x","timers":{"renew":{"due":"2030-01-01T00:00:00Z"}}}`: "needs a row",
		},
		"key,balance,name\nann,5,\n": {
			"x,,Xena": "balance is \"\", which is empty", "x,1.50,": "has a fraction", "x,1,234,Xena": "no heading", `x,1,5" nail`: "quotation mark",
			"4.477E+11,1,": "rounded", `"447,700,900,001",1,`: "number format", "Total,5,": "looks like a sum", "key,balance,name": "repeats the header",
			"x,1,Zo\xeb": "Windows-1252", ",1,": "key is empty", "End of report": "it has only",
		},
	} {
		for bad, reason := range rows {
			last := `{"key":"bo","balance":2}`
			if start[0] != '{' {
				last = "bo,2,"
			}
			r := importText(t, start+bad+"\n"+last)
			if r.err != nil || len(r.rejects) != 1 || !strings.HasPrefix(r.rejects[0], "3: ") || !strings.Contains(r.rejects[0], reason) {
				t.Errorf("%.80s got %v, and the rejects %q", bad, r.err, r.rejects)
			} else if r.Entries != 2 || r.Rejected != 1 || r.Totals["money"].Int64() != 7 {
				t.Errorf("%.80s left %+v", bad, r.Summary)
			}
		}
	}
}

func TestAFileThatCannotBeReadFailsWithTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		" \n":                             "it is empty",
		`[{"key":"a"}]`:                   "one JSON list",
		"\x1f\x8b\x08":                    "is compressed",
		"k\x00e\x00y\x00":                 "UTF-16",
		"ann,5\nbo,6\n":                   "needs a header",
		"key,balance,colour\n":            `no place for the column "colour"`,
		"key,balance,Balance\n":           "name one field",
		"balance,name\n":                  "must be the key",
		"key,address,address.city\n":      "keep only one form",
		"{" + strings.Repeat(" ", 17<<20): "line 1 takes over",
	} {
		if r := importText(t, text); r.err == nil || !strings.Contains(r.err.Error(), cause) {
			t.Errorf("%.40q got %v", text, r.err)
		}
	}
	for _, start := range []string{"key,balance\n", `{"key":"a","balance":1}` + "\n"} {
		broken := io.MultiReader(strings.NewReader(start+strings.Repeat("\n", 5<<20)+"b,1"), iotest.ErrReader(io.ErrUnexpectedEOF))
		if r := importFrom(t, broken, settings.Limits{}); !errors.Is(r.err, io.ErrUnexpectedEOF) {
			t.Errorf("a file that broke off got %v", r.err)
		}
	}
}

func manyRows(n int) string {
	var text strings.Builder
	text.WriteString("key,balance,name\r\n")
	for i := range n {
		fmt.Fprintf(&text, "k%d,%d,\"two\r\nlines%s\"\r\n", i, i, strings.Repeat("s", 3000))
	}
	return text.String()
}

func TestALongFileLosesNoRowAndKeepsItsLineNumbers(t *testing.T) {
	const n = 3000
	r := importText(t, manyRows(n)+"k0,1,")
	if want := fmt.Sprint(2*n+2, ": ", machine.ErrRepeatedKey); r.err != nil || !slices.Equal(r.rejects, []string{want}) || r.Entries != n || r.Totals["money"].Int64() != n*(n-1)/2 {
		t.Errorf("it got %v, %q and %+v", r.err, r.rejects, r.Summary)
	}
	limits := settings.Quotas{Records: 1 << 20, Receipts: 1 << 20, LongReceipts: 1 << 17}.Limits()
	if r := importFrom(t, strings.NewReader(manyRows(n)), limits); !errors.Is(r.err, machine.ErrOverQuota) {
		t.Errorf("a file beyond the quota got %v", r.err)
	}
}

func TestEntriesThatReferToARejectedOneGoToo(t *testing.T) {
	r := importText(t, "key,balance,sponsor\ncy,1,bo\nbo,2,ann\nann,-4,\ndi,8,ed\ned,16,di\n")
	want := []string{"4: the rules reject it: in_debt", "3: the rules reject it: no_sponsor", "2: the rules reject it: no_sponsor"}
	if !slices.Equal(r.rejects, want) || r.Totals["money"].Int64() != 24 || strings.Count(r.exported(t), "\n") != 2 {
		t.Errorf("it got %v, %q and %+v", r.err, r.rejects, r.Summary)
	}
}

func TestAnExportThatLacksAFieldIsTakenForAnEarlierLayouts(t *testing.T) {
	r := finerClub().take(t, strings.NewReader(`{"key":"b","record":{"balance":1000},"layouts":{"record":2}}`+"\n"+`{"key":"a","record":{}}`), settings.Limits{}, Options{})
	if len(r.rejects) != 1 || !strings.HasPrefix(r.rejects[0], "2: "+ErrLayout.Error()) || r.Entries != 1 {
		t.Errorf("it got %v, %q and %+v", r.err, r.rejects, r.Summary)
	}
}

// Finer has layout 2, whose only field is that of its layout 1. Every table of the club has layout 1.
func TestAnExportOfAnotherLayoutWithTheSameFieldsIsNotMisread(t *testing.T) {
	const unmarked, card = `{"key":"a","record":{"balance":5000}`, `{"key":"a","record":null,"tables":{"card":{"number":7}}`
	word := func(table string, layout uint32) Options { return Options{Layouts: map[string]uint32{table: layout}} }
	for _, c := range []struct {
		rules    *club
		line     string
		o        Options
		imported bool
	}{
		{finerClub(), unmarked + `,"layouts":{"record":2}}`, Options{}, true},
		{finerClub(), unmarked + `,"layouts":{"record":1}}`, word("record", 2), false},
		{finerClub(), unmarked + `,"layouts":{"record":3}}`, Options{}, false},
		{finerClub(), unmarked + `,"layouts":{}}`, Options{}, false},
		{finerClub(), unmarked + `}`, Options{}, false},
		{finerClub(), unmarked + `}`, word("record", 1), false},
		{finerClub(), unmarked + `}`, word("record", 2), true},
		{finerClub(), `{"key":"a","balance":5000}`, Options{}, true},
		{finerClub(), "key,balance\na,5000", Options{}, true},
		{finerClub(), "key,balance\na,5000", word("record", 1), false},
		{theClub(), card + `,"layouts":{"card":2}}`, Options{}, false},
		{theClub(), card + `}`, Options{}, false},
		{theClub(), card + `}`, word("record", 1), false},
		{theClub(), card + `}`, word("card", 1), true},
		{theClub(), unmarked + `}`, Options{}, false}, // A later layout may have fewer fields.
		{theClub(), strings.ReplaceAll(card, ":", ": ") + `}`, Options{}, false},
	} {
		r := c.rules.take(t, strings.NewReader(c.line), settings.Limits{}, c.o)
		if c.imported && (r.err != nil || r.Entries != 1) || !c.imported && !errors.Is(r.err, ErrLayout) {
			t.Errorf("%s with %v got %v, %q and %+v", c.line, c.o.Layouts, r.err, r.rejects, r.Summary)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(anExport)
	f.Add("key;balance;tags;tables.visits;timers.renew\na;1.000.000;\"[\"\"x\"\"]\";[{}];2030-01-01T00:00:00Z\n")
	f.Fuzz(func(t *testing.T, text string) {
		r := importText(t, text)
		if r.err != nil || r.Entries == 0 {
			return
		}
		if first := r.exported(t); importWhole(t, first).exported(t) != first {
			t.Errorf("this came back otherwise:\n%s", first)
		}
	})
}
