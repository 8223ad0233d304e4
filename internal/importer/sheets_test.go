package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/sheet"
)

// sheetOf reads a file as a sheet with some of the club's fields.
func sheetOf(fields []string, file string) error {
	types := map[string]string{"balance": "int64", "rate": "float64", "active": "bool", "name": "string"}
	var typed []string
	for _, name := range fields {
		typed = append(typed, name+" "+types[name])
	}
	_, _, err := sheet.Read([]byte(file), must(schema.ParseRecord("{"+strings.Join(typed, ", ")+"}")))
	return err
}

// FuzzAFileIsJudgedAsASheetIs makes files of sound rows, with some cells as people and spreadsheets spoil them.
// It leaves out what only an import rejects.
func FuzzAFileIsJudgedAsASheetIs(f *testing.F) {
	for seed := range uint64(500) {
		f.Add(seed)
	}
	sound := map[string][]string{
		"key": {"4%d", "k%d"}, "balance": {"0", "7", "120"}, "rate": {"0.5", "2", "0"}, "active": {"yes", "0"}, "name": {"Ada", "", ""},
	}
	odd := map[string][]string{
		"key":     {"Total", "4.477E+11", "#N/A", "", "k0", `"4,477"`},
		"balance": {"1,500", "0,5", "12,000", `"1,500"`, "1 200,50", "", "4.20", "(5)"},
		"rate":    {"1.234", `"1,234"`, `"0,5"`, "0,5", "1,200.00", "1.234"},
		"active":  {"maybe", "1,0"},
		"name":    {"4.47701E+11", "'4.47701E+11", "#REF!", "500", `"500"`, "5", "447700900001.0", "Zo\uFFFD", `5" nail`, "a,b"},
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		fields := []string{"balance", "rate", "active", "name"}
		random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
		fields = fields[:1+random.IntN(len(fields))]
		if !slices.Contains(fields, "balance") {
			fields = slices.Insert(fields, 0, "balance")
		}
		separator := []string{",", ",", ";"}[random.IntN(3)]
		rows := []string{"key" + separator + strings.Join(fields, separator)}
		for i := range 1 + random.IntN(4) {
			var cells []string
			for _, column := range append([]string{"key"}, fields...) {
				from := sound[column]
				if random.IntN(8) == 0 {
					from = odd[column]
				}
				cells = append(cells, strings.Replace(from[random.IntN(len(from))], "%d", fmt.Sprint(i), 1))
			}
			if rows = append(rows, strings.Join(cells, separator)); random.IntN(2) == 0 {
				rows[i+1] = strings.TrimRight(rows[i+1], separator)
			}
		}
		file := strings.Join(rows, "\n")
		refusal, r := sheetOf(fields, file), importText(t, file)
		rejects := r.err != nil || r.rejects != nil
		if rejects != (refusal != nil) && (refusal != nil || !strings.Contains(file, "Total")) { // A sheet may have that key above others.
			t.Errorf("%q\nas a sheet: %v\nimported: %v, and the rejects %q", file, refusal, r.err, r.rejects)
		}
	})
}

func TestARowThatIsMeantOtherwiseIsRejected(t *testing.T) {
	const named = "key,balance,name\n11,700,Ada\n"
	for file, want := range map[string]string{
		named + "12,1,500\n13,20":                                "3: balance and the cell after it may be one number",
		"key,balance,name\nada,12,000":                           "2: balance and the cell after it",
		"key,balance,tables.card.number\nbo,1,500\ncy,20":        "2: balance and the cell after it",
		"key,rate\na,1.234":                                      "2: rate may be in thousands",
		"key;rate\na;1.234\nb;0,5":                               "2: rate may be in thousands",
		named + "12,5,4.47701E+11":                               `3: name is "4.47701E+11", so a spreadsheet has rounded it`,
		named + `12,5,"447,700,900,001"`:                         "3: name is \"447,700,900,001\", so a number format",
		named + "12,5,#N/A":                                      `3: name is "#N/A", which is a spreadsheet's error`,
		named + "Total balance,700,":                             `3: "Total balance" looks like a sum`,
		named + "Prepaid subtotal,700,":                          `3: "Prepaid subtotal" looks like a sum`,
		named + "12,5,'90s club":                                 "3: the apostrophe before",
		named + "12,5,\"Bo\n13,6,Cy\n14,7,Di 5\"":                "3: its quotation marks join several rows",
		"key,name,balance\n11,\"Ada,5\n12,Bo\",6":                "2: its quotation marks join several rows",
		named + "12,(500),":                                      `3: balance is "(500)", which is not a number: write only its digits, after a minus`,
		named + "12,5,B\x00":                                     "3: it holds zero bytes",
		`{"key":"a","balance":5,"provisional":700}`:              "1: record: provisional is an unknown field",
		"key,balance,name\n12,1,500\n" + sound(5000) + "13,20\n": "2: balance and the cell after it",
	} {
		if r := importText(t, file); r.err != nil || len(r.rejects) != 1 || !strings.HasPrefix(r.rejects[0], want) {
			t.Errorf("%.100q got %v, and the rejects %.300q", file, r.err, r.rejects)
		}
	}
}

