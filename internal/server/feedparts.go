package server

import (
	"cmp"
	"slices"

	"google.golang.org/grpc"

	"example.com/rulebook/api"
	"example.com/rulebook/api/feed"
)

// These are what a write, a step and an event take in memory, beside their fields of any length.
const writeBytes, stepBytes, eventBytes = 128, 96, 64

// parts sends the feed over gRPC. Sending encodes a part at once, so its messages are used again.
type parts struct {
	backend   Backend
	stream    grpc.ServerStreamingServer[api.FeedPart]
	request   *api.FeedRequest
	herald    herald
	part      api.FeedPart
	steps     []*api.EntryStep // of all its writes
	events    []*api.Event     // of those, and of their steps
	bytes     int
	described []uint32 // the versions that the reader was told of
	json      []byte
}

var feedOutcomes = map[feed.Outcome]api.Outcome{
	feed.OK: api.Outcome_OUTCOME_OK, feed.Declined: api.Outcome_OUTCOME_DECLINED, feed.Failed: api.Outcome_OUTCOME_FAILED,
}

// extend adds a message to a list, and uses one from an earlier part if it can.
func extend[M any](list *[]*M) *M {
	n := len(*list)
	if *list = slices.Grow(*list, 1)[:n+1]; (*list)[n] == nil {
		(*list)[n] = new(M)
	}
	return (*list)[n]
}

func (p *parts) Add(w *feed.Write) (_ int, err error) {
	to := extend(&p.part.Writes)
	to.Index, to.Version, to.Time, to.Caller, to.Method = w.Index, w.Version, w.Time.UnixNano(), text(w.Caller), w.Method
	to.Keys, to.Outcome, to.Reason = append(to.Keys[:0], w.Keys...), feedOutcomes[w.Outcome], text(w.Reason)
	if p.request.Json {
		err = p.callAsJSON(to, w)
	} else {
		to.Arguments, to.Reply = w.Args.Wire, w.Reply.Wire
		for version := range w.Versions() {
			p.describe(version)
		}
	}
	p.bytes += writeBytes + len(to.Arguments) + len(to.Reply) + len(to.ArgumentsJson) + len(to.ReplyJson)
	if err == nil {
		to.Events, err = p.addEvents(w.Events)
	}
	if err == nil {
		to.Steps, err = p.addSteps(w.Steps)
	}
	return p.bytes, err
}

func (p *parts) callAsJSON(to *api.Write, w *feed.Write) (err error) {
	if to.Arguments = nil; w.Method == "" {
		return nil
	}
	if to.ArgumentsJson, err = p.asJSON(w.Args); err != nil {
		to.ArgumentsJson, to.Arguments = "{}", w.Args.Wire // as in its line
	}
	to.ReplyJson, err = p.asJSON(w.Reply)
	return err
}

func (p *parts) addSteps(steps []feed.Step) (_ []*api.EntryStep, err error) {
	first := len(p.steps)
	for i := 0; i < len(steps) && err == nil; i++ {
		s, to := &steps[i], extend(&p.steps)
		to.Key, to.Name, to.Version, to.Time = s.Key, s.Name, s.Version, s.Time.UnixNano()
		to.Outcome, to.Reason = feedOutcomes[s.Outcome], text(s.Reason)
		to.Events, err = p.addEvents(s.Events)
		p.bytes += stepBytes + len(s.Key)
	}
	return p.steps[first:], err
}

func (p *parts) addEvents(events []feed.Event) (_ []*api.Event, err error) {
	first := len(p.events)
	for i := 0; i < len(events) && err == nil; i++ {
		e, to := &events[i], extend(&p.events)
		if to.Key, to.Name = e.Key, e.Name; p.request.Json {
			to.ValueJson, err = p.asJSON(e.Value)
		} else {
			to.Value = e.Value.Wire
		}
		p.bytes += eventBytes + len(e.Key) + len(to.Value) + len(to.ValueJson)
	}
	return p.events[first:], err
}

func (p *parts) asJSON(v feed.Value) (_ string, err error) {
	p.json, err = v.AppendJSON(p.json[:0], p.request.IntegersAsStrings)
	return string(p.json), err
}

func (p *parts) describe(version uint32) {
	at, told := slices.BinarySearch(p.described, version)
	if told {
		return
	}
	if p.described = slices.Insert(p.described, at, version); p.part.Descriptions == nil {
		p.part.Descriptions = map[uint32][]byte{}
	}
	p.part.Descriptions[version] = p.backend.Catalog().Versions[version-1].Description.Bytes()
	p.bytes += len(p.part.Descriptions[version])
}

func (p *parts) Send(m feed.Mark) error {
	p.part.Through, p.part.History, p.part.Time = m.Through, m.History, p.backend.Now().UnixNano()
	p.part.Voters = cmp.Or(p.herald.tell(), p.part.Voters)
	err := p.stream.Send(&p.part)
	for _, w := range p.part.Writes {
		w.ArgumentsJson, w.ReplyJson = "", ""
	}
	for _, e := range p.events {
		e.ValueJson = ""
	}
	p.steps, p.events = p.steps[:0], p.events[:0]
	p.part.Writes, p.part.Descriptions, p.part.Voters, p.bytes = p.part.Writes[:0], nil, "", 0
	return err
}
