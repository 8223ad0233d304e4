package sheet

import (
	"strings"
	"testing"
)

func TestAFileIsReadAsItsAuthorMeant(t *testing.T) {
	for _, c := range []struct{ fields, file, want string }{
		{"zone string", "Zone\ncountry;zone\nFR;europe\n", "country,zone\nFR,europe\n"},
		{"zone string", "Zone,\ncountry,zone\nFR,europe\n", "country,zone\nFR,europe\n"},
		{"zone string", "Zone\neurope\n", "zone\neurope\n"},
		{"zone string", "country,zone\nFR,=\"zone\"\n", "country,zone\nFR,\"=\"\"zone\"\"\"\n"},
		{"zone string", "country,zone\n=\"Zone\",x\n", "country,zone\n\"=\"\"Zone\"\"\",x\n"},
		{"zone string", "Exported by,Accounts\nDate,2027-01-09\ncountry,zone\nFR,europe\n", "country,zone\nFR,europe\n"},
		{"price int64", "Price list,2027\nVersion,3\nprefix,price\n44,7\n", "prefix,price\n44,7\n"},
		{"price int64", "Rates for 2027\nYear:,2027\ncountry,price\nFrance,7\n", "country,price\nFrance,7\n"},
		{"zone string", "Date,Monday\n,\ncountry,zone\nFrance,europe\n", "country,zone\nFrance,europe\n"},
		{"price int64,zone string", "prefix,price,zone\n33,2,EU\n44,1,'200\n", "prefix,price,zone\n33,2,EU\n44,1,'200\n"},
		{"price int64", "prefix,price,note\n33,10\n44,1,3 months free\n", "prefix,price\n33,10\n44,1\n"},
		{"zone string", "Zones,\ncountry,zone\nFrance,europe\nPeru,world\n", "country,zone\nFrance,europe\nPeru,world\n"},
		{"zone string", "Areas\ncountry,zone\nFR,europe\n", "country,zone\nFR,europe\n"},
		{"", "Barred words\nkey\nadmin\n", "key\nadmin\n"},
		{"", "Barred\nkey\n118\n", "key\n118\n"},
		{"", "Barred\nkey\nadmin\n", "key\nadmin\n"},
		{"price int64", "setting,price\nprice,5\n", "setting,price\nprice,5\n"},
		{"price float64,note string", "prefix,price,note\n33,2,France\n44,1,'5\n", "prefix,price,note\n33,2,France\n44,1,'5\n"},
		{"price int64", "prefix,price,old_price\n33,2,\n44,1,5\n", "prefix,price\n33,2\n44,1\n"},
		{"price int64,zone string", "prefix,price,zone\n33,2,EU\n44,1,5\n", "prefix,price,zone\n33,2,EU\n44,1,5\n"},
		{"price float64", "prefix,price,note\n33,2.5,France\n44,1,2024\n", "prefix,price\n33,2.5\n44,1\n"},
		{"price int64", "prefix,price\r\n=\"0044\",7\r\n", "prefix,price\n'0044,7\n"},
		{"price int64", "prefix\tprice\n=\"0044\"\t7\n", "prefix,price\n'0044,7\n"},
		{"price int64", "prefix , price\n\"0044\" , \"7\" \n", "prefix,price\n'0044,7\n"},
		{"price int64", "prefix,price,id\n33,2,4\n44,0,5\n", "prefix,price\n33,2\n44,0\n"},
		{"price int64,note string", "prefix,price,note\n44,0,\"5\"\n", "prefix,price,note\n44,0,'5\n"},
		{"value int64", "name,value\nfee,1\nmax,2\nmin,3\n", "name,value\nfee,1\nmax,2\nmin,3\n"},
		{"price float64", "prefix,price,band\n800,0,1\n44,0.5,2\n", "prefix,price\n44,0.5\n800,0\n"},
		{"price int64", "prefix,price,country\n44800,0,44\n44808,0,44\n", "prefix,price\n44800,0\n44808,0\n"},
		{"", "number\n0900\n*100#\n", "number\n'*100#\n'0900\n"},
		{"", "number\n", "number\n"},
		{"imsi string", "account,imsi\nada,'2.3415E+14\nbo,'#N/A\n", "account,imsi\nada,'2.3415E+14\nbo,'#N/A\n"},
		{"", "key\t\n118\t\n", "key\n118\n"},
		{"", "key\nuk|voice\nuk\n", "key\nuk\n\"=\"\"uk|voice\"\"\"\n"},
		{"", "key\n118\n\"119;a\"\n\"a\tb\"\n", "key\n118\n\"=\"\"119;a\"\"\"\n\"=\"\"a\tb\"\"\"\n"},
		{"", "Barred number;why\n0900;fraud\n118\n", "barred_number\n'0900\n118\n"},
	} {
		s := read(t, c.file, fieldsIn(c.fields)...)
		if got := string(s.CSV()); got != c.want {
			t.Errorf("%q gives %q", c.file, got)
		}
		readsBack(t, s)
	}
}

