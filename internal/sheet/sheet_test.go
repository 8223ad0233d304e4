package sheet

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/internal/sandbox/meter"
	"example.com/rulebook/internal/schema"
)

// describe returns rules whose sheet "rates" has fields such as "price int64". They lie in memory from last to first.
func describe(t testing.TB, fields ...string) *schema.Description {
	var listed []string
	for i, field := range fields {
		name, kind, _ := strings.Cut(field, " ")
		listed = append(listed, fmt.Sprintf(`{"name": %q, "offset": %d, "type": {"kind": %q}}`, name, 16*(len(fields)-1-i), kind))
	}
	d, err := schema.Parse(fmt.Appendf(nil, `{"name": "n", "layout": 1, "record": {"kind": "struct"},
		"methods": [{"name": "m", "args": {"kind": "struct"}, "reply": {"kind": "struct"}}],
		"sheets": [{"name": "rates", "row": {"kind": "struct", "size": %d, "fields": [%s]}}]}`, 16*len(fields), strings.Join(listed, ",")))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func read(t testing.TB, file string, fields ...string) *Sheet {
	t.Helper()
	s, _, err := Read([]byte(file), describe(t, fields...).Sheets[0].Row)
	if err != nil {
		t.Fatalf("%.200q: %v", file, err)
	}
	return s
}

var rateFields = []string{"place string", "per_minute int32", "factor float64", "mobile bool"}

const (
	rateHeader = "prefix,place,per_minute,factor,mobile\n"
	noCode     = "\x00asm\x01\x00\x00\x00"
)

func TestEachFormOfAFileGivesTheSameSheet(t *testing.T) {
	const plain = rateHeader + "'0044,\"Leeds, city\",1200,1.125,false\n49,'s-Heerenberg,-3,0.5,true\n"
	want := read(t, plain, rateFields...)
	if got := string(want.CSV()); got != strings.NewReplacer("'s", "''s", "1.125", "1.1250").Replace(plain) {
		t.Fatalf("the sheet is\n%s", got)
	}
	for name, file := range map[string]string{
		"semicolons and decimal commas": "prefix;place;per_minute;factor;mobile\r\n0044;Leeds, city;1.200,00;1,125;FALSE\r\n49;'s-Heerenberg;-3;0,5;TRUE\r\n",
		"tabs":                          "prefix\tplace\tper_minute\tfactor\tmobile\n0044\tLeeds, city\t1 200\t1,125\tno\n49\t's-Heerenberg\t−3\t,5\tyes",
		"a title":                       "sep=,\nRates for 5\" phones,,,,\nPlace\n,,,,\n\n" + plain,
		"empty rows":                    strings.ReplaceAll(plain, "\n", "\n\n,,,,\n \n"),
		"carriage returns":              strings.ReplaceAll(plain, "\n", "\r"),
		"other case, order and space":   "PREFIX, Mobile ,Per Minute,factor, Place,\n49,1,-3.0,5.0E-01,'s-Heerenberg,\n\"=\"\"0044\"\"\",0,+1200 ,1.125, \"Leeds, city\",\n",
		"a margin and a note":           ",prefix,note,place,per_minute,factor,mobile\n,0044,\"two\nlines\",\"Leeds, city\",1200,1.125,false\n,49,,'s-Heerenberg,-3,0.5,true\n",
	} {
		if got := read(t, file, rateFields...); !bytes.Equal(got.content, want.content) {
			t.Errorf("%s gives\n%s", name, got.CSV())
		}
	}
}

func TestAnErrorNamesTheRowAndTheCause(t *testing.T) {
	row := describe(t, rateFields...).Sheets[0].Row
	const first = rateHeader + "1,\"two\nlines\",1,1.5,no\n\n"
	for file, want := range map[string]string{
		"":                                    `row 1: neither it nor a row near it names the columns; begin with a header such as "key,place,`,
		"44,UK,1,1,no\n":                      "row 1: neither it nor a row near it names the columns",
		"Rates\nprefix;place;factor;mobile\n": "row 2: the header has no column per_minute",
		"factor,prefix,place,per_minute,mobile\n":       "row 1: the first column must be the key",
		"prefix,place,Place,per_minute,factor,mobile\n": "row 1: two columns or fields are named like place",

		first + "2,b,1,1,no\n1,c,1,1,no\n":                          `row 5: the key "1" is repeated from row 2`,
		first + ",b,1,1,no":                                         "row 4: its key is empty",
		first + "4.47701E+11,b,1,1,no":                              `row 4: its key is "4.47701E+11", so a spreadsheet has rounded it`,
		first + "Total,,1,1.5,no":                                   `row 4: "Total" looks like a sum`,
		first + rateHeader:                                          "row 4: it repeats the header",
		first + "2,b,1,1,5,no":                                      `row 4: column 6 holds "no", and has no heading`,
		first + "2,\"b,1,1,no\n3,c,1,1,no":                          "row 4: a quotation mark is out of place or never closed",
		first + "2,b,,1,no":                                         `row 4: per_minute is "", which is empty`,
		first + "2,b,1,1":                                           `row 4: mobile is "", which is neither true nor false`,
		first + "2,b,€3,1,no":                                       `row 4: per_minute is "€3", which is not a number`,
		first + "2,b,1,NaN,no":                                      `row 4: factor is "NaN", which is not a number`,
		first + "2,b,1,1.23.456,no":                                 `row 4: factor is "1.23.456", which is not a number`,
		first + "2,b,1,1e999,no":                                    `row 4: factor is "1e999", which is too large`,
		first + "2,b,0.5,1,no":                                      `row 4: per_minute is "0.5", which has a fraction`,
		first + "2,b,1.000,1,no":                                    `row 4: per_minute is "1.000", which may be in thousands`,
		first + "2,b,1,\"1,250\",no":                                `row 4: factor is "1,250", which may be in thousands or have a fraction: write 1250 or 1,2500`,
		first + "2,b,1E+05,1,no":                                    `row 4: per_minute is "1E+05", which may have lost digits`,
		first + "2,b,2147483648,1,no":                               `row 4: per_minute is "2147483648", which is outside the range of int32`,
		first + strings.Repeat("2", 256):                            "row 4: its key takes 256 bytes",
		first + "2," + strings.Repeat("b", MaxRowBytes) + ",1,1,no": "row 4: it takes over 4096 bytes",
	} {
		if _, _, err := Read([]byte(file), row); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%.120q\n got %v\nwant %s", file, err, want)
		}
	}
}

