//go:build tools

package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// A tap passes a client's bytes to a gateway and back, and notes their credit control.
type tap struct {
	mu        sync.Mutex
	exchanges []*overheard
}

type overheard struct {
	hop     uint32
	request credit.Request
	answer  *credit.Answer // nil until it has come
}

// listen LISTEN GATEWAY starts the tap.
func (t *tap) listen(ts *testscript.TestScript, _ bool, args []string) {
	listener, err := net.Listen("tcp", args[0])
	ts.Check(err)
	ts.Defer(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			gateway, err := net.Dial("tcp", args[1])
			if err != nil {
				client.Close()
				continue
			}
			go t.pass(client, gateway)
			go t.pass(gateway, client)
		}
	}()
}

// pass notes each message before it sends it on, so that no answer precedes its request.
func (t *tap) pass(from, to net.Conn) {
	defer to.Close()
	var heard bytes.Buffer
	reader := diameter.NewReader(io.TeeReader(from, &heard))
	for {
		m, err := reader.Read()
		if err != nil {
			return
		}
		if m.Header.CommandCode == diam.CreditControl {
			t.note(m)
		}
		to.Write(firstMessage(&heard))
	}
}

func (t *tap) note(m *diameter.Message) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m.Header.CommandFlags&diam.RequestFlag != 0 {
		request, _ := credit.ReadRequest(m)
		t.exchanges = append(t.exchanges, &overheard{hop: m.Header.HopByHopID, request: request})
		return
	}
	for _, x := range t.exchanges {
		if x.hop == m.Header.HopByHopID {
			x.answer = new(credit.ReadAnswer(m))
		}
	}
}

// session returns the seconds that a subscriber's requests reported, and each with its answer, as in "initial granted, update final".
func (t *tap) session(subscriber string) (seconds int64, transcript string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var told []string
	for _, x := range t.exchanges {
		if x.request.Subscriber != subscriber {
			continue
		}
		for _, service := range x.request.Services {
			seconds += service.Used.Of(charging.Seconds)
		}
		told = append(told, fmt.Sprint(x.request.Kind, " ", outcome(x.answer)))
	}
	return seconds, strings.Join(told, ", ")
}

func outcome(a *credit.Answer) string {
	switch {
	case a == nil:
		return "unanswered"
	case len(a.Grants) != 1:
		return fmt.Sprint(a.Result)
	case a.Grants[0].Final:
		return "final"
	case a.Grants[0].Units.Of(charging.Seconds) > 0:
		return "granted"
	}
	return fmt.Sprint(a.Grants[0].Result)
}
