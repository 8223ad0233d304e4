//go:build tools

package main

import (
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

// A call plays both telephones of one SIP dialog (RFC 3261), over UDP on loopback. It sends no media, and nothing twice.
type call struct {
	ts             *testscript.TestScript
	proxy          net.Addr
	id, number     string
	caller, callee *net.UDPConn
	// These are known once the call is answered.
	route, toTag string
}

func newCall(ts *testscript.TestScript, proxy, number string) *call {
	address, err := net.ResolveUDPAddr("udp", proxy)
	ts.Check(err)
	return &call{ts: ts, proxy: address, id: rand.Text(), number: number, caller: listenUDP(ts), callee: listenUDP(ts)}
}

func listenUDP(ts *testscript.TestScript) *net.UDPConn {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	ts.Check(err)
	ts.Defer(func() { socket.Close() })
	return socket
}

// probe returns the status with which the proxy answers OPTIONS, or why it did not at once.
func (c *call) probe() string {
	c.request("OPTIONS", 1, "")
	response, err := receive(c.caller, time.Second)
	if err != nil {
		return err.Error()
	}
	return response.status()
}

// invite returns the final status of the call's INVITE, such as "200 OK".
func (c *call) invite() string {
	const offer = "v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\nm=audio 9 RTP/AVP 0\r\n"
	go c.accept(c.callee, "INVITE") // it ends with its socket if the call never rings
	c.request("INVITE", 1, offer)
	response := c.finalResponse("INVITE")
	if strings.HasPrefix(response.status(), "200 ") {
		c.route = strings.ReplaceAll(response.headers("Record-Route"), "Record-Route:", "Route:")
		c.toTag = ";tag=callee"
		c.request("ACK", 1, "")
	}
	return response.status()
}

func (c *call) hangUp() {
	c.request("BYE", 2, "")
	c.ts.Check(c.accept(c.callee, "BYE"))
	c.finalResponse("BYE")
}

// awaitBye answers only once both telephones have the proxy's BYE. The first answer
// ends Kamailio's dialog, and it would then never send a BYE that it had yet to.
func (c *call) awaitBye() {
	toCaller, err := await(c.caller, "BYE")
	c.ts.Check(err)
	toCallee, err := await(c.callee, "BYE")
	c.ts.Check(err)
	c.ts.Check(c.answer(c.caller, toCaller))
	c.ts.Check(c.answer(c.callee, toCallee))
}

// request sends one of the caller's requests to the proxy.
func (c *call) request(method string, sequence int, offer string) {
	var m strings.Builder
	fmt.Fprintf(&m, "%s sip:callee@%v SIP/2.0\r\n", method, c.callee.LocalAddr())
	fmt.Fprintf(&m, "Via: SIP/2.0/UDP %v;branch=z9hG4bK%s%s\r\n", c.caller.LocalAddr(), c.id, method)
	fmt.Fprintf(&m, "%sMax-Forwards: 70\r\n", c.route)
	fmt.Fprintf(&m, "From: <sip:%s@127.0.0.1>;tag=caller\r\n", c.number)
	fmt.Fprintf(&m, "To: <sip:callee@127.0.0.1>%s\r\n", c.toTag)
	fmt.Fprintf(&m, "Call-ID: %s\r\nCSeq: %d %s\r\n", c.id, sequence, method)
	fmt.Fprintf(&m, "Contact: <sip:%v>\r\n", c.caller.LocalAddr())
	if offer != "" {
		m.WriteString("Content-Type: application/sdp\r\n")
	}
	fmt.Fprintf(&m, "Content-Length: %d\r\n\r\n%s", len(offer), offer)
	_, err := c.caller.WriteTo([]byte(m.String()), c.proxy)
	c.ts.Check(err)
}

func (c *call) finalResponse(method string) sipMessage {
	for {
		m, err := receive(c.caller, story.Patience)
		c.ts.Check(err)
		isFinal := strings.HasPrefix(m[0], "SIP/2.0 ") && !strings.HasPrefix(m.status(), "1")
		if isFinal && strings.Contains(m.headers("CSeq"), method) {
			return m
		}
	}
}

// accept has a telephone wait for a request of some method, and answer it with 200.
func (c *call) accept(phone *net.UDPConn, method string) error {
	m, err := await(phone, method)
	if err != nil {
		return err
	}
	return c.answer(phone, m)
}

// await returns the next request of some method that a telephone gets.
func await(phone *net.UDPConn, method string) (sipMessage, error) {
	for {
		m, err := receive(phone, story.Patience)
		if err != nil || strings.HasPrefix(m[0], method+" ") {
			return m, err
		}
	}
}

// answer sends a 200 for a request.
func (c *call) answer(phone *net.UDPConn, m sipMessage) error {
	to := m.headers("To")
	if !strings.Contains(to, ";tag=") {
		to = strings.TrimSpace(to) + ";tag=callee\r\n"
	}
	echoed := m.headers("Via") + m.headers("Record-Route") + m.headers("From") + to + m.headers("Call-ID") + m.headers("CSeq")
	_, err := phone.WriteTo(fmt.Appendf(nil, "SIP/2.0 200 OK\r\n%sContact: <sip:%v>\r\nContent-Length: 0\r\n\r\n", echoed, phone.LocalAddr()), c.proxy)
	return err
}

// A sipMessage is the lines of a request or a response.
type sipMessage []string

func receive(phone *net.UDPConn, patience time.Duration) (sipMessage, error) {
	phone.SetReadDeadline(time.Now().Add(patience))
	packet := make([]byte, 1<<16)
	n, err := phone.Read(packet)
	return strings.Split(string(packet[:n]), "\r\n"), err
}

func (m sipMessage) status() string { return strings.TrimPrefix(m[0], "SIP/2.0 ") }

// headers returns the whole lines of the headers that have a name.
func (m sipMessage) headers(name string) (lines string) {
	for _, line := range m {
		if strings.HasPrefix(line, name+":") {
			lines += line + "\r\n"
		}
	}
	return lines
}
