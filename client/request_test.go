package client

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/rulebook/api"
)

// A link's stream and its requests fail together. Here the stream is first, and closes the connection.
func TestARequestSaysWhyItsLinkFailed(t *testing.T) {
	config := Addresses("127.0.0.1:1")
	config.Dial = func(context.Context, Replica) (net.Conn, error) { return nil, errors.New("the cable is cut") }
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, why := c.ask(t.Context(), c.preferred[0], func(ctx context.Context, rpc api.RulebookClient) error {
		for {
			if _, err := rpc.Ping(ctx, &api.PingRequest{}); status.Code(err) == codes.Canceled {
				return err
			}
		}
	})
	if !strings.Contains(why.Message, "the cable is cut") {
		t.Error(why)
	}
}
