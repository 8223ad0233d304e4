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
		if refusal := s.pingInTurn(ctx); refusal != nil {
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
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds lines back until they fill its buffer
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
	query := u.Query()
	after, badAfter := strconv.ParseUint(query.Get("after"), 10, 64)
	until, badUntil := strconv.ParseUint(cmp.Or(query.Get("until"), "0"), 10, 64)
	if query.Has("after") && badAfter != nil || badUntil != nil {
		return nil, refuse(api.CodeBadRequest, "after and until are whole numbers, as in /v1/feed?after=81")
	}
	for name := range query {
		if !slices.Contains([]string{"after", "until", "history", "method", "key", "event", "integers"}, name) {
			return nil, refuse(api.CodeBadRequest, "the feed has no parameter %q: it takes after, until, history, method, key, event and integers", name)
		}
	}
	quoted, refusal := wantsQuoted(u)
	request := &api.FeedRequest{Until: until, History: query.Get("history"), Methods: query["method"], Events: query["event"], IntegersAsStrings: quoted}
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
