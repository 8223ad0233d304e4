package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"

	"example.com/rulebook/api"
	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/server/readers"
)

// readerBytes is the charge for a reader of the feed: a block of the window, and the part made from it.
const readerBytes = 384 << 10

// unserved says why the replica does not serve, or is nil. It asks the loop only if the health watcher has doubts.
func (s *Server) unserved() *api.Refusal {
	if s.stopping.Err() != nil {
		return stopping
	}
	if s.serving.Load() {
		return nil
	}
	if own := s.backend.Status(); own.State != status.Serving {
		return &api.Refusal{Code: string(own.State), Message: own.Reason, Retryable: true}
	}
	return nil
}

// openFeed gives the cluster's present history to a reader that names none. Only a majority can say which
// that is, since this replica may have slept through an override.
func (s *Server) openFeed(ctx context.Context, from *conn, request *api.FeedRequest) (*readers.Reader, *api.Refusal) {
	if request.History == "" {
		if _, _, refusal := s.ping(ctx); refusal != nil {
			return nil, refusal
		}
		if request.History = s.backend.History(); request.GetAfter() > 0 && s.backend.Status().Overridden {
			return nil, refuse(api.CodeOtherHistory, "this cluster has had an override or a restore, so index %d may count in a history whose writes were undone. Name the history that you read. "+
				"If you have read nothing that was dropped (`rulebook lost`, or restored.json, says where that begins), name the present history %s", request.GetAfter(), request.History)
		}
	}
	return s.readers.Open(from.member.Name, request)
}

// follow sends a reader the feed, and closes its connection if it takes nothing for too long.
func (s *Server) follow(ctx context.Context, from *conn, reader *readers.Reader, sink readers.Sink) error {
	from.account.Hold(readerBytes)
	defer from.account.Hold(-readerBytes)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.stopping, func() { cancel(stopping) })()
	return reader.Follow(ctx, impatient{sink, s, from})
}

type impatient struct {
	readers.Sink
	from *Server
	to   *conn
}

func (i impatient) Send(m feed.Mark) error {
	defer time.AfterFunc(readWithin, func() { i.to.raw.Close() }).Stop()
	if refusal := i.from.mayHaveRecords(i.to); refusal != nil {
		return refusal
	}
	return i.Sink.Send(m)
}

func (s *Server) getFeed(w http.ResponseWriter, r *http.Request) {
	from := connOfRequest(r)
	request, refusal := feedRequest(r.URL)
	var reader *readers.Reader
	if refusal == nil {
		reader, refusal = s.openFeed(r.Context(), from, request)
	}
	if refusal != nil {
		endpoint(func(*http.Request) (any, *api.Refusal) { return nil, refusal }).ServeHTTP(w, r)
		return
	}
	defer reader.Close()
	w.Header().Set("Content-Type", "application/x-ndjson")
	if r.Method == http.MethodHead {
		return
	}
	sink := &lines{to: w, control: http.NewResponseController(w), quoted: request.IntegersAsStrings, sent: reader.Mark()}
	sink.control.SetWriteDeadline(time.Time{}) // HTTP/2 has none to lift.
	err := s.follow(r.Context(), from, reader, sink)
	sink.control.SetWriteDeadline(time.Now().Add(readWithin))
	if refusal, ok := errors.AsType[*api.Refusal](err); ok && len(sink.text) > 0 { // those writes were withheld
		w.Write(lastLine(sink.sent, refusal))
	} else if ok {
		w.Write(lastLine(reader.Mark(), refusal))
	} else if err != nil {
		w.Write(lastLine(sink.sent, refuse(api.CodeCannot, "%v", err)))
	} else if !sink.marked {
		w.Write(reader.Mark().AppendLine(nil))
	}
}

// lastLine is a mark that also says why no more follows. The status has long been sent.
func lastLine(m feed.Mark, why *api.Refusal) []byte {
	line := bytes.TrimSuffix(m.AppendLine(nil), []byte("}\n"))
	return append(append(line, ','), appendRefusal(nil, why)[1:]...)
}

func feedRequest(u *url.URL) (*api.FeedRequest, *api.Refusal) {
	query, malformed := url.ParseQuery(u.RawQuery)
	after, badAfter := strconv.ParseUint(query.Get("after"), 10, 64)
	until, badUntil := strconv.ParseUint(cmp.Or(query.Get("until"), "0"), 10, 64)
	if malformed != nil || query.Has("after") && badAfter != nil || badUntil != nil {
		return nil, refuse(api.CodeBadRequest, "after and until are whole numbers, as in /v1/feed?after=81")
	}
	for name := range query {
		if !slices.Contains([]string{"after", "until", "history", "method", "key", "integers"}, name) {
			return nil, refuse(api.CodeBadRequest, "the feed has no parameter %q: it takes after, until, history, method, key and integers", name)
		}
	}
	quoted, refusal := wantsQuoted(u)
	request := &api.FeedRequest{Until: until, History: query.Get("history"), Methods: query["method"], IntegersAsStrings: quoted}
	if query.Has("after") {
		request.After = &after
	}
	for _, key := range query["key"] {
		request.Keys = append(request.Keys, []byte(key))
	}
	return request, refusal
}

