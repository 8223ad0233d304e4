package nchf

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/tariff"
)

// What a request's entries report and want.
//
// An SMF may count one flow twice, online against its quota and offline beside that, and report both counts. So an offline container is:
//
//  1. Left out, if the request has an online one for its service, or the operator has said that its rating group is all counted online.
//     What it counts beyond that online one is charged in a create or an event. In any other request, it is refused.
//  2. Charged, if the request's online containers of that group are for other services.
//  3. Otherwise left to the rules, which refuse it if the session has a grant for the group.
//
// A report hands its quota back, unless all of its containers are offline or deferred.

const (
	// mostEntries is far more than a session can have quotas.
	mostEntries = 1000
	// mostUPF is the longest uPFID, which should be a UUID of 36 characters.
	mostUPF = 255
)

// An entry is a MultipleUnitUsage.
type entry struct {
	Group     *uint32    `json:"ratingGroup"`
	Requested *counters  `json:"requestedUnit"`
	Used      containers `json:"usedUnitContainer"`
	UPF       string     `json:"uPFID"`
}

// counters are those of a RequestedUnit or a UsedUnitContainer.
type counters struct {
	Seconds *uint32 `json:"time"`
	Total   *uint64 `json:"totalVolume"`
	Up      *uint64 `json:"uplinkVolume"`
	Down    *uint64 `json:"downlinkVolume"`
	Events  *uint64 `json:"serviceSpecificUnits"`
}

// A container is a UsedUnitContainer.
type container struct {
	counters
	Service  uint32   `json:"serviceId"`
	Method   string   `json:"quotaManagementIndicator"`
	Number   int64    `json:"localSequenceNumber"`
	Closed   string   `json:"triggerTimestamp"`
	Triggers triggers `json:"triggers"`
}

// These are read one by one, so that a body of empty objects cannot grow to many times its size.
type (
	entries    []entry
	triggers   struct{ deferred, immediate bool }
	containers struct {
		online     charging.Units // the sum of those
		services   []counted      // that they count
		offline    []tally
		any        bool
		handsBack  bool      // one of them is online, and not deferred
		last       int64     // the localSequenceNumber of the last
		closed     time.Time // the latest triggerTimestamp
		lastClosed string    // that of the last
	}
)

// counted says that a service has an online container. The service 0 stands for none.
type counted struct {
	service  uint32
	labelled bool // the container says that it is online
	units    charging.Units
}

// A tally is an offline container.
type tally struct {
	service uint32
	units   charging.Units
}

var errTooManyEntries = fmt.Errorf("a request may have at most %d entries", mostEntries)

// UnmarshalJSONFrom is called by package json.
func (l *entries) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return eachOf(in, func(e *entry) error {
		if *l = append(*l, *e); len(*l) > mostEntries {
			return errTooManyEntries
		}
		return nil
	})
}

type trigger struct {
	Category string `json:"triggerCategory"`
}

// UnmarshalJSONFrom is called by package json.
func (l *triggers) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return eachOf(in, func(t *trigger) error {
		deferred := t.Category == "DEFERRED_REPORT"
		l.deferred, l.immediate = l.deferred || deferred, l.immediate || !deferred
		return nil
	})
}

// UnmarshalJSONFrom is called by package json.
func (l *containers) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return eachOf(in, func(c *container) error {
		l.any, l.last, l.closed, l.lastClosed = true, c.Number, later(l.closed, c.Closed), c.Closed
		units := c.units()
		if c.Method != "" && c.Method != "ONLINE_CHARGING" && c.Method != "QUOTA_MANAGEMENT_SUSPENDED" {
			l.offline = append(l.offline, tally{c.Service, units})
			return nil
		}
		l.online.AddAll(units)
		l.handsBack = l.handsBack || c.Triggers.immediate || !c.Triggers.deferred
		if c.Method != "" || units != (charging.Units{}) {
			l.services = append(l.services, counted{c.Service, c.Method != "", units})
		}
		return nil
	})
}

// eachOf reads an array, or null.
func eachOf[T any](in *jsontext.Decoder, take func(*T) error) error {
	start, err := in.ReadToken()
	if err != nil || start.Kind() == 'n' {
		return err
	} else if start.Kind() != '[' {
		return errors.New("it must be an array")
	}
	for in.PeekKind() != ']' {
		var element T
		if err := json.UnmarshalDecode(in, &element); err != nil {
			return err
		} else if err := take(&element); err != nil {
			return err
		}
	}
	_, err = in.ReadToken()
	return err
}

func (c *counters) units() (u charging.Units) {
	if c.Seconds != nil {
		u.Add(uint64(*c.Seconds), charging.Seconds)
	}
	if c.Events != nil {
		u.Add(*c.Events, charging.Events)
	}
	if c.Total != nil || c.Up != nil || c.Down != nil {
		u.Add(max(orZero(c.Total), charging.Sum(orZero(c.Up), orZero(c.Down))), charging.Octets)
	}
	return u
}

// part is the name of an entry's quota within its group. Each UPF has one of its own, as a service of the group would.
func (e *entry) part() uint64 {
	if e.UPF == "" {
		return 0
	}
	return 1<<32 + charging.SessionNumber(e.UPF)>>32
}

