package floor

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/rig/clock"
)

// A caller sends probes in an open loop, to each of its relays in turn. As for a command, a wait starts when the probe was due.
type caller struct {
	schedule
	start time.Time

	mu    sync.Mutex
	waits []time.Duration
}

func (s Station) call(ctx context.Context, drill control) error {
	_, relays, err := join(ctx, drill, hello{Site: s.Site})
	if err != nil {
		return err
	}
	c := new(caller)
	if err := drill.Decode(&c.schedule); err != nil {
		return err
	}
	c.start, c.waits = time.Now().Add(c.StartsIn), slices.Repeat([]time.Duration{figures.Forever}, c.probes())
	ctx, hungUp := context.WithCancelCause(ctx)
	go func() {
		io.Copy(io.Discard, drill.Conn)
		hungUp(io.EOF)
	}()
	for _, relay := range relays {
		go relay.receive(c.answered)
	}
	if err := c.probe(ctx, relays); err != nil {
		return err
	}
	if err := drill.Encode(report{c.awaitAnswers(ctx)}); err != nil {
		return err
	}
	<-ctx.Done() // so that the drill can still see what this process has used
	return context.Cause(ctx)
}

func (c *caller) probe(ctx context.Context, relays []*link) error {
	sleeper, err := clock.NewSleeper()
	if err != nil {
		return err
	}
	defer sleeper.Close()
	for n := 0; n < c.probes() && ctx.Err() == nil; n++ {
		sleeper.Sleep(time.Until(c.start.Add(c.due(n))))
		relays[n%len(relays)].send(message{leg: toRelay, number: uint32(n)})
	}
	return context.Cause(ctx)
}

func (c *caller) answered(m message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := int(m.number); n < len(c.waits) {
		c.waits[n] = time.Since(c.start) - c.due(n)
	}
}

func (c *caller) awaitAnswers(ctx context.Context) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		over := clock.Wait(ctx, 10*period) != nil
		c.mu.Lock()
		waits := slices.Clone(c.waits)
		c.mu.Unlock()
		if over || !slices.Contains(waits, figures.Forever) {
			return waits
		}
	}
}
