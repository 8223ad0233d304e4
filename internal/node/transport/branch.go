package transport

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/cluster"
)

// A branch is a connection that an observer opens to a replica, with frames
// both ways. It is made on demand and never mended: the tree above sends often
// enough to keep the ones that it wants, and asks again.
const (
	branchPurpose = "branch"
	branchSilence = 3 * time.Second
	branchBuffer  = 32 << 10
)

// Branches receives what comes over the branches in one direction.
type Branches struct {
	// OnMessage owns frame. It may block, which holds back that branch only.
	OnMessage func(name string, frame []byte)
	// OnLost reports that a branch has ended, or could not be opened.
	OnLost func(name string)
}

// branches holds the open ones in one direction, by the name at the other end.
type branches struct {
	mu     sync.Mutex
	byName map[string]*branch
}

type branch struct {
	outbox
	ctx context.Context
	end context.CancelFunc
}

func (m *Mesh) newBranch() *branch {
	b := &branch{outbox: outbox{open: true, filled: make(chan struct{}, 1)}}
	b.ctx, b.end = context.WithCancel(m.ctx)
	return b
}

// SendUp queues a frame for a replica that may feed this observer, and opens a
// branch if there is none. It never blocks.
func (m *Mesh) SendUp(to cluster.Replica, frame []byte) {
	m.up.mu.Lock()
	defer m.up.mu.Unlock()
	b := m.up.byName[to.Name]
	if b == nil && m.ctx.Err() == nil {
		b = m.newBranch()
		m.up.byName[to.Name] = b
		m.running.Go(func() {
			if c, err := m.dial(b.ctx, to, branchPurpose); err == nil {
				m.runBranch(b, c, to.Name, m.config.Parents)
			} else if m.ctx.Err() == nil {
				m.complain("cannot reach a replica to feed this one", "peer", to.Name, "error", err)
			}
			m.up.forget(b, to.Name, m.config.Parents)
		})
	}
	if b != nil {
		b.put(frame)
	}
}

// SendDown queues a frame for an observer, if it has a branch to this replica. It never blocks.
func (m *Mesh) SendDown(name string, frame []byte) {
	m.down.mu.Lock()
	defer m.down.mu.Unlock()
	if b := m.down.byName[name]; b != nil {
		b.put(frame)
	}
}

// serveBranch runs an observer's new branch, in place of any older one.
func (m *Mesh) serveBranch(name string, c *conn) {
	b := m.newBranch()
	m.down.mu.Lock()
	if old := m.down.byName[name]; old != nil {
		old.end()
	}
	m.down.byName[name] = b
	m.down.mu.Unlock()
	m.runBranch(b, c, name, m.config.Children)
	m.down.forget(b, name, m.config.Children)
}

func (bs *branches) forget(b *branch, name string, to Branches) {
	b.end()
	bs.mu.Lock()
	newest := bs.byName[name] == b
	if newest {
		delete(bs.byName, name)
	}
	bs.mu.Unlock()
	if newest {
		to.OnLost(name)
	}
}

// runBranch carries frames until the connection fails or falls silent.
func (m *Mesh) runBranch(b *branch, c *conn, name string, to Branches) {
	group, ctx := errgroup.WithContext(b.ctx)
	context.AfterFunc(ctx, c.abandon)
	w := newWriter(c, branchBuffer)
	group.Go(func() error { return b.write(ctx, c, w) })
	group.Go(func() error {
		return m.readFrames(c, branchBuffer, branchSilence, func(frame []byte) { to.OnMessage(name, frame) })
	})
	group.Wait()
}