func TestNumbersAreReadAsTheyAreMeant(t *testing.T) {
	for _, c := range []struct{ kind, cell, want string }{
		{"int64", "1,234,567", "1234567"},
		{"int64", "1.234.567", "1234567"},
		{"int64", "12'345", "12345"},
		{"int64", "007", "7"},
		{"int8", "-128", "-128"},
		{"uint16", "65535", "65535"},
		{"uint64", "18446744073709551615", "'18446744073709551615"},
		{"float64", "1,234.567", "1234.567"},
		{"float64", "1.234,567", "1234.567"},
		{"float64", "1,2340", "1.2340"},
		{"float64", "0.125", "0.125"},
		{"float64", "1234.567", "1234.567"},
		{"float64", "1,5E-05", "0.000015"},
		{"float64", "-0", "0"},
	} {
		if got := string(read(t, "k;n\na;"+c.cell, "n "+c.kind).CSV()); got != "k,n\na,"+c.want+"\n" {
			t.Errorf("the %s %s gives %q, want %s", c.kind, c.cell, got, c.want)
		}
	}
}

// Each of these could be read as another price than was meant, or under another key.
func TestNoPriceIsGuessed(t *testing.T) {
	row := describe(t, "price float64", "note string").Sheets[0].Row
	const commas, semicolons = "prefix,price,note\n", "prefix;price;note\n"
	for file, want := range map[string]string{
		semicolons + "44;1,000;\n45;250;": "may be in thousands",
		commas + "44,1.000,\n45,250,":     "may be in thousands",
		semicolons + "44;1.000;\n45;0,5;": "may be in thousands",
		commas + "44,0,5,":                "more cells than the header",
		commas + "44,1,000,":              "more cells than the header",
		commas + "44,5%,":                 "is not a number",
		commas + "44,$5,":                 "is not a number",
		commas + "44,(5),":                "is not a number",
		commas + "44,5-,":                 "is not a number",
		semicolons + "44;1,00,000;":       "is not a number",
		commas + "4.47701E11,5,":          "has rounded it",
		commas + "\u202a44,5,":            "invisible",
	} {
		if _, _, err := Read([]byte(file), row); err == nil || !strings.HasPrefix(err.Error(), "row 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q\n got %v\nwant %s", file, err, want)
		}
	}
	readsBack(t, read(t, commas+"44,1.1250,", "price float64", "note string"))
}