// lines sends the feed over HTTP.
type lines struct {
	to       http.ResponseWriter
	control  *http.ResponseController
	quoted   bool
	text     []byte
	sent     feed.Mark // follows the last line
	markedAt time.Time
	marked   bool // the last line sent was a mark
}

func (l *lines) Add(w *feed.Write) (_ int, err error) {
	l.text, err = w.AppendLine(l.text, l.quoted)
	return len(l.text), err
}

// Send leaves out most marks that would only follow a write.
func (l *lines) Send(m feed.Mark) error {
	if l.marked = len(l.text) == 0 || time.Since(l.markedAt) >= api.MarkEvery; l.marked {
		l.text, l.markedAt = m.AppendLine(l.text), time.Now()
	}
	_, err := l.to.Write(l.text)
	l.text, l.sent = l.text[:0], m
	return cmp.Or(err, l.control.Flush())
}

func (s *service) Feed(request *api.FeedRequest, stream grpc.ServerStreamingServer[api.FeedPart]) error {
	from := connOf(stream.Context())
	reader, refusal := s.openFeed(stream.Context(), from, request)
	if refusal != nil {
		return grpcError(refusal)
	}
	defer reader.Close()
	sink := &parts{backend: s.backend, stream: stream, request: request, herald: herald{book: s.book}}
	err := s.follow(stream.Context(), from, reader, sink)
	if refusal, ok := errors.AsType[*api.Refusal](err); ok {
		// A voter that is being removed may be the last one that the reader knows.
		if sink.part.Voters = sink.herald.tell(); refusal.Retryable && sink.part.Voters != "" {
			impatient{sink, s.Server, from}.Send(reader.Mark())
		}
		return grpcError(refusal)
	}
	return err
}

// parts sends the feed over gRPC. Sending encodes a part at once, so its writes are used again.
type parts struct {
	backend   Backend
	stream    grpc.ServerStreamingServer[api.FeedPart]
	request   *api.FeedRequest
	herald    herald
	part      api.FeedPart
	bytes     int
	described uint32 // the last version that the reader was told of
	json      []byte
}

var feedOutcomes = map[feed.Outcome]api.Outcome{
	feed.OK: api.Outcome_OUTCOME_OK, feed.Declined: api.Outcome_OUTCOME_DECLINED, feed.Failed: api.Outcome_OUTCOME_FAILED,
}

func (p *parts) Add(w *feed.Write) (_ int, err error) {
	const writeBytes = 128 // what a write takes beside the fields of any length
	n := len(p.part.Writes)
	p.part.Writes = slices.Grow(p.part.Writes, 1)[:n+1]
	if p.part.Writes[n] == nil {
		p.part.Writes[n] = new(api.Write)
	}
	to := p.part.Writes[n]
	to.Index, to.Version, to.Time, to.Caller, to.Method = w.Index, w.Version, w.Time.UnixNano(), text(w.Caller), w.Method
	to.Keys, to.Outcome, to.Reason = append(to.Keys[:0], w.Keys...), feedOutcomes[w.Outcome], text(w.Reason)
	if p.request.Json {
		to.Arguments = nil
		if to.ArgumentsJson, err = p.asJSON(w.Args); err != nil {
			to.ArgumentsJson, to.Arguments = "{}", w.Args.Wire // as in its line
		}
		to.ReplyJson, err = p.asJSON(w.Reply)
	} else if to.Arguments, to.Reply = w.Args.Wire, w.Reply.Wire; w.Version != p.described {
		p.describe(w.Version)
	}
	p.bytes += writeBytes + len(to.Arguments) + len(to.Reply) + len(to.ArgumentsJson) + len(to.ReplyJson)
	return p.bytes, err
}

func (p *parts) asJSON(v feed.Value) (_ string, err error) {
	p.json, err = v.AppendJSON(p.json[:0], p.request.IntegersAsStrings)
	return string(p.json), err
}

func (p *parts) describe(version uint32) {
	if p.described = version; p.part.Descriptions == nil {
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
	p.part.Writes, p.part.Descriptions, p.part.Voters, p.bytes = p.part.Writes[:0], nil, "", 0
	return err
}
