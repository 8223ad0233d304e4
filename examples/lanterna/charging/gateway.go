// Package charging is what Lanterna's gateways share, whether they speak Diameter or 5G's HTTP. It answers a network's
// requests by calling the rules, one command for each.
//
// It keeps no state but the requests in progress, so any gateway can serve any request of any session.
// A command's id comes from the request's name and number. So a copy of a request, wherever it
// arrives, finds the first one's receipt in the cluster, and after that has expired the rules still
// know its number.
//
// A request whose command may have run is never told that it failed. The command is sent again until
// the cluster says what became of it, and if the cluster never does, the answer is InDoubt.
package charging

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/stall"
)

const (
	method = "credit_control"
	// A command in doubt is sent again for this long, which must end while its receipt would still be kept.
	resendFor   = receiptLife - 2*time.Minute
	resendPause = 250 * time.Millisecond
	// The client hears all answers on one goroutine, which can translate about 100,000 a second. From manyWaiting on, others help, at some cost.
	manyWaiting = 2048
)

var (
	errUndatable = errors.New("the gateway stood still, so the event may be a copy that has outlasted its receipt")
	errNoFirst   = &client.Error{Code: NoFirst, Message: "it is marked as a copy, and nothing shows whether the first has run"}
)

// NoFirst is the reason for refusing a request that is OnlyCopy, if no earlier copy is found.
const NoFirst = "first_not_found"

// Config says how a gateway behaves.
type Config struct {
	// Program begins the names of its metrics and the ids of its commands.
	Program string
	Terms   Terms
	// NewTerms lets it start although other gateways have other terms.
	NewTerms bool
	Limits   Limits
	// KeepEvents is how long a copy of an event is known as one, at the least.
	KeepEvents time.Duration
	// Threshold is the percentage of a grant that is left when the client is to ask for more.
	Threshold int64
	Log       *slog.Logger
}

// A Gateway serves the requests of any number of peers.
type Gateway struct {
	config    Config
	cluster   *client.Client
	admission admission
	metrics   *metrics
	complain  rate.Sometimes
	stalls    *stall.Watch
	heard     chan func() // answers for the helpers to translate
}

// New returns a gateway. The client's timeout, which must be at most a minute, is how long a request
// waits before it is refused as too busy, if its command has certainly not run.
func New(cluster *client.Client, config Config) *Gateway {
	g := &Gateway{config: config, cluster: cluster, admission: admission{limits: config.Limits}, complain: rate.Sometimes{Interval: time.Second}}
	g.metrics, g.stalls = newMetrics(config.Program, g.admission.pending), stall.Start(context.Background())
	g.heard = make(chan func(), manyWaiting)
	for range runtime.GOMAXPROCS(0) { // A new goroutine for each answer would spend nearly as long on growing its stack.
		go func() {
			for translate := range g.heard {
				translate()
			}
		}()
	}
	return g
}

// Check returns an error unless the cluster answers, and its rules offer credit control.
func (g *Gateway) Check(ctx context.Context) error {
	answer, err := g.cluster.Call(ctx, "balance", nil, nil)
	if err != nil {
		return err
	}
	control := answer.Description().Find(method)
	if control == nil {
		return fmt.Errorf("version %d of the rules has no method %s: activate one of Lanterna's", answer.Version, method)
	}
	newest := tariff.CreditRequest{IMSI: "0", Services: []tariff.ServiceUse{{Others: []tariff.Count{{Used: 1}}}}}
	if _, err := control.Args.Marshal(nil, &newest); err != nil {
		return tooOld(answer.Version, err)
	}
	return nil
}

func tooOld(version uint32, why error) error {
	return fmt.Errorf("version %d of the rules is too old for this gateway (%w): first upgrade to the rules of release 1.4.0 or later", version, why)
}

// Await returns once the cluster serves or ctx ends, or with an error that waiting will not mend. From then on, it watches the terms.
func (g *Gateway) Await(ctx context.Context) error {
	for {
		err := g.Check(ctx)
		if err == nil {
			err = g.CheckTerms(ctx)
		}
		if err == nil {
			go g.watchTerms(ctx)
		}
		if failure, ok := errors.AsType[*client.Error](err); !ok || !failure.Retryable {
			return err
		}
		g.config.Log.Warn("waiting for the cluster, and refusing connections until it serves", "error", err)
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil
		}
	}
}

// DrainAfter drains the gateway when ctx ends. The context that it returns ends when that is done.
func (g *Gateway) DrainAfter(ctx context.Context) context.Context {
	serving, drained := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() {
		g.drain()
		drained()
	})
	return serving
}

