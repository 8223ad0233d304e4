package server_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/framed"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/budget"
	"example.com/rulebook/internal/server/servertest"
)

// rude speaks gRPC, but leaves no room for a reply.
type rude struct {
	*http2.Framer
	stream uint32
}

func newRude(w io.Writer) *rude {
	io.WriteString(w, http2.ClientPreface)
	r := &rude{Framer: http2.NewFramer(w, nil)}
	r.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	return r
}

// open begins a call, with more headers as names and values.
func (r *rude) open(path string, more ...string) {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for field := range slices.Chunk(append([]string{
		":method", "POST", ":scheme", "https", ":authority", "a", ":path", path, "content-type", "application/grpc",
	}, more...), 2) {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	r.stream = (r.stream + 1) | 1
	r.WriteHeaders(http2.HeadersFrameParam{StreamID: r.stream, BlockFragment: headers.Bytes(), EndHeaders: true})
}

// call opens one, and sends bytes in frames of a size.
func (r *rude) call(method string, data []byte, frameSize int, end bool) {
	r.open("/rulebook.v1.Rulebook/" + method)
	for frame := range slices.Chunk(data, frameSize) {
		r.WriteData(r.stream, false, frame)
	}
	if end {
		r.WriteData(r.stream, true, nil)
	}
}

// withHeader puts a kind and a length in front, as gRPC does.
func withHeader(kind byte, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(payload))), payload...)
}

func encoded(m proto.Message) []byte {
	payload, _ := proto.Marshal(m)
	return withHeader(0, payload)
}

func calls(n int, method string, data []byte, frameSize int, end bool) func(io.Writer) {
	return func(w io.Writer) {
		r := newRude(w)
		for range n {
			r.call(method, data, frameSize, end)
		}
	}
}

const fullFrame = 16 << 10

var unreadCalls = map[string]int{"unread replies": 32, "unread answers over HTTP/2": 16}

