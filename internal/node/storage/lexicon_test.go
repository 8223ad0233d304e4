package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

// wordy returns bytes that are like records: names from a stock, digits and noise.
func wordy(seed uint64, size int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	names := make([]string, 200)
	for i := range names {
		names[i] = fmt.Sprintf("%x street", random.Uint64()>>random.IntN(50))
	}
	var b []byte
	for len(b) < size {
		b = fmt.Appendf(b, "%s%d%s%c", names[random.IntN(200)], random.Uint64(), names[random.IntN(200)], random.IntN(2000))
	}
	return b[:size]
}

func randomBytes(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

// kinds counts a file's blocks: those in s2, the coded ones, and the lexicons.
func kinds(t *testing.T, file []byte) (counts [3]int) {
	chunks := chunkReader{r: bytes.NewReader(file)}
	for chunks.offset < int64(len(file)) {
		c, err := chunks.next()
		if err != nil {
			t.Fatal(err)
		}
		counts[kindOf(c.payload())]++
	}
	return counts
}

func TestOnlyStatesThatSuitALexiconGetOne(t *testing.T) {
	const large = leastBetweenTrials + 4*sampleBytes
	level, words := int(release.SnapshotsHaveLexicons), wordy(1, large)
	for name, c := range map[string]struct {
		level    int
		state    []byte
		lexicons int
	}{
		"words":                   {level, words, 1},
		"an earlier level":        {level - 1, words, 0},
		"a small state":           {level, words[:leastBetweenTrials], 0},
		"noise":                   {level, randomBytes(large), 0},
		"zeros":                   {level, make([]byte, large), 0},
		"words, noise, new words": {level, slices.Concat(words, randomBytes(4*blockSize), wordy(2, large)), 2},
	} {
		t.Run(name, func(t *testing.T) {
			var file bytes.Buffer
			meta := consensus.SnapshotMeta{Level: c.level}
			pace := &pacer{Rate: Rate{Least: 1e12}} // which keeps few pieces under way
			if c.lexicons > 0 {
				c.state = slices.Concat(c.state, bytes.Repeat(c.state[len(c.state)-blockSize:], widthAt(pace))) // those had begun without it
			}
			if _, err := encodeSnapshot(t.Context(), &file, meta, bytes.NewReader(c.state), pace); err != nil {
				t.Fatal(err)
			}
			if got := kinds(t, file.Bytes()); got[lexiconBlock] != c.lexicons || (got[codedBlock] > 0) != (c.lexicons > 0) {
				t.Errorf("it has %d coded blocks and %d lexicons, and should have %d lexicons", got[codedBlock], got[lexiconBlock], c.lexicons)
			}
			if got, err := decode(file.Bytes()); err != nil || !bytes.Equal(got, c.state) {
				t.Errorf("it came back as %d other bytes, with %v", len(got), err)
			}
		})
	}
}

func TestCodedBlocksOfEverySizeComeBack(t *testing.T) {
	l, err := parseLexicon(learn(wordy(1, 1<<16)).appendTo(nil))
	if err != nil {
		t.Fatal(err)
	}
	for _, source := range [][]byte{wordy(1, 2100), randomBytes(2100), make([]byte, 2100)} {
		for size := range len(source) {
			plain := source[len(source)-size:]
			if got, err := l.expand(nil, l.code(nil, plain, new([]byte))); err != nil || !bytes.Equal(got, plain) {
				t.Fatalf("%q came back as %q, with %v", plain, got, err)
			}
		}
	}
}

// Files of this level must open for good, so neither the codes nor the layout may change.
func TestACodedBlockKeepsItsForm(t *testing.T) {
	l := new(lexicon)
	l.long[5], l.short[0x107] = 0x3837363534333231, 0x64636261
	block := slices.Concat(
		[]byte{0, 1, 1, 2, 0, 0, 8 + 2*32, 0, 0, 0, 1, 1, 0, 0, 8 + 2, 0, 0, 0},
		[]byte{255, 255, 255, 255, 0, 0, 0, 0}, bytes.Repeat([]byte{5, 0}, 32),
		[]byte{2, 0, 0, 0, 0, 0, 0, 0, 7, 1},
		bytes.Repeat([]byte("...."), 63), []byte("!"))
	want := slices.Concat(bytes.Repeat([]byte("12345678"), 32), []byte("....abcd"), bytes.Repeat([]byte("...."), 62), []byte("!"))
	if got, err := l.expand(nil, block); err != nil || !bytes.Equal(got, want) {
		t.Errorf("it reads as %q, with %v", got, err)
	}
}

func TestALexiconKeepsItsForm(t *testing.T) {
	words := make([]byte, 8<<14+4<<16)
	copy(words[8*5:], "12345678")
	copy(words[8<<14+4*0x107:], "abcd")
	block := append([]byte{0, 2}, s2.Encode(nil, words)...)
	want := new(lexicon)
	want.long[5], want.short[0x107] = 0x3837363534333231, 0x64636261
	if got, err := parseLexicon(block); kindOf(block) != lexiconBlock || err != nil || *got != *want {
		t.Errorf("it is read as another lexicon, or with %v", err)
	}
}

func TestACodedBlockWithoutItsLexiconIsDamage(t *testing.T) {
	var file bytes.Buffer
	e := &encoder{w: &file}
	e.emit([]byte(`....{"format":"` + snapshotFormat + `"}`))
	e.emit(new(lexicon).code(make([]byte, lengthSize), []byte("state"), new([]byte)))
	e.emit(make([]byte, lengthSize))
	_, state, err := ReadSnapshotFile(&file)
	if err == nil {
		_, err = io.ReadAll(state)
	}
	if !errors.Is(err, ErrDamaged) {
		t.Errorf("it gave %v", err)
	}
}

func FuzzCodedBlock(f *testing.F) {
	l := learn(wordy(1, 1<<16))
	f.Add(l.code(nil, wordy(1, 1500), new([]byte)))
	f.Add(wordy(1, 700))
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, err := l.expand(nil, b); err != nil && !errors.Is(err, ErrDamaged) {
			t.Errorf("as a block it gave %v", err)
		}
		if got, err := l.expand(nil, l.code(nil, b, new([]byte))); len(b) <= blockSize && (err != nil || !bytes.Equal(got, b)) {
			t.Errorf("it came back as %q, with %v", got, err)
		}
	})
}
