package wan

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
)

// The links run in a process of their own, so that the drill's collector and
// scheduler add nothing to their delays. It is told what to do through a pipe.
type request struct {
	Open      *Route
	Cut, Mend []string // addresses of links
}

// Serve runs links for a Network at the other end of in and out, until in ends.
func Serve(in io.Reader, out io.Writer) error {
	links := map[string]*Link{}
	requests, replies := json.NewDecoder(in), json.NewEncoder(out)
	for {
		var r request
		if err := requests.Decode(&r); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var opened string
		if r.Open != nil {
			link, err := Listen(*r.Open)
			if err != nil {
				return err
			}
			defer link.Close()
			opened = link.Addr()
			links[opened] = link
		}
		for _, addr := range r.Cut {
			links[addr].Cut()
		}
		for _, addr := range r.Mend {
			links[addr].Mend()
		}
		if err := replies.Encode(opened); err != nil {
			return err
		}
	}
}

// Network controls the links that Serve runs.
type Network struct {
	mu       sync.Mutex
	requests *json.Encoder
	replies  *json.Decoder
}

// Connect returns the Network that writes to Serve's in and reads from its out.
func Connect(in io.Writer, out io.Reader) *Network {
	return &Network{requests: json.NewEncoder(in), replies: json.NewDecoder(out)}
}

// Open opens a link, and returns its address.
func (n *Network) Open(route Route) (string, error) { return n.ask(request{Open: &route}) }

// Cut cuts the links with these addresses.
func (n *Network) Cut(links []string) error {
	_, err := n.ask(request{Cut: links})
	return err
}

// Mend undoes a Cut.
func (n *Network) Mend(links []string) error {
	_, err := n.ask(request{Mend: links})
	return err
}

func (n *Network) ask(r request) (reply string, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err = n.requests.Encode(r); err == nil {
		err = n.replies.Decode(&reply)
	}
	if err != nil {
		return "", fmt.Errorf("the process that delays the network has stopped: %w", err)
	}
	return reply, nil
}
