package sheet

import (
	"fmt"
	"strings"
	"testing"
)

func TestAKeyInANumberFormatIsRefused(t *testing.T) {
	row := describe(t, "price int64").Sheets[0].Row
	for key, plain := range map[string]string{
		"4,477": "4477", "4.477": "4477", "4 477": "4477", "4\u00a0477": "4477", "4\u202f477": "4477", "4'477": "4477", "4’477": "4477",
		"4,477.00": "4477", "4.477,00": "4477", "4477.0": "4477", "45,00": "45", "447,700,900,001": "447700900001", "44,77,009": "4477009",
		"4,000": "4000", "+4,477": "+4477", "£4,477.00": "4477", "4.477,00\u00a0€": "4477", "$45": "45",
	} {
		_, _, err := Read(fmt.Appendf(nil, "prefix;price\n44;7\n\"%s\";9\n", key), row)
		if want := fmt.Sprintf("row 3: its key is %q, which may be %s in", key, plain); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gives %v", key, err)
		}
	}
}

func TestAKeyThatIsAnErrorOrHasWideDigitsIsRefused(t *testing.T) {
	row := describe(t, "price int64").Sheets[0].Row
	for key, cause := range map[string]string{
		"#N/A": "error", "#REF!": "error", "#DIV/0!": "error", "#NAME?": "error", "#WERT!": "error", "#####": "error",
		"４４７７": "full-width", "44７": "full-width", "＋４４": "full-width",
	} {
		_, _, err := Read(fmt.Appendf(nil, "prefix,price\n44,7\n%s,9\n", key), row)
		if err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("row 3: its key is %q", key)) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v", key, err)
		}
	}
}

func TestAKeyWhoseMarksAreMeantIsKept(t *testing.T) {
	for file, key := range map[string]string{
		`"'4,477",9`:                    "4,477",
		`="4.477",9`:                    "4.477",
		`"=""4,477""",9`:                "4,477",
		"'#N/A,9":                       "#N/A",
		"'４４,9":                         "４４",
		"#100#,9":                       "#100#",
		"+44,9":                         "+44",
		"1.5,8\n2.0,9":                  "2.0",
		"10.0.0.1,8\n192.168.100.200,9": "192.168.100.200",
		"020 7946 0000,8\n118 118,9":    "118 118",
	} {
		s := read(t, "key,price\n"+file+"\n", "price int64")
		if got := string(s.CSV()); !strings.Contains(strings.ReplaceAll(got, `"`, ""), "'"+key+",9\n") {
			t.Errorf("%q gives %q", file, got)
		}
		readsBack(t, s)
	}
}