// drain refuses new requests as too busy, and waits until the others are answered or abandoned.
func (g *Gateway) drain() {
	g.admission.close()
	for g.admission.pending() > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

// An exchange is one request on its way to an answer.
type exchange struct {
	*Gateway
	*Call
	answer    func(*Answer)
	arrived   time.Time
	firstSent time.Time // the same moment in the cluster's time, by which the cluster refuses a late resend
	sent      time.Time // when the latest attempt began
	place     *place
	life      time.Duration // of its receipt
	lightened bool          // its first command ran out of fuel, and a second has only its usage
	inDoubt   bool          // some attempt may have run
	// deadline is an event's, and the same for every attempt. A later one could outlast the receipt of an earlier copy.
	deadline time.Time
}

// A Peer is where a request came from.
type Peer struct {
	Name      string    // by which admission shares out the places
	Connected time.Time // when its connection was made
}

// Handle starts on a request, and returns without waiting for the cluster. It calls answer once, from any goroutine, and that must not wait.
func (g *Gateway) Handle(r *Request, from Peer, answer func(*Answer)) {
	x := &exchange{Gateway: g, answer: answer, arrived: time.Now(), firstSent: g.cluster.Now()}
	var refusal *Answer
	if x.Call, refusal = g.config.Terms.CallOf(r); refusal == nil {
		refusal = x.chooseLife()
	}
	if refusal != nil {
		answer(refusal)
		return
	}
	if r.Kind == Event {
		if x.deadline = g.cluster.Now().Add(protocol.ArrivalWait); g.stalls.Since(from.Connected) {
			x.abandon(Stale, errUndatable)
			return
		}
	}
	enter := g.admission.enter
	if r.Long {
		enter = g.admission.enterLong
	}
	if x.place = enter(from.Name, r.Kind, x.arrived); x.place == nil {
		answer(&Answer{Result: TooBusy, Reason: "too many requests are waiting for the ledger, or the gateway is stopping"})
	} else {
		x.send()
	}
}

func (x *exchange) send() {
	if x.request.OnlyCopy && x.request.Kind != Event {
		x.findFirst()
		return
	}
	x.sent = time.Now()
	// A request that waited for room among the long receipts would have admission refuse those that need none.
	command := client.Command{Method: method, Args: x.Args, ID: x.id(), Deadline: x.deadline, Lifetime: x.life, FailIfFull: x.life > receiptLife}
	if x.request.OnlyCopy {
		command.Args, command.Lifetime, command.FailIfFull = x.placeholder(), receiptLife, false
	}
	if x.inDoubt { // The client dates a first attempt itself.
		command.FirstSent = x.firstSent
	}
	if x.inDoubt && x.deadline.IsZero() { // The first attempt's receipt outlasts this, however long the gateway stands still.
		now := x.cluster.Now()
		command.Deadline = now.Add(min(0, x.firstSent.Add(resendFor).Sub(now)) + protocol.ArrivalWait)
	}
	x.cluster.Go(command, func(ran client.Answer, err error) {
		switch taken := hasCode(err, protocol.IDReused) && !x.request.Once; {
		case x.request.OnlyCopy && err == nil:
			x.done(client.Answer{}, errNoFirst)
		case x.request.OnlyCopy && taken:
			x.findFirst()
		case taken:
			x.lookFor(x.otherForms(), err)
		default:
			x.ran(ran, err)
		}
	})
}

// ran takes the cluster's word on a command.
func (x *exchange) ran(ran client.Answer, err error) {
	switch {
	case ran.Reason == "out_of_fuel" && x.mayLighten():
		x.lightened = true
		x.condense()
		x.send()
	case x.place.behind >= manyWaiting:
		x.handOver(func() { x.done(ran, err) })
	default:
		x.done(ran, err)
	}
}

// handOver gives a translation to the helpers, unless they are behind too.
func (g *Gateway) handOver(translate func()) {
	select {
	case g.heard <- translate:
	default:
		translate()
	}
}

func hasCode(err error, code string) bool {
	failure, failed := errors.AsType[*client.Error](err)
	return failed && failure.Code == code
}

func (x *exchange) done(ran client.Answer, err error) {
	if failure, failed := errors.AsType[*client.Error](err); failed {
		x.unanswered(failure)
		return
	}
	defer x.admission.leave(x.place)
	var reply tariff.Credit
	if err := ran.Decode(&reply); err != nil {
		x.abandon(InDoubt, err)
		return
	}
	// An answer that lay unread has set the client's clock back, by at most as long as the attempt took.
	shorten(&reply, max(0, x.cluster.Now().Sub(ran.Time))+time.Since(x.sent))
	ran.Reason = x.reasonOf(&ran)
	answer := x.Answer(&ran, &reply)
	x.addThresholds(answer, x.config.Threshold)
	x.answer(answer)
}

// unanswered deals with a command that the cluster did not answer.
func (x *exchange) unanswered(failure *client.Error) {
	x.inDoubt = x.inDoubt || failure.Unknown
	hopeless := failure.Code == client.CodeClosed || failure.Code == protocol.DeadlinePassed && !x.deadline.IsZero()
	if x.inDoubt && (failure.Retryable || failure.Unknown) && !hopeless && time.Since(x.arrived) < resendFor {
		x.metrics.resends.Inc()
		x.admission.renew(x.place, time.Now())
		time.AfterFunc(resendPause, x.send)
		return
	}
	defer x.admission.leave(x.place)
	if x.inDoubt {
		x.abandon(InDoubt, failure)
		return
	}
	x.warn("the cluster did not run a request", failure)
	// Another gateway may do better, unless the fault is the request's own.
	result := TooBusy
	if failure.Code == protocol.IDReused || failure.Code == protocol.BadArguments || failure.Code == protocol.TooLarge || failure == errNoFirst {
		result = Unable
	}
	x.answer(&Answer{Result: result, Reason: failure.Code})
}

// abandon gives up on a request whose outcome is unknown.
func (x *exchange) abandon(result Result, err error) {
	x.metrics.abandoned.Inc()
	x.warn("a request gets no answer, because its outcome is unknown", err)
	x.answer(&Answer{Result: result, Reason: err.Error()})
}

func (x *exchange) warn(what string, err error) {
	x.complain.Do(func() {
		x.config.Log.Warn(what, "session", fmt.Sprintf("%.255s", x.request.Name), "number", x.request.Number, "error", err)
	})
}
