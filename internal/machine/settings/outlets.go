package settings

import (
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/release"
)

// An outlet is a place outside the cluster to which its log or its feed is copied. One that has been lost whole
// looks like a new one, so the state remembers each. The rules never see them.

const (
	// MaxOutletBytes bounds the texts of one.
	MaxOutletBytes = 4 << 10
	// MostOutlets is how many of each kind one name may have. Its oldest gives way.
	MostOutlets = 256
)

// An OutletKind says what is in a place.
type OutletKind uint8

// The kinds.
const (
	Archive        OutletKind = iota + 1
	RetiredArchive            // which replaces every archive that was noted there
	Topic                     // of Kafka
	Exporters                 // of a topic. Its note has their names, with commas between them
	signedFrom                // The machine notes it, at the raise to the level that has signed archives
)

// An Outlet is one name's word on a place.
type Outlet struct {
	Kind        OutletKind
	Place, Note string // an archive's note is its id
	// The machine fills in these.
	By   string
	Time int64
}

// TopicNotes returns the notes of a topic's exporters, oldest first. It fails for a name that is not known to be one of them.
//
// To believe a false note could have writes booked twice, and to ignore a true one could lose writes. The two look alike.
// So a topic belongs to the first name that notes it, and to that name's successors, until an operator names its exporters.
// If several names noted it before that was the rule, it belongs to none.
func (s *Settings) TopicNotes(topic, name string) ([]Outlet, error) {
	notes := s.Outlets(Topic, topic)
	isProbe := topic == "" // by which any exporter learns that it reaches a voter
	if isProbe || !release.TopicsKeepTheirExporters.At(s.Level) {
		return notes, nil
	}
	stem := func(name string) string { return string(s.StemOf([]byte(name))) }
	var exporters []string
	if named := s.Outlets(Exporters, topic); len(named) > 0 {
		for listed := range strings.SplitSeq(named[0].Note, ",") {
			exporters = append(exporters, stem(listed))
		}
		if slices.Contains(exporters, stem(name)) {
			return slices.DeleteFunc(notes, func(o Outlet) bool { return !slices.Contains(exporters, stem(o.By)) }), nil
		}
	} else {
		for _, o := range notes {
			exporters = append(exporters, stem(o.By))
		}
	}
	others := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(exporters))), func(other string) bool { return other == stem(name) })
	if len(others) == 0 {
		return notes, nil
	}
	return nil, fmt.Errorf("%s is not known to share topic %s with %s. Have an operator run `rulebook kafka --topic %[2]s --exporters %[4]s,%[5]s`, "+
		"leaving out any name that has never exported it", name, topic, strings.Join(others, " and "), strings.Join(others, ","), stem(name))
}

// replaces reports whether o outdates another outlet. An archive with another id stays, since two machines may have folders of one name.
func (o Outlet) replaces(other Outlet) bool {
	switch o.Kind {
	case RetiredArchive:
		return o.Place == other.Place && (other.Kind == Archive || other.Kind == RetiredArchive)
	case Exporters:
		return o.Place == other.Place && other.Kind == Exporters
	}
	return o.Place == other.Place && o.Kind == other.Kind && o.By == other.By && (o.Kind == Topic || o.Note == other.Note)
}

// SignedFrom returns the moment from which the cluster's archives must be signed, or nil below that level. It is zero if the cluster began there.
func (s *Settings) SignedFrom() *protocol.Moment {
	if !release.SignedArchives.At(s.Level) {
		return nil
	}
	var at protocol.Moment
	for _, o := range s.Outlets(signedFrom, "") {
		fmt.Sscan(o.Note, &at.Index, &at.Version)
		at.Time = o.Time
	}
	return &at
}

// Outlets returns those in a place, oldest first.
func (s *Settings) Outlets(kind OutletKind, place string) (found []Outlet) {
	for _, o := range s.outlets {
		if o.Kind == kind && o.Place == place {
			found = append(found, o)
		}
	}
	return found
}

// OutletBytes returns about how much each note has to hash.
func (s *Settings) OutletBytes() (bytes int) {
	for _, o := range s.outlets {
		bytes += len(o.Place) + len(o.Note) + len(o.By)
	}
	return bytes
}

// WithOutlet notes an outlet, in place of those that it outdates. It reports whether one of those was an archive.
func (s Settings) WithOutlet(o Outlet) (_ Settings, replacedArchive bool, _ error) {
	if !release.Outlets.At(s.Level) {
		return s, false, refusal.New(protocol.WrongLevel,
			"archives and topics are noted only from format level %d on, and the cluster is at level %d", release.Outlets, s.Level)
	}
	known := Archive <= o.Kind && o.Kind <= Topic || o.Kind == Exporters && release.TopicsKeepTheirExporters.At(s.Level)
	if !known || len(o.Place)+len(o.Note) > MaxOutletBytes {
		return s, false, refusal.New(protocol.BadArguments, "an outlet needs a known kind, and takes at most %d bytes", MaxOutletBytes)
	}
	if _, err := s.TopicNotes(o.Place, o.By); err != nil && o.Kind == Topic {
		return s, false, refusal.New(protocol.NotAnExporter, "%v", err)
	}
	newestFirst, own := []Outlet{o}, 1
	for _, other := range slices.Backward(s.outlets) {
		switch {
		case o.replaces(other):
			replacedArchive = replacedArchive || other.Kind == Archive
		case other.Kind != o.Kind || other.By != o.By:
			newestFirst = append(newestFirst, other)
		case own < MostOutlets:
			newestFirst, own = append(newestFirst, other), own+1
		}
	}
	slices.Reverse(newestFirst)
	s.setOutlets(newestFirst)
	return s, replacedArchive, nil
}

func (s *Settings) setOutlets(list []Outlet) {
	s.outlets = list
	s.outletsSum = sumOf(len(list), s.encodeOutlets)
}

func (s *Settings) encodeOutlets(e *codec.Encoder) {
	e.Count(len(s.outlets))
	for _, o := range s.outlets {
		o.Encode(e)
	}
}

func (s *Settings) decodeOutlets(d *codec.Decoder) {
	var list []Outlet
	for n := d.Count(); n > 0 && !d.Bad; n-- {
		list = append(list, DecodeOutlet(d))
	}
	s.setOutlets(list)
}

// Encode writes what DecodeOutlet reads.
func (o Outlet) Encode(e *codec.Encoder) {
	*e = append(*e, byte(o.Kind))
	e.String(o.Place)
	e.String(o.Note)
	e.String(o.By)
	e.Int64(o.Time)
}

// DecodeOutlet reads what Encode wrote.
func DecodeOutlet(d *codec.Decoder) Outlet {
	return Outlet{OutletKind(d.Byte()), d.String(), d.String(), d.String(), d.Int64()}
}
