package server_test

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/server/servertest"
)

// framedConn speaks the framed protocol as docs/grpc.md describes it, with none of our code for it.
type framedConn struct{ *tls.Conn }

func dialFramed(t testing.TB, c *servertest.Cluster, name string) framedConn {
	config := c.Credentials(t, name).ClientTLS("")
	config.NextProtos = []string{"rulebook/1"}
	conn, err := tls.Dial("tcp", c.Replicas[0].Client, config)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return framedConn{conn}
}

func (c framedConn) sendBytes(message []byte) {
	c.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...))
}

func (c framedConn) send(m *api.Commands) {
	message, _ := proto.Marshal(m)
	c.sendBytes(message)
}

func (c framedConn) receive() (*api.Answers, error) {
	var length uint32
	if err := binary.Read(c, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	message, m := make([]byte, length), new(api.Answers)
	_, err := io.ReadFull(c, message)
	return m, errors.Join(err, proto.Unmarshal(message, m))
}

// await returns the first message that is wanted.
func (c framedConn) await(t *testing.T, wanted func(*api.Answers) bool) *api.Answers {
	t.Helper()
	for {
		m, err := c.receive()
		if must(t, err); wanted(m) {
			return m
		}
	}
}

func hasPong(m *api.Answers) bool { return m.Pong != nil }
func hasEnd(m *api.Answers) bool  { return m.End != nil }

func TestTheFramedProtocolAsItIsDocumented(t *testing.T) {
	conn := dialFramed(t, servertest.Start(t, true, "a"), "caller")
	conn.send(&api.Commands{Ping: 7})
	first := conn.await(t, hasPong)
	if pong := first.Pong; pong.Tag != 7 || pong.Index == 0 || pong.Time == 0 || first.Descriptions[pong.Version] == nil {
		t.Fatalf("a ping got %v", first)
	}
	conn.send(&api.Commands{Commands: []*api.Command{{Tag: 1, Method: "add", Json: `{"account": "ann", "amount": 5}`}}})
	answer := conn.await(t, func(m *api.Answers) bool { return len(m.Answers) > 0 }).Answers[0]
	if answer.Tag != 1 || answer.Index <= first.Pong.Index || answer.Json != `{"balance":5}` {
		t.Errorf("a command got %v", answer)
	}
}

func TestAFramedConnectionEndsWithItsReason(t *testing.T) {
	c := servertest.Start(t, true, "a", "b", "c")
	before := dialFramed(t, c, "caller")
	before.send(&api.Commands{Ping: 1})
	before.await(t, hasPong)
	_, err := clientAs(t, c, "operator").Revoke(t.Context(), "caller")
	must(t, err)
	io.Copy(io.Discard, before) // which ends only when the replica hangs up
	after := dialFramed(t, c, "caller")
	after.send(&api.Commands{Ping: 1, WantPulse: true})
	if m, err := after.receive(); m.GetEnd().GetCode() != protocol.Revoked {
		t.Errorf("a revoked caller was first told %v, %v", m, err)
	}

	crowded := dialFramed(t, c, "operator")
	crowded.send(&api.Commands{Commands: commandsOf(api.MaxMessageCommands + 1)})
	if end := crowded.await(t, hasEnd).End; end.Code != api.CodeTooLarge {
		t.Errorf("too many commands ended with %v", end)
	}
}

func commandsOf(count int) (commands []*api.Command) {
	for range count {
		commands = append(commands, new(api.Command))
	}
	return commands
}

// FuzzFramed sends one message. If it is well formed, each of its commands gets just one answer, and its ping a pong.
// If not, none does, and the connection ends.
func FuzzFramed(f *testing.F) {
	add := &api.Command{Tag: 1, Method: "add", Json: `{"account": "ann", "amount": 5}`, Id: []byte("0123456789abcdef")}
	f.Add(encoded(&api.Commands{Commands: []*api.Command{add, add, {Tag: 3}}, WantPulse: true, Ping: 1})[5:])
	f.Add([]byte{10, 9})
	c := servertest.Start(f, true, "a")
	f.Fuzz(func(t *testing.T, message []byte) {
		commands, owed, pongs := new(api.Commands), map[uint64]int{}, 1
		wellFormed := proto.Unmarshal(message, commands) == nil
		if len(commands.Commands) > api.MaxMessageCommands {
			return // FuzzCodec sees to those.
		}
		for _, command := range commands.Commands {
			owed[command.Tag]++
		}
		if commands.Ping != 0 {
			pongs++
		}
		conn := dialFramed(t, c, "caller")
		conn.sendBytes(message)
		conn.send(&api.Commands{Ping: 1})
		for len(owed) > 0 || pongs > 0 {
			m, err := conn.receive()
			if err != nil && !wellFormed {
				return
			}
			if err != nil || !wellFormed && (hasPong(m) || len(m.Answers) > 0) {
				t.Fatalf("got %v and %v, with these unanswered: %v", m, err, owed)
			}
			if hasPong(m) {
				pongs--
			}
			for _, a := range m.Answers {
				if owed[a.Tag]--; owed[a.Tag] < 0 {
					t.Fatalf("got %v", a)
				} else if owed[a.Tag] == 0 {
					delete(owed, a.Tag)
				}
			}
		}
	})
}

func TestAFramedCallerThatReadsNothingHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	args, err := c.Replicas[0].Node.Catalog().Active().Description.Find("pad").Args.FromJSON(nil, []byte(`{"amount": 30000}`))
	must(t, err)
	const calls = 250 // whose replies are more than the sockets hold
	deaf, other := dialFramed(t, c, "caller"), dialFramed(t, c, "caller")
	for tag := range uint64(calls) {
		call := &api.Commands{Commands: []*api.Command{{Tag: tag, Method: "pad", Arguments: args}}}
		deaf.send(call)
		other.send(call)
		other.await(t, func(m *api.Answers) bool { return len(m.Answers) > 0 })
	}
	answered := map[uint64]bool{}
	deaf.await(t, func(m *api.Answers) bool {
		for _, a := range m.Answers {
			answered[a.Tag] = true
		}
		return len(answered) == calls
	})
}
