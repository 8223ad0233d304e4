// Package diameter is the base protocol of RFC 6733, as far as credit control needs it: connections
// over TCP or TLS, the capabilities exchange, watchdogs and disconnects.
//
// Messages stay in the form in which they are sent. go-diameter gives the codes and the header, and tests hold the
// rest to its reading. Its AVPs cost several allocations each, and its server answers no disconnect,
// sends no watchdog, makes a system call for every answer, and stops reading when busy.
package diameter

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"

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

// A Message is a request or an answer.
type Message struct {
	Header diam.Header // whose length is not kept up to date: see Len
	AVP    AVPs
	// DecodeErr is set if the message was read, and some AVP was malformed.
	DecodeErr error
	malformed AVP // stands for the first such one
}

// usualLength is room for most of the messages that are made here.
const usualLength = 448

// Request starts a request. A session's id comes first, unless it is empty.
func (n Node) Request(command, application uint32, session string) *Message {
	m := &Message{AVP: make(AVPs, 0, usualLength), Header: diam.Header{
		Version: 1, CommandFlags: diam.RequestFlag, CommandCode: command, ApplicationID: application, HopByHopID: rand.Uint32(), EndToEndID: rand.Uint32(),
	}}
	if session != "" {
		m.Add(SessionID.Text(session))
	}
	m.Add(OriginHost.Text(n.Host), OriginRealm.Text(n.Realm))
	return m
}

// Answer starts the answer to a request, with all that it must copy from there (RFC 6733, section 6.2).
func (n Node) Answer(request *Message, result uint32) *Message {
	m := &Message{Header: request.Header, AVP: make(AVPs, 0, usualLength)}
	m.Header.CommandFlags &= diam.ProxiableFlag
	if result/1000 == 3 {
		m.Header.CommandFlags |= diam.ErrorFlag
	}
	m.Add(request.AVP.Find(SessionID), ResultCode.Number(uint64(result)), OriginHost.Text(n.Host), OriginRealm.Text(n.Realm))
	for info := range request.AVP.All(ProxyInfo) {
		m.Add(info)
	}
	if result == diam.InvalidAVPLenght {
		m.Add(FailedAVP.Group(request.malformed))
	}
	return m
}

// Add appends AVPs.
func (m *Message) Add(avps ...AVP) {
	for _, v := range avps {
		m.AVP = append(m.AVP, v...)
	}
}

// Len returns the message's bytes.
func (m *Message) Len() int { return diam.HeaderLength + len(m.AVP) }

// Append appends the message as it is sent.
func (m *Message) Append(b []byte) []byte {
	var encoded [diam.HeaderLength]byte
	header := m.Header
	header.MessageLength = uint32(m.Len())
	header.SerializeTo(encoded[:])
	return append(append(b, encoded[:]...), m.AVP...)
}

// WriteTo sends the message in one write.
func (m *Message) WriteTo(w io.Writer) (int64, error) {
	n, err := w.Write(m.Append(nil))
	return int64(n), err
}

func isRequest(m *Message) bool { return m.Header.CommandFlags&diam.RequestFlag != 0 }

// A Reader reads the messages of a stream.
type Reader struct {
	buffer *bufio.Reader
	sieve  *sieve
}

// NewReader returns a Reader, which reads ahead.
func NewReader(stream io.Reader) Reader {
	return Reader{bufio.NewReaderSize(stream, MaxMessage), new(sieve)}
}

// Read reads one message, less the AVPs that were never defined. After an error, nobody can tell where the next would begin.
// A message whose header is sound and whose AVPs are not is returned with its DecodeErr set.
func (r Reader) Read() (*Message, error) {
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
	*r.sieve = sieve{kept: r.sieve.kept[:0]}
	r.sieve.sift(whole[diam.HeaderLength:], 0)
	m := &Message{AVP: bytes.Clone(r.sieve.kept), DecodeErr: r.sieve.err, malformed: r.sieve.malformed}
	return m, m.Header.DecodeFromBytes(whole)
}
