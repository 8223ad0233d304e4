package diameter

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
)

var gateway, pgw = Node{"gy.example.net", "example.net"}, Node{"pgw.example.net", "example.net"}

// serve starts a server that grants every request, and panics at the session "panic".
func serve(t *testing.T, s *Server, secure *tls.Config) (address string, stop func()) {
	s.Node, s.Log = gateway, slog.New(slog.DiscardHandler)
	s.Handle = func(from *Conn, m *Message) {
		if m.AVP.Text(SessionID) == "panic" {
			panic("a bug")
		}
		from.Send(gateway.Answer(m, diam.Success))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() { s.Serve(ctx, listener); close(done) }()
	t.Cleanup(func() { stop(); <-done })
	return listener.Addr().String(), stop
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A wire is a client that does nothing by itself.
type wire struct {
	*testing.T
	net.Conn
	reader Reader
}

func dial(t *testing.T, address string) wire {
	socket, err := net.Dial("tcp", address)
	must(t, err)
	t.Cleanup(func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(2 * time.Minute))
	return wire{t, socket, NewReader(socket)}
}

func greeting(from Node, application uint64) *Message {
	m := from.Request(diam.CapabilitiesExchange, 0, "")
	m.Add(AuthApplicationID.Number(application))
	return m
}

func connect(t *testing.T, address string) wire {
	w := dial(t, address)
	w.ask(greeting(pgw, Application), diam.Success)
	return w
}

func (w wire) next() *Message {
	w.Helper()
	m, err := w.reader.Read()
	must(w.T, err)
	return m
}

func (w wire) ask(request *Message, result uint32) *Message {
	w.Helper()
	_, err := request.WriteTo(w)
	must(w.T, err)
	answer := w.next()
	if got := binary.BigEndian.Uint32(answer.AVP.Find(ResultCode).Data()); got != result || answer.Header.HopByHopID != request.Header.HopByHopID {
		w.Fatalf("wanted result %d to %v, and got %v", result, request.Header, answer)
	}
	return answer
}

func (w wire) isClosed() {
	w.Helper()
	if m, err := w.reader.Read(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		w.Fatalf("the connection is still open: %v, %v", m, err)
	}
}

func ccr(session string) *Message { return pgw.Request(diam.CreditControl, Application, session) }

func TestOnlyListedPeersOfCreditControlAreAdmitted(t *testing.T) {
	var here, elsewhere Peer
	must(t, errors.Join(here.UnmarshalText([]byte("PGW.example.net@127.0.0.0/8")), elsewhere.UnmarshalText([]byte("ims.example.net@192.0.2.1"))))
	address, _ := serve(t, &Server{Peers: []Peer{here, elsewhere}}, nil)
	dial(t, address).ask(greeting(pgw, relay), diam.Success)
	for result, request := range map[uint32]*Message{
		diam.UnknownPeer:         greeting(Node{Host: "ims.example.net"}, Application),
		diam.NoCommonApplication: greeting(pgw, diam.GX_CHARGING_CONTROL_APP_ID),
		diam.MissingAVP:          greeting(Node{}, Application),
	} {
		w := dial(t, address)
		w.ask(request, result)
		w.isClosed()
	}
	rude := dial(t, address)
	ccr("first").WriteTo(rude)
	rude.isClosed()
}

func certificate(t *testing.T, name string, trusted *x509.CertPool) tls.Certificate {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	leaf, err := x509.ParseCertificate(der)
	must(t, err)
	trusted.AddCert(leaf)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
}

func TestACertificateMustNameItsPeer(t *testing.T) {
	trusted := x509.NewCertPool()
	own, peer := certificate(t, gateway.Host, trusted), certificate(t, pgw.Host, trusted)
	address, _ := serve(t, new(Server), &tls.Config{Certificates: []tls.Certificate{own}, ClientCAs: trusted, ClientAuth: tls.RequireAndVerifyClientCert})
	open := func(as Node) error {
		socket := tls.Client(dial(t, address).Conn, &tls.Config{Certificates: []tls.Certificate{peer}, RootCAs: trusted, ServerName: gateway.Host})
		_, err := Open(t.Context(), socket, as, DefaultWatchdog)
		return err
	}
	must(t, open(pgw))
	if err := open(Node{Host: "ims.example.net"}); err == nil || !strings.Contains(err.Error(), "3010") {
		t.Errorf("an impostor got %v", err)
	}
}

func TestAnAnswerCopiesWhatAgentsNeed(t *testing.T) {
	address, _ := serve(t, new(Server), nil)
	request := ccr("s")
	request.Header.CommandFlags |= diam.ProxiableFlag | diam.RetransmittedFlag
	request.Add(ProxyInfo.Text("first"), ProxyInfo.Text("second"))
	w := connect(t, address)
	answer := w.ask(request, diam.Success)
	var proxies string
	for info := range answer.AVP.All(ProxyInfo) {
		proxies += string(info.Data())
	}
	if answer.Header.CommandFlags != diam.ProxiableFlag || AVP(answer.AVP).id().code != SessionID.Code || proxies != "firstsecond" {
		t.Errorf("the answer is %v", answer)
	}
	if flags := w.ask(pgw.Request(diam.ReAuth, Application, "s"), diam.CommandUnsupported).Header.CommandFlags; flags != diam.ErrorFlag {
		t.Errorf("a protocol error has the flags %#x", flags)
	}
	w.ask(pgw.Request(diam.CreditControl, diam.GX_CHARGING_CONTROL_APP_ID, "s"), diam.ApplicationUnsupported)
	w.ask(pgw.Request(diam.DeviceWatchdog, 0, ""), diam.Success)
}

func TestASilentPeerIsProbedAndThenDropped(t *testing.T) {
	address, _ := serve(t, &Server{Watchdog: time.Second}, nil)
	w := connect(t, address)
	if probe := w.next(); probe.Header.CommandCode != diam.DeviceWatchdog || !isRequest(probe) {
		t.Fatalf("got %v", probe)
	}
	w.isClosed()
}

func TestEitherEndMayDisconnect(t *testing.T) {
	address, stop := serve(t, new(Server), nil)
	leaving, staying := connect(t, address), connect(t, address)
	leaving.ask(pgw.Request(diam.DisconnectPeer, 0, ""), diam.Success)
	leaving.isClosed()
	stop()
	request := staying.next()
	if request.Header.CommandCode != diam.DisconnectPeer || !request.AVP.Has(disconnectCause) {
		t.Fatalf("got %v", request)
	}
	pgw.Answer(request, diam.Success).WriteTo(staying)
	staying.isClosed()
}

func TestOnePeerCannotHarmAnother(t *testing.T) {
	address, _ := serve(t, new(Server), nil)
	good := connect(t, address)
	panics := ccr("panic").Append(nil)
	for _, bytes := range []string{"GET / HTTP/1.1\r\n\r\n", "\x01\xff\xff\xfc", "\x01\x00\x00\x04", "\x01\x00\x00\x15", string(panics)} {
		bad := connect(t, address)
		bad.Write([]byte(bytes))
		bad.isClosed()
		good.ask(ccr("s"), diam.Success)
	}

	// One that never reads is held back, long before its answers could fill the memory.
	deaf := connect(t, address)
	large := ccr(strings.Repeat("x", 60_000)).Append(nil)
	for sent := 0; ; sent += len(large) {
		deaf.Conn.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
		if _, err := deaf.Write(large); err != nil {
			break
		}
		if sent > 256<<20 {
			t.Fatal("the server keeps reading from a peer that reads nothing")
		}
	}
	good.ask(ccr("s"), diam.Success)
}

func TestStrangersCannotKeepAPeerOut(t *testing.T) {
	address, _ := serve(t, &Server{}, nil)
	peer, oldest := connect(t, address), dial(t, address)
	began := time.Now()
	for range mostStrangers {
		dial(t, address)
	}
	connect(t, address).ask(ccr("new"), diam.Success)
	peer.ask(ccr("old"), diam.Success)
	// On a machine so slow that the greeting's time has run out, this shows nothing, and passes.
	if time.Since(began) < greetingTime/2 {
		oldest.SetDeadline(began.Add(greetingTime * 3 / 4))
		oldest.isClosed()
	}
}
