package client_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

func TestOnlyRequestsOtherThanCommandsNeedASecondConnection(t *testing.T) {
	var d dialled
	c := connect(t, servertest.Start(t, true, "a"), "a", d.observe)
	_, err := c.Call(t.Context(), "add", change{Account: "ann", Amount: 5}, nil)
	must(t, err)
	if open, _ := d.count(); open != 1 {
		t.Errorf("a command took %d connections", open)
	}
	_, err = c.Status(t.Context(), c.Current())
	must(t, err)
	if open, _ := d.count(); open != 2 {
		t.Errorf("with a request there are %d connections", open)
	}
	c.Close()
	servertest.Eventually(t, "both are closed", func() bool { open, _ := d.count(); return open == 0 })
}

// Each of these calls pings, to see whether newer rules have the method.
func TestAClientKeepsWithinTheLimitOnPings(t *testing.T) {
	c := connect(t, servertest.Start(t, true, "a"), "a")
	var all sync.WaitGroup
	for range 1000 {
		all.Go(func() {
			if _, err := c.Call(t.Context(), "nope", nil, nil); err == nil || err.(*client.Error).Code != "unknown_method" {
				t.Errorf("got %v", err)
			}
		})
	}
	all.Wait()
}

func TestAReplicaThatOffersOnlyGRPCIsServedByIt(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	replica := cluster.Replicas[0]
	front, back := cluster.Credentials(t, replica.Name).ServerTLS(), cluster.Credentials(t, "operator").ClientTLS("")
	front.NextProtos = []string{"h2", "http/1.1"} // as a proxy may
	listener, err := tls.Listen("tcp", "127.0.0.1:0", front)
	must(t, err)
	defer listener.Close()
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func() {
				defer near.Close()
				if far, err := tls.Dial("tcp", replica.Client, back); err == nil {
					defer far.Close()
					go io.Copy(near, far)
					io.Copy(far, near)
				}
			}()
		}
	}()
	c := connect(t, cluster, "a", func(config *client.Config) {
		config.Dial = func(context.Context, client.Replica) (net.Conn, error) {
			return net.Dial("tcp", listener.Addr().String())
		}
	})
	var got account
	if _, err := c.Call(t.Context(), "add", change{Account: "ann", Amount: 5}, &got); err != nil || got.Balance != 5 {
		t.Errorf("got %+v, %v", got, err)
	}
}
