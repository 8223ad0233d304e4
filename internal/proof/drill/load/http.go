package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	fastjson "github.com/go-json-experiment/json"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
)

// HTTP is the way of a caller who has only Go's standard library: JSON over HTTP/2 and mutual TLS,
// one connection for each of the workload's clients, and an Idempotency-Key on every write.
type HTTP struct {
	// NoRetry makes callers that never slow down: they drop a call that is refused as overloaded.
	// One that may have run is still sent again, so that every answer can be checked.
	NoRetry bool
	// Lean sends the same requests without net/http, and reads the answers without encoding/json, for loads that those are too slow to offer.
	Lean bool
	// GRPC sends each request as one gRPC Call, with an id in place of the key. Callers fail over and retry in the same way.
	GRPC bool
	// FirstTry, if it is above zero, is how long a caller waits before it gives up its first try and goes to the next replica.
	FirstTry time.Duration

	mu    sync.Mutex
	sites map[string]*httpSite
}

// httpSite is what the callers at one site share.
type httpSite struct {
	*balancer
	copies []*route // so that every caller keeps to its one connection
	// describer gives each version's types, with which replies are put in the history's form.
	describer *client.Client
	described atomic.Uint32 // the latest version that it knows
	learning  sync.Mutex    // lets one answer ask for a new version's, since a replica refuses thousands of such requests at once
	unmarshal func(text []byte, into any) error
	// grpcTypes encode the arguments, if they go by gRPC.
	grpcTypes *client.Description
}

