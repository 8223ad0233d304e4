package node

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/size"
)

// programs compiles each module once, whichever lane asks first.
type programs struct {
	mu        sync.Mutex
	byHash    map[protocol.Hash]*program
	rehearsed []protocol.Hash // Keep spares these
}

type program struct {
	*sandbox.Program
	err  error
	done chan struct{}
}

func newPrograms() *programs { return &programs{byHash: map[protocol.Hash]*program{}} }

func (ps *programs) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	ps.mu.Lock()
	p, started := ps.byHash[h]
	if !started {
		p = &program{done: make(chan struct{})}
		ps.byHash[h] = p
	}
	ps.mu.Unlock()
	if !started {
		// Half of the cores stay free for commands.
		options := sandbox.Options{Spares: workers(), Workers: min(max(size.Cores()/2, 1), 4)}
		size.Beside(options.Workers, func() { p.Program, p.err = sandbox.Load(wasm, options) })
		if _, refused := errors.AsType[*sandbox.Refusal](p.err); p.err != nil && !refused {
			ps.mu.Lock()
			delete(ps.byHash, h) // the host's trouble may pass
			ps.mu.Unlock()
		}
		close(p.done)
	}
	<-p.done
	return p.Program, p.err
}

func (ps *programs) Keep(modules []protocol.Hash) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for h, p := range ps.byHash {
		select {
		case <-p.done:
		default:
			continue
		}
		if !slices.Contains(modules, h) && !slices.Contains(ps.rehearsed, h) {
			if delete(ps.byHash, h); p.Program != nil {
				p.Close()
			}
		}
	}
}

// failureLog shows the operator what failing rules printed, at most once a second.
type failureLog struct {
	log     *slog.Logger
	next    time.Time
	skipped int
}

func newFailureLog(log *slog.Logger) *failureLog { return &failureLog{log: log} }

func (f *failureLog) note(index uint64, method, reason string, printed []byte) {
	now := time.Now()
	if now.Before(f.next) {
		f.skipped++
		return
	}
	f.log.Warn("the rules failed a command", "index", index, "method", method, "reason", reason,
		"printed", string(printed), "others_not_logged", f.skipped)
	f.next, f.skipped = now.Add(time.Second), 0
}
