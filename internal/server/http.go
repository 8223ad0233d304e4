package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/server/console"
	"example.com/rulebook/internal/server/openapi"
)

const (
	requestWithin = 10 * time.Second
	idleWithin    = 2 * time.Minute
)

type connKey struct{}

func (s *Server) newHTTP() *http.Server {
	mux, surveys := http.NewServeMux(), newTurns()
	mux.Handle("POST /v1/call/{method}", endpoint(s.postCall))
	mux.Handle("GET /v1/describe", endpoint(s.getDescription))
	mux.Handle("GET /v1/openapi.json", endpoint(s.getOpenAPI))
	mux.Handle("GET /v1/versions", endpoint(s.getVersions))
	mux.Handle("GET /v1/tables", endpoint(listing(s.tables).overHTTP))
	mux.Handle("GET /v1/timers", endpoint(listing(s.timers).overHTTP))
	mux.Handle("GET /v1/timers/stuck", endpoint(listing(s.stuckTimers).overHTTP))
	mux.Handle("GET /v1/jobs", endpoint(s.getJobs))
	mux.Handle("GET /v1/rehearsal", surveys.take(s.getRehearsal))
	mux.Handle("GET /v1/rehearsal/held", endpoint(s.getHeldPlan))
	mux.Handle("GET /v1/status", endpoint(func(r *http.Request) (any, *api.Refusal) { return s.statusFor(connOfRequest(r)), nil }))
	mux.HandleFunc("GET /v1/feed", s.getFeed)
	mux.Handle("GET /v1/record", endpoint(s.getRecord))
	mux.Handle("GET /v1/sheets/{name}", s.sheetHandler())
	mux.Handle("GET /v1/vitals", newTurns().takeForCallers(s.getVitals))
	mux.Handle("GET /v1/survey", surveys.take(s.getSurvey))
	for _, path := range monitorPaths {
		mux.Handle(path, s.monitor)
	}
	mux.Handle("GET /{$}", console.Page())
	mux.Handle("GET /console/", console.Page())
	mux.Handle("/", endpoint(func(r *http.Request) (any, *api.Refusal) {
		return nil, refuse(api.CodeNotFound, "there is no %s %s: calls are POST /v1/call/{method}, GET /v1/describe lists the methods, and GET / is the console", r.Method, r.URL.Path)
	}))

	// A browser lends its certificate, and its place on loopback, to any page that it shows.
	origins := http.NewCrossOriginProtection()
	origins.SetDenyHandler(endpoint(func(*http.Request) (any, *api.Refusal) {
		return nil, refuse(api.CodeForbidden, "a page from another site may not call methods")
	}))
	handler := origins.Handler(s.gateHTTP(http.MaxBytesHandler(wellQueried(mux), api.MaxMessageBytes)))
	if s.credentials == nil {
		handler = OnlyAsLoopback(handler)
	}
	return &http.Server{
		Handler:        s.outlastHalfClose(paced(handler)),
		ReadTimeout:    requestWithin,
		WriteTimeout:   requestWithin + 2*answerWithin,
		IdleTimeout:    idleWithin,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(s.log.Handler(), slog.LevelWarn),
		ConnContext:    func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
	}
}

// wellQueried refuses a malformed query, of which url.URL.Query would drop a part in silence.
func wellQueried(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := url.ParseQuery(r.URL.RawQuery); err != nil {
			refusal := refuse(api.CodeBadRequest, "the query is malformed (%v): in a value, write ; as %%3B and %% as %%25", err)
			endpoint(func(*http.Request) (any, *api.Refusal) { return nil, refusal }).ServeHTTP(w, r)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// outlastHalfClose keeps serving a client of HTTP/1 that has closed only its own side, as nc does after its request.
// net/http takes that for gone, and ends the request's context. One that has really gone is found when its answer is written.
func (s *Server) outlastHalfClose(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 1 {
			ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
			defer cancel()
			defer context.AfterFunc(connOfRequest(r).untilCut, cancel)()
			defer context.AfterFunc(s.stopped, cancel)()
			r = r.WithContext(ctx)
		}
		next.ServeHTTP(w, r)
	})
}