// Connect implements Way.
func (w *HTTP) Connect(ctx context.Context, _ int, config client.Config) (Sender, error) {
	site, err := w.site(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &httpSender{httpSite: site, life: ctx, routes: site.routes(ctx), noRetry: w.NoRetry, firstTry: w.FirstTry}
	_, err = s.routes[0].connect(ctx)
	return s, err
}

func (w *HTTP) site(ctx context.Context, config client.Config) (*httpSite, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if site := w.sites[config.Site]; site != nil {
		return site, nil
	}
	describer, err := client.New(config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, describer.Close)
	if err := describer.Connect(ctx); err != nil {
		return nil, err
	}
	if w.sites == nil {
		w.sites = map[string]*httpSite{}
	}
	dial, unmarshal := dialStandard, json.Unmarshal
	if w.Lean {
		dial, unmarshal = dialLean, func(text []byte, into any) error { return fastjson.Unmarshal(text, into) }
	}
	dialProbe := dial
	var grpcTypes *client.Description
	if w.GRPC {
		dial = dialGRPC
		if grpcTypes, _, err = describer.Describe(ctx, 0); err != nil {
			return nil, err
		}
	}
	b := newBalancer(ctx, config, dial, dialProbe)
	w.sites[config.Site] = &httpSite{balancer: b, copies: b.routes(ctx), describer: describer, unmarshal: unmarshal, grpcTypes: grpcTypes}
	return w.sites[config.Site], nil
}

type httpSender struct {
	*httpSite
	life     context.Context
	routes   []*route
	noRetry  bool
	firstTry time.Duration
}

func (s *httpSender) Send(r *Request, done func(Result)) {
	s.deliver(r, s.routes, choose(s.routes, nil), done)
}

func (s *httpSender) SendCopy(r *Request, done func(Result)) {
	first := rand.N(len(s.copies))
	if s.copies[first].target == choose(s.routes, nil).target {
		first = (first + 1) % len(s.copies)
	}
	s.deliver(r, s.copies, s.copies[first], done)
}

// choose returns the best route whose replica is ready, other than one that has just failed.
// If none is ready, any may be the first to recover.
func choose(routes []*route, failed *route) *route {
	for _, r := range routes {
		if r != failed && r.ready.Load() {
			return r
		}
	}
	if failed == nil {
		return routes[0]
	}
	return routes[rand.N(len(routes))]
}

// A delivery sends a request until it is answered, is refused for good, or has had its minute.
type delivery struct {
	*httpSender
	exchange
	request *Request
	routes  []*route
	via     *route
	end     func(Result)

	giveUp  time.Time
	tries   int
	unknown bool // some try may have run
}

func (s *httpSender) deliver(r *Request, routes []*route, via *route, done func(Result)) {
	d := &delivery{httpSender: s, request: r, routes: routes, via: via, end: done, giveUp: time.Now().Add(api.DefaultLife)}
	d.done = d.tried
	var id client.ID
	if !r.Op.Kind.ReadOnly() {
		if id = r.ID; id == (client.ID{}) {
			id = client.NewID()
		}
		d.key = id.String()
	}
	if err := d.encode(id); err != nil {
		done(Failed(&client.Error{Code: protocol.BadArguments, Message: err.Error()}))
		return
	}
	d.try()
}

func (d *delivery) encode(id client.ID) (err error) {
	if d.grpcTypes != nil {
		d.command, err = commandOf(d.request, id, d.grpcTypes)
		return err
	}
	d.path = "/v1/call/" + d.request.Args.Method()
	d.body, err = json.Marshal(d.request.Args)
	return err
}

func (d *delivery) try() {
	d.tries++
	if d.ctx, d.deadline = d.via.spell.Load(), d.giveUp; d.tries == 1 && d.firstTry > 0 {
		d.deadline = time.Now().Add(d.firstTry)
	}
	d.via.start(&d.exchange)
}

func (d *delivery) tried(got response, err error) {
	keyed := d.key != ""
	answer, failure := d.read(got, err)
	if failure == nil {
		d.finish(answer, keyed)
		return
	}
	if isRefusal(failure) {
		d.request.Refused(failure.Code)
	}
	d.unknown = d.unknown || keyed && failure.Unknown
	if d.noRetry && failure.Code == api.CodeOverloaded && !d.unknown {
		shed := Failed(failure)
		shed.Fate = history.Shed
		d.end(shed)
		return
	}
	var pause time.Duration
	stay := failure.Code == api.CodeOverloaded || failure.Code == protocol.ReceiptsFull
	if stay || d.tries > 1 {
		pause = backoff(d.tries)
	}
	if !failure.Retryable || time.Until(d.giveUp) <= pause || d.life.Err() != nil {
		failure.Unknown = d.unknown
		d.end(Failed(failure))
		return
	}
	time.AfterFunc(pause, func() {
		if stay {
			d.via = nil
		}
		d.via = choose(d.routes, d.via)
		d.try()
	})
}

// finish may be on a connection's reader, so it leaves the answer of a version that it has yet to learn to a goroutine.
func (d *delivery) finish(a *httpAnswer, keyed bool) {
	if a.Version <= d.described.Load() {
		d.end(d.resultOf(a, d.request.Args.Method(), keyed))
		return
	}
	go func() {
		d.learn(a.Version)
		d.end(d.resultOf(a, d.request.Args.Method(), keyed))
	}()
}

// learn leaves any error to the next use of that version's description.
func (s *httpSender) learn(version uint32) {
	s.learning.Lock()
	defer s.learning.Unlock()
	if version > s.described.Load() {
		_, _, _ = s.describer.Describe(s.life, version)
		s.described.Store(version)
	}
}

// backoff is about 40 ms after the first try, and doubles up to 1.3 s.
func backoff(tries int) time.Duration {
	usual := 20 * time.Millisecond << min(tries, 6)
	return usual/2 + rand.N(usual)
}

// httpAnswer is the body of a 200.
type httpAnswer struct {
	Index     uint64          `json:"index"`
	Version   uint32          `json:"version"`
	Time      time.Time       `json:"time"`
	KeptUntil time.Time       `json:"kept_until"`
	Outcome   client.Outcome  `json:"outcome"`
	Reason    string          `json:"reason"`
	Reply     json.RawMessage `json:"reply"`

	at   time.Time
	wire []byte // in place of Reply, in gRPC
}

// read returns what one try came to.
func (s *httpSite) read(got response, err error) (*httpAnswer, *client.Error) {
	if r := api.RefusalOf(err); r != nil {
		return nil, &client.Error{Code: r.Code, Message: r.Message, Retryable: r.Retryable, Unknown: r.Unknown}
	}
	if err != nil {
		return nil, &client.Error{Code: client.CodeUnreachable, Message: err.Error(), Retryable: true, Unknown: !errors.Is(err, errUnsent)}
	}
	if a := got.answer; a != nil {
		return &httpAnswer{
			Index: a.Index, Version: a.Version, Time: api.Time(a.Time), KeptUntil: api.Time(a.KeptUntil),
			Outcome: grpcOutcomes[a.Outcome], Reason: a.Reason, at: time.Now(), wire: a.Reply,
		}, nil
	}
	if got.status == http.StatusOK {
		answer := &httpAnswer{at: time.Now()}
		if err := s.unmarshal(got.body, answer); err != nil {
			return nil, badReply(err)
		}
		return answer, nil
	}
	refusal := new(client.Error)
	if err := json.Unmarshal(got.body, refusal); err != nil {
		return nil, badReply(err)
	} else if refusal.Retryable && got.retryAfter == "" {
		return nil, badReply(fmt.Errorf("a refusal as %s has no Retry-After", refusal.Code))
	}
	return nil, refusal
}

// badReply stands for an answer that breaks the API. The run then fails for want of one.
func badReply(err error) *client.Error {
	return &client.Error{Code: client.CodeBadReply, Message: err.Error(), Unknown: true}
}

func (s *httpSender) resultOf(a *httpAnswer, method string, keyed bool) Result {
	fate, known := fates[a.Outcome]
	reply, err := s.wireForm(a, method)
	switch {
	case !known:
		err = fmt.Errorf("the outcome is %q", a.Outcome)
	case keyed && a.KeptUntil.Sub(a.Time) < 5*time.Minute:
		err = fmt.Errorf("a key that was used at %v is kept only until %v", a.Time, a.KeptUntil)
	}
	if err != nil {
		return Failed(badReply(err))
	}
	return Result{At: a.at, Receipt: history.Receipt{
		Fate: fate, Index: a.Index, Version: a.Version, Time: a.Time.UnixNano(), Reason: []byte(a.Reason), Reply: reply,
	}}
}

// wireForm reads a reply with a stock library, into the model's own type, so that the checks cover the replica's JSON.
func (s *httpSender) wireForm(a *httpAnswer, method string) ([]byte, error) {
	if a.Outcome == client.Failed || s.grpcTypes != nil {
		return a.wire, nil
	}
	description, _, err := s.describer.Describe(s.life, a.Version)
	if err != nil {
		return nil, err
	}
	described, reply := description.Find(method), model.NewReply(method, model.Version{Number: model.Latest})
	if described == nil {
		return nil, fmt.Errorf("version %d has no method %s", a.Version, method)
	}
	if err := s.unmarshal(a.Reply, reply); err != nil {
		return nil, err
	}
	return described.Reply.Marshal(nil, reply)
}