// A module's author chooses both the row type and the section.
func FuzzNoSectionPanics(f *testing.F) {
	f.Add(uint8(0), uint8(16), []byte("\x01a\x03\x01x\x02"))
	f.Add(uint8(0), uint8(8), []byte("\x01a\x03\x01x\x7e"))
	f.Fuzz(func(t *testing.T, first, second uint8, rows []byte) {
		text := string(describe(t, "a string", "n int64").Bytes())
		d, err := schema.Parse([]byte(strings.NewReplacer(`"offset": 16`, fmt.Sprint(`"offset": `, first), `"offset": 0`, fmt.Sprint(`"offset": `, second)).Replace(text)))
		if err != nil {
			return
		}
		row := d.Sheets[0].Row
		if s, err := open(append(begin(row, "k"), rows...), row); err == nil {
			s.CSV()
			for c := range Changes(nil, s) {
				if _, found, _ := s.Longest([]byte(c.Key)); !found {
					t.Errorf("%q is listed, and not found", c.Key)
				}
			}
		}
	})
}

func TestTextStaysText(t *testing.T) {
	const file = "prefix,place\n+44,=1+1\n007,@SUM(A1)\n1-2,-2+3\n44,TRUE\n447700900123,Mar 1\nSum,Zürich\n1E5,March Town\n"
	const want = "\uFEFFprefix,place\nSum,Zürich\n'+44,'=1+1\n'007,'@SUM(A1)\n'1-2,'-2+3\n'1E5,March Town\n44,'TRUE\n'447700900123,'Mar 1\n"
	for _, fields := range [][]string{{"place string"}, {"prefix string", "place string"}} {
		s := read(t, file, fields...)
		if got := string(s.CSV()); got != want {
			t.Errorf("%v: got\n%s", fields, got)
		}
		readsBack(t, s)
	}
}

func readsBack(t *testing.T, s *Sheet) {
	file := bytes.TrimPrefix(s.CSV(), []byte("\uFEFF"))
	if again, _, err := Read(file, s.Row); err != nil || !bytes.Equal(again.content, s.content) {
		t.Errorf("%.300q reads back as another sheet: %v", file, err)
	}
}

func TestASheetMayHaveOnlyKeys(t *testing.T) {
	if got := string(read(t, "Barred numbers\nKey\n0900\n118\n").CSV()); got != "key\n'0900\n118\n" {
		t.Errorf("got %q", got)
	}
}

func FuzzAFileReadsBack(f *testing.F) {
	f.Add("k;a;n\n'01;\"=\"\"x\"\"\";1,5\nTotal;' b;2\n2;\"+\n\";1 000")
	row := describe(f, "a string", "n float64").Sheets[0].Row
	f.Fuzz(func(t *testing.T, file string) {
		s, _, err := Read([]byte(strings.ToValidUTF8(file, "")), row)
		if err != nil {
			return
		}
		readsBack(t, s)
		records, _ := csv.NewReader(bytes.NewReader(s.CSV())).ReadAll()
		for _, record := range records {
			if slices.ContainsFunc(record[:2], func(text string) bool { return strings.IndexAny(text, "=+-@\t\r") == 0 }) {
				t.Errorf("a formula is in %q", record)
			}
		}
	})
}