// sound returns rows of a key, a number and an empty cell.
func sound(n int) string {
	var rows strings.Builder
	for i := range n {
		fmt.Fprintf(&rows, "k%d,5,\n", i)
	}
	return rows.String()
}

func TestARowThatItsFileMakesClearIsImported(t *testing.T) {
	for file, want := range map[string]string{
		"key,rate,name\na,1.234,\n" + sound(5000) + "b,0.5,":  `"rate":1.234,`,
		"key;rate\na;1,234\nb;0,5":                            `"rate":1.234,`,
		"key,balance,name\nbo,1,\"500\"\ncy,20":               `"balance":1,"name":"500"`,
		"key,balance,address.city\nbo,1,500\ncy,20,":          `"city":"500"`,
		"key,balance,tables.card.number\nbo,0,500\ncy,20,":    `"number":500`,
		"key,name\na,'4.47701E+11":                            `"name":"4.47701E+11"`,
		"key,name\na,=\"'90s club\"":                          `"name":"'90s club"`,
		"key,balance\n=\"Total Energies\",5\nTotally,6":       `"key":"Total Energies"`,
		"key,name,balance\na,\"1 High St\nLeeds, England\",5": `"name":"1 High St\nLeeds, England"`,
		"key,balance,name\na,5,=\"Pays\nmonthly,12\"":         `"name":"Pays\nmonthly,12"`,
		"key,balance,name\na,5,\"1 High St\nLeeds, England\"": `"name":"1 High St\nLeeds, England"`,
	} {
		if got := importWhole(t, file).exported(t); !strings.Contains(got, want) {
			t.Errorf("%.100q gave %.300s", file, got)
		}
	}
}

func TestARowAfterARejectedOneWithItsKeyIsRejectedToo(t *testing.T) {
	const header, second = "key,balance,name\n", "\n" + `{"key":"7","balance":5}`
	for _, file := range []string{
		header + "7,lots,\n7,5,", header + "7,5,5\" nail\n7,5,", header + "7,1,500\n7,5", "7,6,Bo\n" + header + "7,5,",
		header + "7,lots,\n" + sound(2*chunkRows) + "7,5,",
		`{"key":"7","balance":1.5}` + second, `{"balance":null,"key":7}` + second, `{"key":"7","balance":` + second,
		`{"key":"?","key_base64":"Nw==","colour":1}` + second, `{"key":"7","record":null,"stuck":{}}` + second,
	} {
		r := importText(t, file)
		if r.err != nil || len(r.rejects) != 2 || strings.Contains(r.exported(t), `"key":"7"`) {
			t.Errorf("%.100q got %v, and the rejects %q", file, r.err, r.rejects)
		}
	}
}

func TestAFileOfJSONLinesIsToldWhatSpoilsIt(t *testing.T) {
	const line = `{"key":"a","balance":5}`
	for file, cause := range map[string]string{line + "\r" + line + "\r": "carriage return", "# Accounts\n" + line: "above its JSON lines"} {
		if r := importText(t, file); r.err == nil || !strings.Contains(r.err.Error(), cause) {
			t.Errorf("%q got %v", file, r.err)
		}
	}
}
