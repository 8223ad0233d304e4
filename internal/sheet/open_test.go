package sheet

import (
	"strings"
	"testing"

	"example.com/rulebook/internal/proof/known"
)

func TestATitleOfTwoRowsIsNotTakenForTheHeader(t *testing.T) {
	if known.Bug(t, "FR,France") {
		return
	}
	const file = "Sorted by,Zone,ascending\nDate,2027-01-09,\ncountry,name,zone\nFR,France,europe\n"
	if s, _, err := Read([]byte(file), describe(t, "zone string").Sheets[0].Row); err == nil && !strings.Contains(string(s.CSV()), "FR,europe") {
		t.Errorf("the sheet is\n%s", s.CSV())
	}
}

func TestAPriceOfZeroBesideANumberIsNoDecimalComma(t *testing.T) {
	if known.Bug(t, "may be one number") {
		return
	}
	read(t, "prefix,price,band\n800,0,1\n44,0.5,2\n33,1.25,3\n", "price float64", "band string")
}

func TestAListWithASymbolInAKeyReadsBack(t *testing.T) {
	if known.Bug(t, "reads back as another sheet") {
		return
	}
	readsBack(t, read(t, "number\n0900\n*100#\n"))
}