// hoards are the ways of making a replica hold memory. Each takes at least a MiB, and is within the limits for one connection.
func hoards() map[string]func(io.Writer) {
	large := make([]byte, api.MaxMessageBytes)
	most := withHeader(0, large)[:1_000_000]
	unknown := &api.Commands{Commands: slices.Repeat([]*api.Command{{Method: "nope", Json: "{}"}}, api.MaxMessageCommands)}
	return map[string]func(io.Writer){
		"half messages":   calls(128, "Call", most, fullFrame, false),
		"crumbs":          calls(1, "Call", most[:100_000], 1, false),
		"empty calls":     calls(128, "Call", nil, fullFrame, false),
		"unknown methods": calls(8, "Stream", bytes.Repeat(encoded(unknown), 3), fullFrame, false),
		"unread replies":  calls(unreadCalls["unread replies"], "Call", encoded(&api.Command{Method: "pad", Json: `{"amount": 100000}`}), fullFrame, true),
		"calls after their resets": func(w io.Writer) {
			r := newRude(w)
			r.AllowIllegalWrites = true
			for range 128 {
				r.WriteWindowUpdate((r.stream+1)|1, 0) // which gRPC answers by resetting the next stream
				r.call("Call", nil, fullFrame, false)
			}
		},
		"many headers": func(w io.Writer) {
			r := newRude(w)
			for range 20 {
				r.open("/rulebook.v1.Rulebook/Call", slices.Repeat([]string{"x", ""}, 400)...)
			}
		},
		"half bodies over HTTP/2":    posts(128, "add", "{", false),
		"unread answers over HTTP/2": posts(unreadCalls["unread answers over HTTP/2"], "pad", `{"amount": 100000}`, true),
		"half a body": func(w io.Writer) {
			fmt.Fprintf(w, "POST /v1/call/add HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(large), most)
		},
	}
}

// hoard sends its bytes, and closes its channel when the replica closes the connection.
func hoard(conn net.Conn, send func(io.Writer)) <-chan struct{} {
	closed := make(chan struct{})
	go func() {
		io.Copy(io.Discard, conn)
		close(closed)
	}()
	w := bufio.NewWriter(conn)
	send(w)
	w.Flush()
	return closed
}

func metric(t *testing.T, c curl, name string) int {
	metrics := c.want(t, name, "GET /metrics", "")
	value, err := strconv.ParseFloat(regexp.MustCompile(`\n` + name + ` (.*)`).FindStringSubmatch(metrics)[1], 64)
	must(t, err)
	return int(value)
}

// oneRequest is more than it takes to ask what is held.
const oneRequest = 1 << 10

func TestACallerCannotExhaustMemory(t *testing.T) {
	const limit, connections, fit = 4 << 20, 12, 4
	cluster := servertest.Start(t, true, "a")
	all := hoards()
	all[framed.Protocol] = func(w io.Writer) { w.Write(withHeader(0, make([]byte, api.MaxMessageBytes))[1:1_000_000]) }
	for name, send := range all {
		t.Run(name, func(t *testing.T) {
			// A name that is owed many replies is refused. So each such hoard has a name of its own, and all its calls are in before any runs.
			backend, together := server.Backend(cluster.Replicas[0].Node), unreadCalls[name]
			held := detained{backend, make(chan func(), connections*together+1)}
			if together > 0 {
				backend = held
			}
			address := cluster.Beside(t, cluster.Replicas[0], server.Config{Backend: backend, Budget: limit})
			operator := newCurl(t, address, cluster.Credentials(t, "operator").ClientTLS(""))
			var conns []net.Conn
			var closings []<-chan struct{}
			for i := range connections {
				caller := "caller"
				if together > 0 {
					caller = fmt.Sprintf("caller%d-%d", together, i)
					cluster.Admit(t, caller, cluster.Credentials(t, "caller").Grant)
				}
				config := cluster.Credentials(t, caller).ClientTLS("")
				if name == framed.Protocol {
					config.NextProtos = []string{name}
				}
				conn, err := tls.Dial("tcp", address, config)
				must(t, err)
				defer conn.Close()
				conns, closings = append(conns, conn), append(closings, hoard(conn, send))
				held.releaseTogether(together, closings[i])
			}
			go held.releaseAll(t.Context())
			servertest.Eventually(t, "the budget has closed all that do not fit", func() bool {
				closings = slices.DeleteFunc(closings, isClosed)
				return len(closings) <= fit && metric(t, operator, "rulebook_evictions_total") >= connections-fit
			})
			for _, conn := range conns {
				conn.Close()
			}
			servertest.Eventually(t, "nothing is held", func() bool { return metric(t, operator, "rulebook_client_bytes") < oneRequest })
			servertest.Eventually(t, "the replica has got over it", func() bool {
				answer, _ := operator.do("POST /v1/call/get", "{}")
				return strings.HasPrefix(answer, "200")
			})
		})
	}
}

func TestHalfMessagesTakeAboutWhatTheyAreCharged(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	address := cluster.Frugal(t, cluster.Replicas[0], 1<<30)
	operator := newCurl(t, address, cluster.Credentials(t, "operator").ClientTLS(""))
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	const messages, each, awkwardFrame = 64, 1_000_000, 4<<10 + 1
	before := heap()
	conn, err := tls.Dial("tcp", address, cluster.Credentials(t, "caller").ClientTLS(""))
	must(t, err)
	defer conn.Close()
	hoard(conn, calls(messages, "Call", withHeader(0, make([]byte, api.MaxMessageBytes))[:each], awkwardFrame, false))
	servertest.Eventually(t, "all have come", func() bool { return metric(t, operator, "rulebook_client_bytes") > messages*each })
	if taken := heap() - before; taken > 2*messages*each {
		t.Errorf("%d bytes take %d", messages*each, taken)
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// A count that crept up would in the end close honest connections.
func TestHonestClientsGetBackAllThatTheyHeld(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	replica, ctx := cluster.Replicas[0], t.Context()
	operator, err := client.Load(filepath.Join(cluster.Dir, "operator"))
	must(t, err)
	web := newCurl(t, replica.Client, operator.Credentials.ClientTLS(""))
	web2 := speaking(t, 2, replica.Client, operator.Credentials.ClientTLS(""))
	rpc := api.NewRulebookClient(dial(t, cluster, "caller"))
	stream := open(t, rpc)
	c, err := client.New(operator)
	must(t, err)
	defer c.Close()

	for _, command := range []*api.Command{
		{Method: "add", Json: `{"account": "ann", "amount": 1}`},
		{Method: "pad", Json: `{"amount": 100000}`},
		{Method: "nope", Json: "{}" + strings.Repeat(" ", 100_000)},
	} {
		for range 20 {
			rpc.Call(ctx, command)
			web.do("POST /v1/call/"+command.Method, command.Json)
			web2.do("POST /v1/call/"+command.Method, command.Json)
			must(t, stream.Send(&api.Commands{Commands: []*api.Command{command}}))
			_, err := stream.Recv()
			must(t, err)
			_, err = c.Do(ctx, client.Command{Method: "add", Args: &servertest.Change{Account: "ann", Amount: 1}})
			must(t, err)
		}
	}
	_, err = c.Upgrade(ctx, servertest.Module(t, "v2"), client.UpgradeOptions{}, nil)
	must(t, err)
	servertest.Eventually(t, "only the two streams are held", func() bool {
		return metric(t, web, "rulebook_client_bytes") < 2*budget.CallBytes+oneRequest
	})
}

func TestACallerCannotTakeEveryConnection(t *testing.T) {
	const seats = 32
	cluster := servertest.Start(t, true, "a")
	address := cluster.Frugal(t, cluster.Replicas[0], 2*seats*budget.CallBytes)
	caller := cluster.Credentials(t, "caller").ClientTLS("")
	for i := range 2 * seats {
		if _, err := newCurl(t, address, caller).do("GET /livez", ""); (err == nil) != (i < seats) {
			t.Fatalf("connection %d of a caller who is alone got %v", i+1, err)
		}
	}
	newCurl(t, address, cluster.Credentials(t, "operator").ClientTLS("")).want(t, "200", "POST /v1/call/get", "{}")
}

func TestLargeRepliesWaitOnlyIfThereIsRoom(t *testing.T) {
	const calls, size, room = 700, 100_000, 64 << 20
	n := servertest.Start(t, false, "a").Replicas[0].Node
	pad := func(id command.ID, bytes int) []byte {
		args, err := n.Catalog().Active().Description.Find("pad").Args.FromJSON(nil, fmt.Appendf(nil, `{"amount": %d}`, bytes))
		must(t, err)
		return (&command.Command{ID: id, Deadline: n.Now().Add(5 * time.Minute).UnixNano(), Body: command.Call{Method: "pad", Args: args}}).Append(nil)
	}
	type answer struct {
		machine.Receipt
		err error
	}
	// atOnce submits from the replica's loop, so that the commands share a batch. It tries again if a slow machine stops serving.
	atOnce := func(commands ...[]byte) (answers []answer) {
		servertest.Eventually(t, "the replica has served", func() bool {
			heard := make(chan answer, len(commands))
			n.Submit(command.Encode(command.Ping{}), func(machine.Receipt, error) {
				for _, c := range commands {
					n.Submit(c, func(r machine.Receipt, err error) { heard <- answer{r, err} })
				}
			})
			answers = nil
			for range commands {
				answers = append(answers, <-heard)
			}
			return answers[0].err == nil
		})
		return answers
	}

	late := pad(command.ID{1}, size)
	answers := atOnce(append(slices.Repeat([][]byte{pad(command.ID{}, size)}, calls), late, pad(command.ID{}, 100))...)
	fit := room / len(answers[0].Reply)
	for i, a := range answers[:calls+1] {
		why, _ := errors.AsType[*replica.Unserved](a.err)
		if dropped := why != nil && why.Code == api.CodeOverloaded && why.Unknown; dropped != (i >= fit) || !dropped && len(a.Reply) < size {
			t.Fatalf("call %d got %d bytes and %v, with room for %d", i+1, len(a.Reply), a.err, fit)
		}
	}
	small := answers[calls+1]
	if small.err != nil || len(small.Reply) < 100 {
		t.Fatalf("a small reply was dropped: %v", small.err)
	}
	if again := atOnce(late)[0]; again.Index >= small.Index || len(again.Reply) < size {
		t.Fatalf("a resend got index %d and %d bytes, and not the first receipt", again.Index, len(again.Reply))
	}
}
