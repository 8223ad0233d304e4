package client

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/rulebook/api"
)

const (
	// A message closes once it holds this much, so that it stays under the replica's limit.
	messageBytes    = api.MaxMessageBytes / 4
	commandOverhead = 64
	// maxCommandBytes is well beyond what a cluster takes, and fits in any message.
	maxCommandBytes = api.MaxMessageBytes / 2
	maxAnswersBytes = 64 << 20
)

// link is one connection to one replica, with its stream. A link that fails is
// dropped, never repaired. The fields from queue on are guarded by the client's lock.
type link struct {
	replica Replica
	rpc     api.RulebookClient
	ctx     context.Context
	close   context.CancelFunc
	wake    chan struct{} // tells the writer that there is something to send

	queue     []*call
	wantPulse bool
	waiting   int // calls and requests that could go elsewhere
	lent      int // requests that are for this replica alone
	usedAt    time.Time
	health
}

// linkTo returns the link to a replica, and opens one if need be.
func (c *Client) linkTo(replica Replica) *link {
	l := c.links[replica.Name]
	if l == nil {
		l = &link{replica: replica, wake: make(chan struct{}, 1)}
		l.ctx, l.close = context.WithCancel(c.ctx)
		conn := c.newConn(replica)
		l.rpc = api.NewRulebookClient(conn)
		c.links[replica.Name] = l
		go c.run(l, conn)
	}
	l.usedAt = time.Now()
	return l
}

func (c *Client) newConn(replica Replica) *grpc.ClientConn {
	security := insecure.NewCredentials()
	if own := c.config.Credentials; own != nil {
		name := replica.Name
		if _, listed := own.File.Find(name); !listed {
			name = ""
		}
		security = credentials.NewTLS(own.ClientTLS(name))
	}
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return c.config.Dial(ctx, replica) }
	conn, err := grpc.NewClient("passthrough:///rulebook",
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(security),
		grpc.WithStaticStreamWindowSize(api.WindowBytes),
		grpc.WithStaticConnWindowSize(api.WindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxAnswersBytes)),
		grpc.WithDisableRetry())
	if err != nil {
		panic(err) // It checks only the target and the options, which are fixed.
	}
	return conn
}

// run reads a link's stream until it fails.
func (c *Client) run(l *link, conn *grpc.ClientConn) {
	defer conn.Close()
	stream, err := l.rpc.Stream(l.ctx)
	if err == nil {
		go c.write(l, stream)
	}
	for message := new(api.Answers); err == nil; {
		if err = stream.RecvMsg(message); err == nil {
			err = c.receive(l, message)
		}
	}
	c.mu.Lock()
	defer c.unlock()
	c.drop(l, l.unreachable(err))
}

func (c *Client) receive(l *link, message *api.Answers) error {
	for version, encoded := range message.Descriptions {
		if _, err := c.descriptions.add(version, encoded); err != nil {
			return err
		}
	}
	now := time.Now()
	c.mu.Lock()
	defer c.unlock()
	l.heard(now, message)
	if message.Time != 0 {
		c.clusterTime, c.learnedAt = message.Time, now
		c.serves(l)
	}
	for _, a := range message.Answers {
		if k := c.calls[a.Tag]; k != nil && k.link == l {
			c.waits.note(now, now.Sub(k.sentAt))
			c.answered(k, a, now)
		}
	}
	return nil
}

func (l *link) enqueue(k *call) {
	k.stage, k.link, k.sentAt = queued, l, time.Now()
	l.queue = append(l.queue, k)
	l.await(k.sentAt)
	l.signal()
}

// await counts one more thing that waits on this link.
func (l *link) await(now time.Time) {
	if l.waiting == 0 {
		l.health = health{answeredAt: now}
	}
	l.waiting++
	l.usedAt = now
}

func (l *link) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// write sends whatever is queued whenever the stream can take it. Under load
// commands share messages, and when idle none waits for a timer.
func (c *Client) write(l *link, stream api.Rulebook_StreamClient) {
	message := new(api.Commands)
	for {
		select {
		case <-l.wake:
		case <-l.ctx.Done():
			return
		}
		c.mu.Lock()
		l.fill(message)
		c.mu.Unlock()
		if len(message.Commands) == 0 && !message.WantPulse {
			continue
		}
		if stream.Send(message) != nil {
			return // The reader learns why.
		}
		clear(message.Commands)
	}
}

// fill moves queued calls into a message. From then on, they may run.
func (l *link) fill(message *api.Commands) {
	message.Commands, message.WantPulse, l.wantPulse = message.Commands[:0], l.wantPulse, false
	taken := 0
	for size := 0; taken < len(l.queue) && size < messageBytes; taken++ {
		if k := l.queue[taken]; k.link == l {
			k.stage = sent
			message.Commands = append(message.Commands, &k.message)
			size += sizeOf(&k.message)
		}
	}
	left := copy(l.queue, l.queue[taken:])
	clear(l.queue[left:])
	if l.queue = l.queue[:left]; left > 0 {
		l.signal()
	}
}

func sizeOf(m *api.Command) int {
	return commandOverhead + len(m.Method) + len(m.Arguments)
}

// drop closes a link, and sends its calls elsewhere.
func (c *Client) drop(l *link, why *Error) {
	if c.links[l.replica.Name] != l || c.ctx.Err() != nil {
		return
	}
	l.close()
	delete(c.links, l.replica.Name)
	if l == c.current {
		c.startSearch()
		c.current, c.trouble = nil, why
	}
	for _, k := range c.calls {
		if k.link != l {
			continue
		}
		c.cutOff(k, why)
		if k.command.Once {
			c.fail(k, why)
		} else {
			c.dispatch(k)
		}
	}
}