func fieldsIn(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

func TestARowThatIsMeantOtherwiseIsRefused(t *testing.T) {
	const zones, prices = "country,zone\nFR,europe\n", "prefix,price,note\n33,12,France\n"
	for _, c := range []struct{ fields, file, want string }{
		{"zone string", "Sorted by,Zone\n" + zones, "row 2: it names the columns"},
		{"", "Prefix\nuk|voice\nkey\nN/A\n", "row 1: it would do as data, but lies above the header, in row 3"},
		{"", "118\nkey\nadmin\n", "row 1: it would do as data, but lies above the header, in row 2"},
		{"price int64", "at,5\nbe,7\ncountry,price\nde,3\n", "row 1: it would do as data, but lies above the header, in row 3"},
		{"price float64", "Rates;\n44;0,5\nprefix;price\n", "row 2: it would do as data"},
		{"zone string", "AT,europe\n" + zones, "row 1: it would do as data"},
		{"zone string", "AT,alps\nBE,benelux\ncountry,zone\n", "row 1: it would do as data"},
		{"name string", "Austria,Vienna\nBelgium,Brussels\nCountry,Name\nDenmark,Copenhagen\n", "row 1: it would do as data"},
		{"zone string", "49,germany\nprefix,zone\n33,france\n", "row 1: it would do as data"},
		{"", "word\nadmin\nbank\nkey\nroot\n", "row 1: it would do as data"},
		{"", "key\t\n0900\t\n118\tfraud\n", `row 3: "118\tfraud" may be two cells`},
		{"", "msisdn\t\n118\t2027-01-09\n", `row 2: "118\t2027-01-09" may be two cells`},
		{"", "key\nadmin\treserved\n", `row 2: "admin\treserved" may be two cells`},
		{"", "key\n0900\n118;fraud\n", `row 3: "118;fraud" may be two cells`},
		{"", "key\n118 | fraud\n0900\n", `row 2: "118 | fraud" may be two cells`},
		{"zone string", "zone\t\neurope\tnew\n", `row 2: "europe\tnew" may be two cells`},
		{"", "key\n0900;premium\n118;fraud\n", `row 2: "0900;premium" may be two cells`},
		{"", "key\n0900;\n118;fraud\n", `row 2: "0900;" may be two cells`},
		{"", "key\n0900\n118;2027-01-09\n", `row 3: "118;2027-01-09" may be two cells`},
		{"", "key\nadmin;reserved\n", `row 2: "admin;reserved" may be two cells`},
		{"", "key\nroot|\nadmin|reserved\n", `row 2: "root|" may be two cells`},
		{"", "0900\n118\nkey\n", "row 1: it would do as data"},
		{"zone string", "sorted_by,zone\n" + zones, "row 2: it names the columns"},
		{"zone string", "sorted_by,zone\nname,Europe\n" + zones, "row 3: it names the columns"},
		{"price float64", prices + "44,0,5 \n", "row 3: 0,5 may be one number"},
		{"price float64", prices + "34,2.50,Spain\n44,1,200.00\n", "row 4: 1,200.00 may be one number"},
		{"price int64", "prefix,price,band\n33,10\n44,1 200,50\n", "row 3: 1 200,50 may be one number"},
		{"price int64", prices + "44,12,\"\n45,3,\"\n", "row 3: its quotation marks join several rows"},
		{"price int64", "prefix,note,price\n44, \" ,12\n45, \" ,3\n", "row 2: its quotation marks join several rows"},
		{"price int64", "Austria,5\nBelgium,7\ncountry,price\ndefault,99\n", "row 1: it would do as data"},
		{"price int64", "Costa Rica,5\nCountry,price\nDenmark,9\n", "row 1: it would do as data"},
		{"price int64", "world,5\nprefix,price\n44,9\n33,2\n", "row 1: it would do as data"},
		{"price int64", "+33,5\nprefix,price\nworld,99\nasia,3\n", "row 1: it would do as data"},
		{"price int64,country string", "prefix,price,country\n33,10,France\n44,1,200\n", "row 3: 1,200 may be one number"},
		{"price int64", "prefix,price,note\n33,10.00,\n44,1,50\n", "row 3: 1,50 may be one number"},
		{"price int64", "prefix,price,note\n33,10\n44,1,200 EUR\n", "row 3: 1,200 EUR may be one number"},
		{"price int64,note string", "at,5,\nbe,7,\ncountry,price,note\nde,3,x\n", "row 1: it would do as data"},
		{"price int64,note string", "at,5\ncountry,price,note\nde,3,x\n", "row 1: it would do as data"},
		{"zone string", "at,\nbe,\ncountry,zone\nde,x\n", "row 1: it would do as data"},
		{"price float64", prices + "44,1,5\n", "row 3: 1,5 may be one number"},
		{"price int64", "prefix,price,note\n33,2,\n44,1,5\n", "row 3: 1,5 may be one number"},
		{"price float64", "prefix,price,Comments\n44,1,5\n", "row 2: 1,5 may be one number"},
		{"price float64", "prefix,price,country\n33,2,France\n44,1,5\n", "row 3: 1,5 may be one number"},
		{"zone string", "Sorted by,Zone\ncountry;zone\n", `row 2: it has only "country;zone"`},
		{"zone string", zones + "Exported today\n", `row 3: it has only "Exported today"`},
		{"zone string", zones + "(1 row),\n", `row 3: "(1 row)" looks like a sum`},
		{"zone string", zones + "Zone,COUNTRY\n", "row 3: it repeats the header"},
		{"zone string", zones + "Re\u0301union,world\n", `row 3: its key is "Re\u0301union", which looks like`},
		{"zone string", zones + "R\uFFFDunion,world\n", "row 3: column 1 holds"},
		{"price int64", "place,price\nParis,1\nTotal,1\nAverage,1\nMax,1\n", `row 3: "Total" looks like a sum`},
		{"price float64", prices + "Total (EUR),12,\n", `row 3: "Total (EUR)" looks like a sum`},
		{"price float64", prices + "Subtotal,12,\n44,1,\n", `row 3: "Subtotal" looks like a sum`},
		{"price int64,name string", "prefix,price,name\n44,12,000\n", "row 2: 12,000 may be one number"},
		{"imsi string", "account,imsi\nada,2.3415E+14\n", `row 2: imsi is "2.3415E+14", so a spreadsheet has rounded it`},
		{"price float64", prices + "44,0,5\n", "row 3: 0,5 may be one number"},
		{"price float64,note string", prices + "34,2\n44,1,5\n", "row 4: 1,5 may be one number"},
		{"zone string", "Sorted by,Zone,ascending\nDate,today,\ncountry,name,zone\nFR,France,europe\n", "row 3: it names the columns, as row 1"},
		{"", "SPAMCO\n0900\n118\n", "row 1: neither it nor a row near it names the columns"},
		{"", "No,Number\n1,0900\n", "row 1: neither it nor a row near it names the columns"},
		{"", "0900\n118\n", "row 1: neither it nor a row near it names the columns"},
		{"", "FR\nDE\n", "row 1: neither it nor a row near it names the columns"},
	} {
		if _, _, err := Read([]byte(c.file), describe(t, fieldsIn(c.fields)...).Sheets[0].Row); err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%q\n got %v\nwant %s", c.file, err, c.want)
		}
	}
}

func TestAKeyThatIsAFieldIsSeenToMove(t *testing.T) {
	fields := []string{"prefix string", "price int64"}
	active := read(t, "prefix,price\n44,10\n", fields...)
	for file, want := range map[string]bool{"id,prefix,price\n1,44,10\n": true, "PREFIX,price\n44,10\n": false} {
		if got := active.KeyHasMoved(read(t, file, fields...), nil); got != want {
			t.Errorf("%q gives %v", file, got)
		}
	}
}
