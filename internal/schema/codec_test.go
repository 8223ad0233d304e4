package schema

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"
)

type part struct {
	Name  string
	Units []int32
}

// everything has every kind, and enough fields to need tags of two bytes.
type everything struct {
	Flag   bool
	U8     uint8
	U16    uint16
	U32    uint32
	U64    uint64
	I8     int8
	I16    int16
	I32    int32
	I64    int64
	Ratio  float64
	Text   string
	Blob   []byte
	Part   part
	Parts  []part
	Pair   [2]part
	Counts [3]int64
	Names  []string
	Blobs  [][]byte
	Flags  []bool
	Ratios []float64
	Labels [2]string
	Last   int64
}

const sampleJSON = `{"flag":true,"u8":255,"u16":65535,"u32":4294967295,"u64":18446744073709551615,` +
	`"i8":-128,"i16":-32768,"i32":-2147483648,"i64":-9223372036854775808,"ratio":0.5,"text":"é\"","blob":"AAE=",` +
	`"part":{"name":"a","units":[0]},"parts":[{"name":"","units":[]},{"name":"b","units":[1,-1]}],` +
	`"pair":[{"name":"","units":[]},{"name":"c","units":[]}],"counts":[0,7,0],"names":["","x",""],"blobs":["","AA=="],` +
	`"flags":[true,false],"ratios":["+Inf",-0],"labels":["l",""],"last":1}`

func sampleWire(t testing.TB) []byte {
	wire, err := descriptionOf[everything](t).Record.FromJSON(nil, []byte(sampleJSON))
	if err != nil {
		t.Fatal(err)
	}
	return wire
}

const arenaStart = 64

func newGuest(arena uint32) *Guest {
	return &Guest{Memory: make([]byte, arenaStart+arena+64), Next: arenaStart, End: arenaStart + arena, Fuel: 1_000_000}
}

// checkWire passes any bytes through the guest codec and JSON, which must agree on whether they are
// valid. It returns their canonical form.
func checkWire(t interface{ Fatalf(string, ...any) }, typ *Type, wire []byte) (canonical []byte, valid bool) {
	g := newGuest(64 << 10)
	at, err := g.Decode(typ, wire)
	if len(bytes.Trim(g.Memory[:arenaStart], "\x00"))+len(bytes.Trim(g.Memory[g.Next:], "\x00")) > 0 {
		t.Fatalf("Decode wrote outside what it took")
	}
	if errors.Is(err, ErrArenaFull) || errors.Is(err, ErrOutOfFuel) {
		return nil, false
	}
	text, jsonErr := typ.ToJSON(nil, wire)
	if (err == nil) != (jsonErr == nil) {
		t.Fatalf("Decode says %v, and ToJSON says %v", err, jsonErr)
	}
	if err != nil {
		return nil, false
	}
	g.Fuel = math.MaxInt64
	if canonical, err = g.Encode(nil, typ, uint64(at)); err != nil {
		t.Fatalf("Encode: %v", err)
	}
	if again, err := typ.ToJSON(nil, canonical); err != nil || !bytes.Equal(again, text) {
		t.Fatalf("the guest turned %s into %s (%v)", text, again, err)
	}
	lossy := bytes.Contains(text, []byte("NaN"))
	if again, err := typ.FromJSON(nil, text); err != nil && strings.Contains(err.Error(), `:base64" is an unknown field`) {
		return canonical, true // It has a string that is not UTF-8, which must not come back as another.
	} else if err != nil || !lossy && !bytes.Equal(again, canonical) {
		t.Fatalf("%s became %x (%v), and the guest made %x", text, again, err, canonical)
	}
	return canonical, true
}

// checkMemory encodes any bytes as if they were a guest's memory.
func checkMemory(t *testing.T, typ *Type, memory []byte) {
	const fuel = 20_000
	wire, err := (&Guest{Memory: memory, Fuel: fuel}).Encode(nil, typ, 0)
	if err != nil {
		if err != ErrBadPointer && err != ErrOutOfFuel {
			t.Fatal(err)
		}
		return
	}
	if len(wire) > fuel*bytesPerFuel {
		t.Fatalf("%d fuel bought %d bytes", fuel, len(wire))
	}
	if _, err := typ.ToJSON(nil, wire); err != nil {
		t.Fatalf("Encode made %x: %v", wire, err)
	}
	if again, valid := checkWire(t, typ, wire); valid && !bytes.Equal(again, wire) {
		t.Fatalf("Encode made %x, which is not the canonical %x", wire, again)
	}
}

func TestJSONRoundTrip(t *testing.T) {
	text, err := descriptionOf[everything](t).Record.ToJSON(nil, sampleWire(t))
	if err != nil || string(text) != sampleJSON {
		t.Errorf("got %s, %v", text, err)
	}
}