// interimPart names a report that draws on the entry's quota, and ends no grant.
func (e *entry) interimPart() uint64 {
	if e.UPF == "" {
		return tariff.SumPart
	}
	return tariff.InterimPart + uint64(uint32(e.part()))
}

// onlineCounts are the services of one rating group that a request has online containers for.
type onlineCounts struct {
	services map[uint32]charging.Units // what no offline container has matched yet
	all      charging.Units            // likewise
	// A container that says it is online overlaps all that name no service, and all others if it names none itself.
	labelled, whole bool
}

// match reports whether an offline container has an online twin, and returns what it counts beyond that.
func (o *onlineCounts) match(c tally) (surplus charging.Units, found bool) {
	if o == nil {
		return surplus, false
	}
	if o.whole || o.labelled && c.service == 0 {
		return o.all.Take(c.units), true
	}
	left, found := o.services[c.service]
	if found {
		surplus = left.Take(c.units)
		o.services[c.service] = left
	}
	return surplus, found
}

// online returns those of each group that has any, or nil if no container is offline.
func (l entries) online() map[uint32]*onlineCounts {
	if !slices.ContainsFunc(l, func(e entry) bool { return len(e.Used.offline) > 0 }) {
		return nil
	}
	groups := map[uint32]*onlineCounts{}
	for _, e := range l {
		for _, c := range e.Used.services {
			o := groups[*e.Group]
			if o == nil {
				o = &onlineCounts{services: map[uint32]charging.Units{}}
				groups[*e.Group] = o
			}
			sum := o.services[c.service]
			sum.AddAll(c.units)
			o.all.AddAll(c.units)
			o.services[c.service], o.labelled, o.whole = sum, o.labelled || c.labelled, o.whole || c.labelled && c.service == 0
		}
	}
	return groups
}

func (r *Request) readEntries(b *body, options *Options) *Problem {
	if r.entries = b.Entries; r.Kind == charging.Event && len(r.entries) == 0 {
		r.entries = entries{{Group: new(uint32)}} // which for SMS means one message
	}
	r.Services = make([]charging.Service, len(r.entries))
	for i, e := range r.entries {
		if e.Group == nil {
			return missing(pointerTo(i) + "/ratingGroup")
		} else if len(e.UPF) > mostUPF {
			return incorrect(pointerTo(i)+"/uPFID", "it must be a UUID")
		}
		s := &r.Services[i]
		s.Group, s.Part, s.Used, s.Asks = *e.Group, e.part(), e.Used.online, e.Requested != nil && r.Kind != charging.Termination
		if s.Asks {
			if orZero(e.Requested.Total) > 0 { // The directions are then limits within it.
				e.Requested.Up, e.Requested.Down = nil, nil
			}
			s.Requested = e.Requested.units()
		}
		if r.Kind == charging.Update && !s.Asks && e.Used.any && !e.Used.handsBack {
			s.Part = e.interimPart()
		}
	}
	online := r.entries.online()
	for i, e := range r.entries {
		if len(e.Used.offline) > 0 && (r.Kind == charging.Event || !slices.Contains(options.OnlineGroup, *e.Group)) {
			r.addOffline(i, online[*e.Group])
		}
	}
	r.Services = r.endWholeGroups(r.Services, tariff.MaxServices-1) // which leaves room for hints
	return nil
}

// addOffline adds what is to be charged of an entry's offline containers.
func (r *Request) addOffline(i int, online *onlineCounts) {
	var used charging.Units
	s, first := &r.Services[i], r.Kind == charging.Initial || r.Kind == charging.Event
	onlyTwins := len(r.entries[i].Used.services) == 0 && !s.Asks
	for _, c := range r.entries[i].Used.offline {
		switch surplus, twin := online.match(c); {
		case !twin:
			onlyTwins = false
			used.AddAll(c.units)
		case first:
			used.AddAll(surplus)
		default:
			s.Surplus.AddAll(surplus)
		}
	}
	switch {
	case r.Kind == charging.Event && onlyTwins && used.IsZero(): // With no amount, it would mean one more message.
		s.Twin = true
	case online != nil || first:
		s.Used.AddAll(used)
	case s.Asks:
		r.Services, r.askers = append(r.Services, charging.Service{Group: s.Group, Part: tariff.OfflinePart, Used: used}), append(r.askers, i)
	default:
		s.Part, s.Used = tariff.OfflinePart, used
	}
}

// endWholeGroups appends an empty report for each group in which a UPF asks, as far as there is room.
// That ends any grant which the whole group got before the SMF had chosen a UPF.
func (r *Request) endWholeGroups(services []charging.Service, room int) []charging.Service {
	first := len(services)
	for i := 0; i < len(r.entries) && len(services) < room && r.Kind == charging.Update; i++ {
		if empty := (charging.Service{Group: services[i].Group}); services[i].Asks && services[i].Part != 0 && !slices.Contains(services[first:], empty) {
			services = append(services, empty)
		}
	}
	return services
}

// entryOf returns the entry whose usage one of the request's services has, if there is one.
func (r *Request) entryOf(service int) (entry int, found bool) {
	if extra := service - len(r.entries); 0 <= extra && extra < len(r.askers) {
		return r.askers[extra], true
	}
	return service, service < len(r.entries)
}

func pointerTo(entry int) string { return fmt.Sprint("/multipleUnitUsage/", entry) }
