package sheet

import (
	"bytes"
	"testing"

	"example.com/rulebook/internal/proof/fuzzing"
	"example.com/rulebook/internal/sandbox/meter"
)

var everyCell = []string{"a string", "b bool", "i int8", "u uint64", "n int64", "f float64"}

// FuzzEveryKindOfCell requires that any file is refused, or gives a sheet that comes back from its own CSV.
func FuzzEveryKindOfCell(f *testing.F) {
	f.Add([]byte("k,a,b,i,u,n,f\n44,x,yes,-128,18446744073709551615,\"1,000\",1e-3\n"))
	f.Add([]byte("sep=;\r\nRates\r\nK;A;B;I;U;N;F;more\r\n'01;;FALSE;(5);1.0;1 000;2,5%;z\r\n"))
	f.Add([]byte("k\ta\tb\ti\tu\tn\tf\n1\t=\"y\"\t1\t+1\t1E+3\t-0\t0.1\n"))
	row := describe(f, everyCell...).Sheets[0].Row
	f.Fuzz(func(t *testing.T, file []byte) {
		fuzzing.LimitMemory(t, 4<<20+2000*len(file))
		if s, _, err := Read(file, row); err == nil {
			readsBack(t, s)
		}
	})
}

// FuzzModule requires that the sheet in any module is refused, or is the same once it has been put back.
func FuzzModule(f *testing.F) {
	d := describe(f, everyCell...)
	s, _, err := Read([]byte("k,a,b,i,u,n,f\n44,x,true,1,2,3,4\n45,y,false,0,0,0,0\n"), d.Sheets[0].Row)
	if err != nil {
		f.Fatal(err)
	}
	module, err := Set{"rates": s}.Into([]byte("\x00asm\x01\x00\x00\x00\x02\x07\x01\x01m\x01f\x00\x00\x07\x05\x01\x01e\x00\x00"), d)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(meter.Custom{Name: "signature", Content: []byte("x")}.AppendTo(module))
	// A frame that is neither compressed nor summed lets changes through to the rows.
	block := len(s.content)<<3 | 1
	frame := append([]byte{0x28, 0xb5, 0x2f, 0xfd, 0, 0, byte(block), byte(block >> 8), 0}, s.content...)
	f.Add(meter.Custom{Name: sectionPrefix + "rates", Content: frame}.AppendTo(module[:8]))
	f.Fuzz(func(t *testing.T, module []byte) {
		fuzzing.LimitMemory(t, 2*MaxBytes)
		set, err := In(module, d)
		if err != nil {
			return
		}
		filled, err := set.Into(module, d)
		if err != nil {
			t.Fatal(err)
		}
		if again, err := In(filled, d); err != nil || !bytes.Equal(again["rates"].CSV(), set["rates"].CSV()) {
			t.Fatalf("%q came back as another sheet: %v", set["rates"].CSV(), err)
		}
		_, _ = meter.ImportNames(filled, "m") // These may refuse it, and may not panic.
		_ = meter.RenameExport(bytes.Clone(filled), "e", "x")
	})
}
