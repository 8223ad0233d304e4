package importer

import (
	"context"
	"encoding/binary"
	"iter"
	"math/big"
	"slices"
	"unique"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/sheet"
)

// A roll lists the stored entries of one chunk, so that they can be checked and taken back. All of a file's rows may be doubted
// or at fault, so neither costs more than a few bytes for each.
type roll struct {
	packed  []byte // for each, its line, its key's length and its key
	count   int
	doubted []doubted
	faults  []fault // in the order of their places
}

// doubted are the entries that share a doubt.
type doubted struct {
	sheet.Doubt
	places *big.Int // has a bit for each
}

// A fault is an entry that is to be taken back.
type fault struct {
	place  int
	reason unique.Handle[string]
}

// An enrolled entry is one in a roll.
type enrolled struct {
	place, line int
	key         []byte
}

func newRoll(rows []row) *roll {
	bytes := 0
	for i := range rows {
		bytes += protowire.SizeVarint(uint64(rows[i].Line)) + protowire.SizeBytes(len(rows[i].record.Key))
	}
	return &roll{packed: make([]byte, 0, bytes)}
}

func (r *roll) add(stored *row) {
	r.packed = protowire.AppendBytes(binary.AppendUvarint(r.packed, uint64(stored.Line)), stored.record.Key)
	for _, doubt := range stored.doubts {
		i := slices.IndexFunc(r.doubted, func(d doubted) bool { return d.Doubt == doubt })
		if i < 0 {
			i, r.doubted = len(r.doubted), append(r.doubted, doubted{doubt, new(big.Int)})
		}
		r.doubted[i].places.SetBit(r.doubted[i].places, r.count, 1)
	}
	r.count++
}

func (r *roll) entries() iter.Seq[enrolled] {
	return func(yield func(enrolled) bool) {
		for place, rest := 0, r.packed; len(rest) > 0; place++ {
			line, n := binary.Uvarint(rest)
			key, m := protowire.ConsumeBytes(rest[n:])
			if rest = rest[n+m:]; !yield(enrolled{place, int(line), key}) {
				return
			}
		}
	}
}

func (r *roll) blame(place int, flaw error) {
	r.faults = append(r.faults, fault{place, unique.Make(flaw.Error())})
}

// settleDoubts takes back the entries whose numbers the whole file leaves in doubt.
func (im *importer) settleDoubts(ctx context.Context, verdict func(sheet.Doubt) error) error {
	for _, r := range im.stored {
		upheld := slices.DeleteFunc(r.doubted, func(d doubted) bool { return verdict(d.Doubt) == nil })
		for place := range r.count {
			if i := slices.IndexFunc(upheld, func(d doubted) bool { return d.places.Bit(place) == 1 }); i >= 0 {
				r.blame(place, verdict(upheld[i].Doubt))
			}
		}
		r.doubted = nil
	}
	return im.takeBack(ctx)
}

// takeBack rejects the entries that are at fault, each as an export would show it.
func (im *importer) takeBack(ctx context.Context) error {
	reader, printer := im.machine.NewReader(), machine.NewPrinter(im.catalog)
	var decoded entry.Entry
	for _, r := range im.stored {
		for e := range r.entries() {
			if len(r.faults) == 0 {
				break
			} else if r.faults[0].place != e.place {
				continue
			}
			stored := reader.Get(e.key)
			if err := decoded.Decode(stored.Layout, stored.Value); err != nil {
				return err
			}
			text, err := printer.AppendEntry(feed.AppendKey([]byte("{"), e.key), &decoded, stored.Layout)
			if err != nil {
				return err
			}
			text = append(printer.AppendLayouts(text, &decoded), '}')
			im.machine.Unimport(e.key)
			im.summary.Entries--
			if err := im.reject(e.line, r.faults[0].reason.Value(), string(text)); err != nil {
				return err
			}
			r.faults = r.faults[1:]
		}
		if r.faults = nil; ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
