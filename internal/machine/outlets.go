package machine

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// An outlet is a place outside the cluster to which its log or its feed is copied. One that has been lost whole
// looks like a new one, so the state remembers each. The rules never see them.

const (
	// MaxOutletBytes bounds the texts of one.
	MaxOutletBytes = 4 << 10
	// mostOutlets is how many of each kind one name may have. Its oldest gives way.
	mostOutlets = 256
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

// Outlets returns those in a place, oldest first.
func (c *Catalog) Outlets(kind OutletKind, place string) []Outlet {
	return c.upgrades.outlets.in(kind, place)
}

// TopicNotes returns the notes of a topic's exporters, oldest first. It fails for a name that is not known to be one of them.
func (c *Catalog) TopicNotes(topic, name string) ([]Outlet, error) {
	return c.upgrades.topicNotes(topic, name)
}

// topicNotes guards against a false note, which could have writes booked twice. To ignore a true one could lose writes, and the two look alike.
// So a topic belongs to the first name that notes it, and to that name's successors, until an operator names its exporters.
// If several names noted it before that was the rule, it belongs to none.
func (u *upgrades) topicNotes(topic, name string) ([]Outlet, error) {
	notes := u.outlets.in(Topic, topic)
	isProbe := topic == "" // by which any exporter learns that it reaches a voter
	if isProbe || !release.TopicsKeepTheirExporters.At(u.level) {
		return notes, nil
	}
	stem := func(name string) string { return string(u.stemOf([]byte(name))) }
	var exporters []string
	if named := u.outlets.in(Exporters, topic); len(named) > 0 {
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

func (all outlets) in(kind OutletKind, place string) (found []Outlet) {
	for _, o := range all.list {
		if o.Kind == kind && o.Place == place {
			found = append(found, o)
		}
	}
	return found
}

// replaces leaves an archive with another id, since two machines may have folders of one name.
func (o Outlet) replaces(other Outlet) bool {
	switch o.Kind {
	case RetiredArchive:
		return o.Place == other.Place && (other.Kind == Archive || other.Kind == RetiredArchive)
	case Exporters:
		return o.Place == other.Place && other.Kind == Exporters
	}
	return o.Place == other.Place && o.Kind == other.Kind && o.By == other.By && (o.Kind == Topic || o.Note == other.Note)
}

// outlets are immutable, like the upgrades that hold them.
type outlets struct {
	list []Outlet  // oldest first
	sum  table.Sum // kept apart, so that only a change of theirs hashes them
}

func newOutlets(list []Outlet) outlets {
	all := outlets{list: list}
	if len(list) > 0 {
		var e encoder
		all.encode(&e)
		all.sum = table.Hash(e, 0)
	}
	return all
}

// firstOutlets are those of a state that has just been raised to a level which has any.
func firstOutlets(now int64) outlets {
	return newOutlets([]Outlet{{Kind: Topic, Place: protocol.EarlierTopics, Note: strconv.FormatInt(now, 10), Time: now}})
}

// withSignedFrom returns those of a state that has just been raised to a level which has signed archives.
func (all outlets) withSignedFrom(at protocol.Moment) outlets {
	return newOutlets(append(slices.Clip(all.list), Outlet{Kind: signedFrom, Note: fmt.Sprint(at.Index, at.Version), Time: at.Time}))
}

// SignedFrom returns the moment from which the cluster's archives must be signed, or nil below that level. It is zero if the cluster began there.
func (c *Catalog) SignedFrom() *protocol.Moment {
	if !release.SignedArchives.At(c.Level) {
		return nil
	}
	var at protocol.Moment
	for _, o := range c.Outlets(signedFrom, "") {
		fmt.Sscan(o.Note, &at.Index, &at.Version)
		at.Time = o.Time
	}
	return &at
}

func (all outlets) encode(e *encoder) {
	e.count(len(all.list))
	for _, o := range all.list {
		e.outlet(o)
	}
}

func decodeOutlets(d *decoder) outlets {
	var list []Outlet
	for n := d.count(); n > 0 && !d.bad; n-- {
		list = append(list, d.outlet())
	}
	return newOutlets(list)
}

func (e *encoder) outlet(o Outlet) {
	*e = append(*e, byte(o.Kind))
	e.string(o.Place)
	e.string(o.Note)
	e.string(o.By)
	e.int64(o.Time)
}

func (d *decoder) outlet() Outlet {
	return Outlet{OutletKind(d.byte()), d.string(), d.string(), d.string(), d.int64()}
}

// noteOutlet replies with one byte, which is 1 if it has replaced an archive.
func (m *Machine) noteOutlet(c *Command) {
	u, o := *m.upgrades, c.Outlet
	o.By, o.Time = c.By, m.time
	if !release.Outlets.At(u.level) {
		m.refuse(protocol.WrongLevel, "archives and topics are noted only from format level %d on, and the cluster is at level %d", release.Outlets, u.level)
		return
	}
	known := Archive <= o.Kind && o.Kind <= Topic || o.Kind == Exporters && release.TopicsKeepTheirExporters.At(u.level)
	if !known || len(o.Place)+len(o.Note) > MaxOutletBytes {
		m.refuse(protocol.BadArguments, "an outlet needs a known kind, and takes at most %d bytes", MaxOutletBytes)
		return
	}
	if _, err := u.topicNotes(o.Place, o.By); err != nil && o.Kind == Topic {
		m.refuse(protocol.NotAnExporter, "%v", err)
		return
	}
	list, own, hadArchive := []Outlet{o}, 1, false
	for _, other := range slices.Backward(u.outlets.list) {
		if alike := other.Kind == o.Kind && other.By == o.By; o.replaces(other) {
			hadArchive = hadArchive || other.Kind == Archive
		} else if own += int(flag(alike)); !alike || own <= mostOutlets {
			list = append(list, other)
		}
	}
	slices.Reverse(list)
	u.outlets, m.receipt.Reply = newOutlets(list), []byte{flag(hadArchive)}
	m.publish(u)
}