// paced has each request wait for its turn. Over HTTP/1 it first pays as the reader of an HTTP/2 connection has done already.
func paced(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := connOfRequest(r)
		if !isCall(r.URL.Path) {
			c.toll.add(handlerToll)
		}
		if r.ProtoMajor == 1 && isCall(r.URL.Path) {
			c.payToRead(0)
			c.checkPipeline()
		} else if r.ProtoMajor == 1 {
			c.payToRead(handlerCost)
		}
		if refusal := c.pace.awaitTurn(r.Context(), costOf(r.URL.Path)); refusal != nil {
			endpoint(func(*http.Request) (any, *api.Refusal) { return nil, refusal }).ServeHTTP(w, r)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// OnlyAsLoopback refuses a page whose own name has been pointed at loopback, which
// a browser takes for the same site. Under TLS the certificate's names do that.
// A request that names no host, as a load balancer's check may, is not a browser's.
func OnlyAsLoopback(next http.Handler) http.Handler {
	stranger := endpoint(func(r *http.Request) (any, *api.Refusal) {
		return nil, refuse(api.CodeForbidden, "without credentials, a replica answers only to localhost or 127.0.0.1, and not to %q", r.Host)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host == "" || namesLoopback(r.Host) {
			next.ServeHTTP(w, r)
		} else {
			stranger.ServeHTTP(w, r)
		}
	})
}

func namesLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// endpoint answers with JSON, whether it succeeds or not.
type endpoint func(*http.Request) (body any, refusal *api.Refusal)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, refusal := e(r)
	if c := connIn(r.Context()); c != nil && isCall(r.URL.Path) {
		c.chargeFor(refusal)
	}
	w.Header().Set("Content-Type", "application/json")
	var text []byte
	if refusal != nil {
		if refusal.Retryable {
			w.Header().Set("Retry-After", retryAfter)
		}
		status, _ := statusOf(refusal)
		w.WriteHeader(status)
		text = appendRefusal(nil, refusal)
	} else if answer, ok := body.(*api.Answer); ok {
		text = appendAnswer(make([]byte, 0, 256), answer)
	} else {
		text = appendJSON(nil, body)
	}
	w.Write(text) // It fails only if the client has gone.
}

func (s *Server) postCall(r *http.Request) (any, *api.Refusal) {
	arguments, err := io.ReadAll(r.Body)
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, refuse(api.CodeTooLarge, "a body takes at most %d bytes", api.MaxMessageBytes)
	} else if err != nil { // Nothing ran. The cause may be that this replica stood still, which Go's server does not always tell.
		return nil, &api.Refusal{Code: api.CodeTimeout, Retryable: true, Message: fmt.Sprintf("the body did not arrive whole within %v: %v", requestWithin, err)}
	}
	quoted, refusal := wantsQuoted(r.URL)
	if refusal != nil {
		return nil, refusal
	}
	command := &api.Command{Method: r.PathValue("method"), Json: cmp.Or(string(arguments), "{}"), IntegersAsStrings: quoted}
	header := func(name string) (string, bool) { return r.Header.Get(name), r.Header.Values(name) != nil }
	if refusal := readKey(command, header); refusal != nil {
		return nil, refusal
	}
	if s.mayBeMistakenForRead(command.Method, header) {
		if refusal := s.confirmRead(r.Context(), command.Method); refusal != nil {
			return nil, refusal
		}
	}
	if refusal := s.checkDeadline(command); refusal != nil {
		return s.recall(r.Context(), connOfRequest(r), command, refusal)
	}
	return s.call(r.Context(), connOfRequest(r), command)
}

// wantsQuoted reports whether a request asks for 64-bit integers as strings.
func wantsQuoted(u *url.URL) (bool, *api.Refusal) {
	if u.RawQuery == "" {
		return false, nil
	}
	switch u.Query().Get("integers") {
	case "", "numbers":
		return false, nil
	case "strings":
		return true, nil
	}
	return false, refuse(api.CodeBadRequest, "integers is numbers or strings")
}

// whichVersion reads the version that a request asks about.
func whichVersion(u *url.URL) (*api.DescribeRequest, *api.Refusal) {
	query := u.Query()
	version, badVersion := strconv.ParseUint(cmp.Or(query.Get("version"), "0"), 10, 32)
	index, badIndex := strconv.ParseUint(cmp.Or(query.Get("index"), "0"), 10, 64)
	if badVersion != nil || badIndex != nil {
		return nil, refuse(api.CodeBadRequest, "version and index are whole numbers")
	}
	return &api.DescribeRequest{Version: uint32(version), Index: index}, nil
}

func (s *Server) getOpenAPI(r *http.Request) (any, *api.Refusal) {
	which, badVersion := whichVersion(r.URL)
	quoted, badIntegers := wantsQuoted(r.URL)
	if refusal := cmp.Or(badVersion, badIntegers); refusal != nil {
		return nil, refusal
	}
	v, refusal := s.versionNamed(r.Context(), which)
	if refusal != nil {
		return nil, refusal
	}
	return openapi.Document(v.Description, v.Number, quoted), nil
}

func (s *Server) getDescription(r *http.Request) (any, *api.Refusal) {
	which, refusal := whichVersion(r.URL)
	if refusal != nil {
		return nil, refusal
	}
	description, refusal := s.describe(r.Context(), which)
	if refusal != nil {
		return nil, refusal
	}
	description.Encoded = nil
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(description)
	if err != nil {
		return nil, refuse(api.CodeBadRequest, "the description is not valid text: %v", err)
	}
	return json.RawMessage(body), nil
}

func (s *Server) getVersions(r *http.Request) (any, *api.Refusal) {
	list, refusal := s.versions(r.Context())
	if refusal != nil {
		return nil, refusal
	}
	body := struct {
		Index    uint64             `json:"index"`
		Versions []protocol.Version `json:"versions"`
	}{Index: list.Index}
	for _, v := range list.Versions {
		body.Versions = append(body.Versions, v.Plain())
	}
	return body, nil
}
