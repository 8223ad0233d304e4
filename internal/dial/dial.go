// Package dial opens TCP connections, in spite of a dead name server, or an address that is dead or mute.
//
// It may try an address that a name has just ceased to stand for. TLS then shows that another machine is there.
package dial

import (
	"cmp"
	"context"
	"net"
	"time"
)

// nextAfter is how long one of a name's addresses is tried alone.
const nextAfter = 250 * time.Millisecond

var system = &names{lookUp: net.DefaultResolver.LookupHost, latest: map[string]*query{}}

// TCP connects to host:port. If the name's first look-up outlasts ctx, a later call has its result.
func TCP(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := system.resolve(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err} // by this type, Kafka's client knows to try another broker
	}
	return firstOf(ctx, mutes.inOrder(addresses, port), func(ctx context.Context, ip string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
	})
}

// Learn waits for this process's first look-up of the name in host:port, unless that has ended.
// It is for a caller that will make only one short attempt.
func Learn(ctx context.Context, address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	return system.learn(ctx, host)
}

// firstOf races some addresses, each beginning once the one before has failed or is slow. If all fail, it returns the first error.
func firstOf(ctx context.Context, addresses []string, connect func(context.Context, string) (net.Conn, error)) (_ net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won, failed, over := make(chan net.Conn), make(chan error, len(addresses)), make(chan struct{})
	defer close(over)
	try := func(address string) {
		conn, err := connect(ctx, address)
		if err != nil {
			failed <- err
			return
		}
		select {
		case won <- conn:
		case <-over:
			conn.Close()
		}
	}
	for left := len(addresses); left > 0; {
		var slow <-chan time.Time
		if len(addresses) > 0 {
			go try(addresses[0])
			addresses, slow = addresses[1:], time.After(nextAfter)
		}
		select {
		case conn := <-won:
			return conn, nil
		case failure := <-failed:
			err, left = cmp.Or(err, failure), left-1
		case <-slow:
		}
	}
	return nil, err
}
