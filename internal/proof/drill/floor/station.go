package floor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"example.com/rulebook/internal/proof/drill/stream"
)

// Station plays one part in the floor's probes.
type Station struct {
	// Drill is the address at which the drill gathers its stations.
	Drill string
	// Voter names the voter whose machine this is. If it is empty, the station is a caller at Site.
	Voter, Site string
	// Port is where a voter's station listens, on the address from which it reaches the drill. With 0 it takes any.
	Port int
}

// Run waits for the drill, and plays its part until the drill hangs up.
func (s Station) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := stream.Reach(ctx, s.Drill)
	if err != nil {
		return err
	}
	play := s.call
	if s.Voter != "" {
		play = s.vote
	}
	if err := play(ctx, newControl(conn)); !errors.Is(err, io.EOF) {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// join says hello, and connects to the stations that the drill names.
func join(ctx context.Context, drill control, h hello) (self uint8, peers []*link, err error) {
	var p plan
	if err := errors.Join(drill.Encode(h), drill.Decode(&p)); err != nil {
		return 0, nil, fmt.Errorf("the checker sent no plan, so see that this is the address of its --floor: %v", err)
	}
	if p.Refusal != "" || len(p.Peers) == 0 {
		return 0, nil, fmt.Errorf("the checker refused this station: %s", p.Refusal)
	}
	if peers, err = dialAll(ctx, p.Peers); err != nil {
		return 0, nil, fmt.Errorf("reaching a voter's station: %w", err)
	}
	return p.Self, peers, drill.Encode(report{})
}

func (s Station) listen(drill control) (net.Listener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: drill.LocalAddr().(*net.TCPAddr).IP, Port: s.Port})
}
