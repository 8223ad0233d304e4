// Package diameter is the base protocol of RFC 6733, as far as credit control needs it: connections
// over TCP or TLS, the capabilities exchange, watchdogs and disconnects.
//
// go-diameter encodes and decodes the messages. Its server is not used, because it answers no
// disconnect, sends no watchdog, makes a system call for every answer, and stops reading when busy.
package diameter

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"github.com/fiorix/go-diameter/v4/diam"
)

const (
	// Application is the only one that is spoken here: credit control.
	Application = diam.CHARGING_CONTROL_APP_ID
	// relay is what an agent advertises in place of any application.
	relay = 0xffffffff

	// MaxMessage bounds a message, in bytes. Real requests take about 1,000.
	MaxMessage = 64 << 10
)

// A Node is one end of a connection.
type Node struct{ Host, Realm string }

// Request starts a request. A session's id comes first, unless it is empty.
func (n Node) Request(command, application uint32, session string) *diam.Message {
	m := diam.NewRequest(command, application, dictionary())
	if session != "" {
		m.AddAVP(SessionID.Text(session))
	}
	Add(m, OriginHost.Text(n.Host), OriginRealm.Text(n.Realm))
	return m
}

// Answer starts the answer to a request, with all that it must copy from there (RFC 6733, section 6.2).
func (n Node) Answer(request *diam.Message, result uint32) *diam.Message {
	header := *request.Header
	header.MessageLength = diam.HeaderLength
	header.CommandFlags &= diam.ProxiableFlag
	if result/1000 == 3 {
		header.CommandFlags |= diam.ErrorFlag
	}
	m := &diam.Message{Header: &header, AVP: make([]*diam.AVP, 0, 12)}
	if session := AVPs(request.AVP).Find(SessionID); session != nil {
		m.AddAVP(session)
	}
	Add(m, ResultCode.Number(uint64(result)), OriginHost.Text(n.Host), OriginRealm.Text(n.Realm))
	for info := range AVPs(request.AVP).All(ProxyInfo) {
		m.AddAVP(info)
	}
	return m
}

// Add appends AVPs to a message.
func Add(m *diam.Message, avps ...*diam.AVP) {
	for _, v := range avps {
		m.AddAVP(v)
	}
}

func isRequest(m *diam.Message) bool { return m.Header.CommandFlags&diam.RequestFlag != 0 }

// A Reader reads the messages of a stream.
type Reader struct{ buffer *bufio.Reader }

// NewReader returns a Reader, which reads ahead.
func NewReader(stream io.Reader) Reader { return Reader{bufio.NewReaderSize(stream, MaxMessage)} }

// Read reads one message, less the AVPs that were never defined. After an error, nobody can tell where the next would begin.
// A message whose header is sound and whose AVPs are not is returned with its DecodeErr set.
func (r Reader) Read() (*diam.Message, error) {
	start, err := r.buffer.Peek(4)
	if err != nil {
		return nil, err
	}
	length := lengthIn(start)
	switch {
	case start[0] != 1:
		return nil, fmt.Errorf("a message began with %#x, where Diameter has its version, 1", start[0])
	case length < diam.HeaderLength || length > MaxMessage || length%4 != 0:
		return nil, fmt.Errorf("a message claimed %d bytes, and must have a multiple of 4 from %d to %d", length, diam.HeaderLength, MaxMessage)
	}
	whole, err := r.buffer.Peek(length)
	if err != nil {
		return nil, err
	}
	defer r.buffer.Discard(length)
	kept := sieve(append(make([]byte, 0, length), whole[:diam.HeaderLength]...), whole[diam.HeaderLength:], 0)
	setLength(kept, len(kept))
	return diam.ReadMessage(bytes.NewReader(kept), dictionary())
}