func TestTheWireIsProtobuf(t *testing.T) {
	field := func(b []byte, number protowire.Number, kind protowire.Type) []byte {
		return protowire.AppendTag(b, number, kind)
	}
	long := strings.Repeat("x", 200)
	want := protowire.AppendVarint(field(nil, 9, protowire.VarintType), protowire.EncodeZigZag(-300))
	want = protowire.AppendFixed64(field(want, 10, protowire.Fixed64Type), math.Float64bits(2))
	want = protowire.AppendBytes(field(want, 13, protowire.BytesType), protowire.AppendString(field(nil, 1, protowire.BytesType), long))
	want = protowire.AppendBytes(field(want, 16, protowire.BytesType), []byte{0, 2})
	want = protowire.AppendString(field(want, 17, protowire.BytesType), "")

	v := everything{I64: -300, Ratio: 2, Part: part{Name: long}, Counts: [3]int64{0, 1, 0}, Names: []string{""}}
	if got, err := descriptionOf[everything](t).Record.Marshal(nil, v); err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %x, %v\nwant %x", got, err, want)
	}
}

func TestEveryCodecAgrees(t *testing.T) {
	typ := descriptionOf[everything](t).Record
	rapid.Check(t, func(t *rapid.T) {
		v := rapid.Make[everything]().Draw(t, "value")
		wire, err := typ.Marshal(nil, &v)
		if err != nil {
			t.Fatal(err)
		}
		if canonical, valid := checkWire(t, typ, wire); !valid || !bytes.Equal(canonical, wire) {
			t.Fatalf("Marshal made %x, and the guest %x", wire, canonical)
		}
		back := everything{Last: 1, Names: []string{"stale"}}
		if err := typ.Unmarshal(wire, &back); err != nil {
			t.Fatal(err)
		}
		if fmt.Sprint(back) != fmt.Sprint(v) {
			t.Fatalf("came back as %+v", back)
		}
	})
}

func TestFromJSONExplains(t *testing.T) {
	typ := descriptionOf[everything](t).Record
	for text, want := range map[string]string{
		``:                                "",
		`null`:                            "",
		`{"i64":"-5","text":null}`:        "",
		`[]`:                              "must be an object with the fields {flag bool,",
		`{"flag":`:                        "malformed JSON",
		`{} {}`:                           "more follows",
		`{"flg":true}`:                    "flg is an unknown field: the fields are flag, u8,",
		`{"flag":1}`:                      "flag must be true or false",
		`{"u8":256}`:                      "u8 must be a whole number from 0 to 255",
		`{"u64":-1}`:                      "u64 must be a whole number from 0",
		`{"i8":-129}`:                     "i8 must be a whole number from -128 to 127",
		`{"i64":1.5}`:                     "i64 must be a whole number",
		`{"i64":true}`:                    "i64 must be a whole number",
		`{"text":5}`:                      "text must be a string",
		`{"blob":"?"}`:                    "blob must be a string of base64",
		`{"parts":{}}`:                    "parts must be a list",
		`{"parts":[{},{"units":[1,[]]}]}`: "parts[1].units[1] must be a whole number",
		`{"counts":[0,0,0,0]}`:            "counts has more elements than its array",
	} {
		_, err := typ.FromJSON(nil, []byte(text))
		wantError(t, err, want)
	}
}

func TestDecodeExplains(t *testing.T) {
	typ := descriptionOf[everything](t).Record
	for wire, want := range map[string]string{
		"\x08\x00":                     "",
		"\x08\x02":                     "flag is out of range",
		"\x10\x80":                     "u8 is cut short",
		"\x10\x01\x08\x01":             "flag is out of order",
		"\x0a\x00":                     "flag is out of order, repeated or of the wrong kind",
		"\xb8\x01\x01":                 "field 23 is unknown",
		"\x5a\x7fab":                   "text is cut short",
		"\x72\x00\x72\x02\x18\x01":     "parts[1].field 3 is unknown",
		"\x82\x01\x04\x00\x00\x00\x00": "counts has more elements",
	} {
		_, err := newGuest(4096).Decode(typ, []byte(wire))
		wantError(t, err, want)
		_, err = typ.ToJSON(nil, []byte(wire))
		wantError(t, err, want)
		wantError(t, typ.Unmarshal([]byte(wire), &everything{}), want)
	}
}

