package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/chf/nchf"
	"example.com/rulebook/internal/server/budget"
	"example.com/rulebook/internal/server/h2"
)

const (
	// receiptHeader asks for the ledger's own account of a request, and has it in the answer.
	receiptHeader = "lanterna-receipt"
	problemType   = "application/problem+json"
)

var limits = h2.Limits{
	MaxRequests:    8192, // A core has few connections, each with the requests of many subscribers.
	MaxHeaderBytes: 32 << 10, MaxBodyBytes: nchf.MaxBody,
	RequestWithin: 10 * time.Second, ResponseWithin: 10 * time.Second, IdleWithin: time.Hour,
}

// A server speaks HTTP/2 to the network's functions, with no goroutine for a request.
type server struct {
	core    *charging.Gateway
	reading nchf.Options
	tls     *tls.Config // or nil
	peers   []peer      // who may connect, or none for all
	memory  *budget.Budget
	log     *slog.Logger

	door      door
	connected atomic.Int64
	complain  rate.Sometimes
}

// serve returns once ctx has ended, and every connection has had its answers.
func (s *server) serve(ctx context.Context, listener net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	s.door = newDoor()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.warn("cannot accept a connection", listener.Addr(), err)
			time.Sleep(50 * time.Millisecond)
			continue
		}
		if from := conn.RemoteAddr().(*net.TCPAddr); !s.mayAdmit(from) {
			s.warn("refused a connection", from, errNoPeer)
			conn.Close()
			continue
		}
		s.door.strangers.Enter(conn)
		connections.Go(func() { s.serveConnection(ctx, conn) })
	}
}

func (s *server) warn(what string, address net.Addr, err error) {
	s.complain.Do(func() { s.log.Warn(what, "address", address, "error", err) })
}

// A connection is one from a network function.
type connection struct {
	*server
	peer  charging.Peer
	leave context.CancelFunc
}

func (s *server) serveConnection(ctx context.Context, raw net.Conn) {
	defer raw.Close()
	defer s.door.leave(raw)
	from := raw.RemoteAddr().(*net.TCPAddr)
	c := &connection{server: s, peer: charging.Peer{Name: from.IP.String(), Connected: time.Now()}}
	ctx, c.leave = context.WithCancel(ctx)
	defer c.leave()
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	conn, err := s.greet(raw, from)
	if stop(); err != nil {
		if err != io.EOF { // as from a balancer's probe
			s.warn("refused a connection", from, err)
		}
		return
	}
	if !s.door.admit(raw, c.peer.Name) {
		s.warn("refused a connection", from, errors.New("files are short, and its address has the most connections"))
		return
	}
	s.connected.Add(1)
	defer s.connected.Add(-1)
	account := s.memory.Open(c.peer.Name, func(held int64) {
		s.warn("closed a connection", from, fmt.Errorf("memory is short, and it held the most: %d bytes", held))
		go raw.Close()
	})
	defer account.Close()
	service := h2.Service{Limits: limits, Take: c.take, Handler: http.HandlerFunc(tooSlow), Hold: account.Hold, Log: s.log}
	service.Serve(context.Background(), conn, ctx.Done())
}

// tooSlow answers the only requests that are not offered to take.
func tooSlow(w http.ResponseWriter, _ *http.Request) {
	p := nchf.Problem{Status: http.StatusRequestTimeout, Detail: "the body did not come in time, and nothing was charged"}
	w.Header().Set("Content-Type", problemType)
	w.WriteHeader(p.Status)
	w.Write(p.Append(nil))
}

// An exchange is a request on its way to an answer.
type exchange struct {
	*connection
	http    *h2.Request
	arrived time.Time
	request *nchf.Request
	answer  *charging.Answer // or nil
	problem *nchf.Problem    // or nil
}

func (c *connection) take(r *h2.Request) bool {
	x := &exchange{connection: c, http: r, arrived: time.Now()}
	x.request, x.problem = c.reading.Read(r.Path, r.Body)
	if x.request.Kind != 0 {
		x.problem = cmp.Or(checkHeaders(r), x.problem)
	}
	if x.problem != nil {
		r.Reply(x, 0)
		return true
	}
	_, x.request.WantsReceipt = r.Lookup(receiptHeader)
	c.core.Handle(&x.request.Request, c.peer, x.hear)
	return true
}

func checkHeaders(r *h2.Request) *nchf.Problem {
	const json = "application/json"
	media := r.Header("content-type")
	if media != json {
		media, _, _ = mime.ParseMediaType(media)
	}
	switch encoding := r.Header("content-encoding"); {
	case r.Method != http.MethodPost:
		return &nchf.Problem{Status: http.StatusMethodNotAllowed, Detail: "use POST"}
	case media != json, encoding != "" && encoding != "identity":
		return &nchf.Problem{Status: http.StatusUnsupportedMediaType, Detail: "send Content-Type: application/json, and do not compress the body"}
	}
	return nil
}

func (x *exchange) hear(a *charging.Answer) {
	if x.answer, x.problem = a, x.request.ProblemOf(a); a.Result == charging.Stale {
		x.leave()
	}
	x.http.Reply(x, x.request.Bytes())
}

// Respond implements h2.Responder.
func (x *exchange) Respond(buffer []byte) h2.Response {
	out := h2.Response{Header: make([]h2.Field, 0, 3)}
	add := func(name, value string, varies bool) {
		out.Header = append(out.Header, h2.Field{Name: name, Value: value, Sensitive: varies}) // which keeps it out of the table of headers
	}
	if x.problem != nil {
		out.Status, out.Body = x.problem.Status, x.problem.Append(buffer)
		add("content-type", problemType, false)
	} else if out.Status, out.Body = x.request.Status(), x.request.Append(buffer, x.answer, x.arrived); len(out.Body) > 0 {
		add("content-type", "application/json", false)
	}
	switch {
	case out.Status == http.StatusMethodNotAllowed:
		add("allow", http.MethodPost, false)
	case out.Status == http.StatusCreated && x.request.Kind == charging.Initial:
		add("location", x.scheme()+"://"+cmp.Or(x.http.Authority, x.http.Header("host"))+x.request.Location(), true)
	}
	if x.answer != nil && x.answer.Receipt != nil {
		add(receiptHeader, receiptOf(x.answer), true)
	}
	x.core.Answered(x.request.Kind, out.Status, x.arrived)
	return out
}

func (s *server) scheme() string {
	if s.tls == nil {
		return "http"
	}
	return "https"
}

func receiptOf(a *charging.Answer) string {
	r := a.Receipt
	out := strconv.AppendUint(append(make([]byte, 0, 160), "index="...), r.Index, 10)
	out = strconv.AppendUint(append(out, " version="...), uint64(r.Version), 10)
	out = strconv.AppendInt(append(out, " time="...), r.Time.UnixNano(), 10)
	out = append(append(out, " outcome="...), r.Outcome...)
	out = strconv.AppendInt(append(out, " charged="...), r.Charged, 10)
	out = strconv.AppendInt(append(out, " balance="...), r.Balance, 10)
	if a.Reason != "" {
		out = strconv.AppendQuoteToASCII(append(out, " reason="...), a.Reason)
	}
	return string(out)
}