func TestChangesAreListedByKey(t *testing.T) {
	before := read(t, "k,n\n1,1\n2,2\n3,3\n", "n int64")
	for want, after := range map[string]*Sheet{
		"[{0  {n: 0}} {2 {n: 2} {n: 9}} {3 {n: 3} } {4  {n: 4}}]": read(t, "k,n\n4,4\n0,0\n1,1\n2,9\n", "n int64"),
		"[{3 {n: 3} {n: 4}}]":                   read(t, "k,n\n1,1\n2,2\n3,4\n", "n uint8"),
		"[{1 {n: 1} } {2 {n: 2} } {3 {n: 3} }]": nil,
	} {
		if got := fmt.Sprint(slices.Collect(Changes(before, after))); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestASheetReplacesTheOneInAModule(t *testing.T) {
	d := describe(t, "n int64")
	into := func(module []byte, file string) []byte {
		module, err := Set{"rates": read(t, file, "n int64")}.Into(module, d)
		if err != nil {
			t.Fatal(err)
		}
		return module
	}
	signature := meter.Custom{Name: "signature", Content: []byte("x")}
	first := signature.AppendTo(into([]byte(noCode), "k,n\n1,1"))
	kept := bytes.Clone(first)
	if got, want := into(first, "k,n\n2,2"), into(signature.AppendTo([]byte(noCode)), "k,n\n2,2"); !bytes.Equal(got, want) || !bytes.Equal(first, kept) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestMalformedContentIsRefused(t *testing.T) {
	row := describe(t, "a string").Sheets[0].Row
	head := string(begin(row, "k"))
	if _, err := open([]byte(head+"\x01a\x02\x01x"), row); err != nil {
		t.Fatal(err)
	}
	for name, content := range map[string]string{
		"nothing":           "",
		"another type":      string(begin(describe(t, "b string").Sheets[0].Row, "k")),
		"an empty key":      head + "\x00\x02\x01x",
		"no value":          head + "\x01a",
		"a short value":     head + "\x01a\x02\x05x",
		"a repeated key":    head + "\x01a\x02\x01x\x01a\x02\x01x",
		"keys out of order": head + "\x01b\x02\x01x\x01a\x02\x01x",
	} {
		if _, err := open([]byte(content), row); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestASheetOfTheMostRows(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads a million rows")
	}
	fields := []string{"place string", "price int64"}
	prefix := func(i int) string { return fmt.Sprintf("%09d", uint32(i)*2654435761%(1<<29)) }
	cellsOf := func(i int) string { return fmt.Sprintf("Country %d mobile operator %d,%d", i%211, i%7, i*31%9973) }
	file := []byte("prefix,place,price\n")
	for i := range MaxRows {
		file = fmt.Appendf(file, "%s,%s\n", prefix(i), cellsOf(i))
	}
	d, code := describe(t, fields...), meter.Custom{Name: "code", Content: make([]byte, 4<<20)}.AppendTo([]byte(noCode))
	module, err := Set{"rates": read(t, string(file), fields...)}.Into(code, d)
	if err != nil {
		t.Fatal(err)
	}
	set, err := In(module, d)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d bytes of CSV take %d in the module", len(file), len(module)-len(code))
	cells := newCells(d.Sheets[0].Row)
	for i := range MaxRows {
		value, _, _ := set["rates"].Longest([]byte(prefix(i) + "123"))
		if got := strings.Join(cells.appendTexts(nil, value), ","); got != cellsOf(i) {
			t.Fatalf("%s has %s, want %s", prefix(i), got, cellsOf(i))
		}
	}
	const want = "row 1000002: a sheet has at most 1000000 rows"
	if _, _, err := Read(append(file, "1,a,1"...), d.Sheets[0].Row); err == nil || err.Error() != want {
		t.Errorf("a row more gives %v", err)
	}
}