func TestGoStructsBindByName(t *testing.T) {
	typ := descriptionOf[everything](t).Record
	type inner struct{ I8 int }
	type other struct {
		Words string `json:"text,omitempty"`
		inner
		U64    int64
		Counts []int
		Later  bool
		Local  chan int `json:"-"`
	}
	v := other{Words: "w", inner: inner{-3}, U64: 9, Counts: []int{1, 0, 0}}
	wire, err := typ.Marshal(nil, v)
	back := other{Later: true}
	if err = errors.Join(err, typ.Unmarshal(wire, &back)); err != nil || !reflect.DeepEqual(back, v) {
		t.Errorf("came back as %+v, %v", back, err)
	}

	for want, v := range map[string]any{
		"later is an unknown field":                 other{Later: true},
		"i8 must be a whole number":                 other{inner: inner{128}},
		"u64 must be a whole number from 0":         other{U64: -1},
		"counts has more elements":                  other{Counts: make([]int, 4)},
		"text is string in the rules and int in Go": struct{ Text int }{},
		"is not a struct":                           (*other)(nil),
	} {
		_, err := typ.Marshal(nil, v)
		wantError(t, err, want)
	}
	wantError(t, typ.Unmarshal(sampleWire(t), &back), "u64 does not fit in Go's int64")
	wantError(t, typ.Unmarshal(nil, back), "is not a pointer to a struct")
}

func TestEverySliceHasRoomToAppend(t *testing.T) {
	typ := descriptionOf[everything](t).Record
	g := newGuest(4096)
	at, err := g.Decode(typ, nil)
	if err != nil {
		t.Fatal(err)
	}
	pair := typ.Fields[typ.field("pair")]
	units := at + pair.Offset + pair.Type.Elem.Size + pair.Type.Elem.Fields[1].Offset
	if length, capacity := le.Uint64(g.Memory[units+8:]), le.Uint64(g.Memory[units+16:]); length != 0 || capacity != spareElements {
		t.Errorf("pair[1].units has length %d and capacity %d", length, capacity)
	}
}

func TestGuestLimits(t *testing.T) {
	typ := descriptionOf[everything](t).Record
	emptyParts := bytes.Repeat([]byte("\x72\x00"), 1000)
	if _, err := newGuest(4096).Decode(typ, emptyParts); !errors.Is(err, ErrArenaFull) {
		t.Errorf("a small arena gave %v", err)
	}
	g := newGuest(1 << 20)
	g.Fuel = 5000
	if _, err := g.Decode(typ, emptyParts); !errors.Is(err, ErrOutOfFuel) {
		t.Errorf("little fuel gave %v", err)
	}

	// Each slice holds the whole memory, which is nothing but such slices: 4096^3 values.
	type level1 struct{ S []int64 }
	type level2 struct{ S []level1 }
	bomb := descriptionOf[struct{ S []level2 }](t).Record
	memory := make([]byte, 4096*24)
	for at := 0; at < len(memory); at += 24 {
		putSlice(memory[at:], 0, 4096, 4096)
	}
	if _, err := (&Guest{Memory: memory, Fuel: 1_000_000}).Encode(nil, bomb, 0); err != ErrOutOfFuel {
		t.Errorf("overlapping slices gave %v", err)
	}
	for _, header := range [][2]uint64{{1 << 32, 1}, {math.MaxUint64, 2}, {0, 1 << 61}, {0, 4097}} {
		le.PutUint64(memory, header[0])
		le.PutUint64(memory[8:], header[1])
		if _, err := (&Guest{Memory: memory, Fuel: 1_000_000}).Encode(nil, bomb, 0); err != ErrBadPointer {
			t.Errorf("the slice %v gave %v", header, err)
		}
	}
}

func FuzzWire(f *testing.F) {
	typ := descriptionOf[everything](f).Record
	f.Add(sampleWire(f))
	f.Fuzz(func(t *testing.T, wire []byte) {
		var v everything
		err := typ.Unmarshal(wire, &v)
		if canonical, valid := checkWire(t, typ, wire); valid {
			again, marshalErr := typ.Marshal(nil, &v)
			if err != nil || marshalErr != nil || !bytes.Equal(again, canonical) {
				t.Fatalf("Go made %x (%v, %v), and the guest %x", again, err, marshalErr, canonical)
			}
		}
	})
}

func FuzzJSON(f *testing.F) {
	typ := descriptionOf[everything](f).Record
	f.Add([]byte(sampleJSON))
	f.Fuzz(func(t *testing.T, text []byte) {
		wire, err := typ.FromJSON(nil, text)
		if err != nil {
			return
		}
		if _, err := typ.ToJSON(nil, wire); err != nil {
			t.Fatalf("FromJSON made %x: %v", wire, err)
		}
		if canonical, valid := checkWire(t, typ, wire); valid && !bytes.Equal(canonical, wire) {
			t.Fatalf("FromJSON made %x, which is not the canonical %x", wire, canonical)
		}
	})
}

func FuzzMemory(f *testing.F) {
	typ := descriptionOf[everything](f).Record
	g := &Guest{Memory: make([]byte, 4096), End: 4096, Fuel: 1_000_000}
	if _, err := g.Decode(typ, sampleWire(f)); err != nil {
		f.Fatal(err)
	}
	f.Add(g.Memory[:g.Next])
	f.Fuzz(func(t *testing.T, memory []byte) { checkMemory(t, typ, memory) })
}
