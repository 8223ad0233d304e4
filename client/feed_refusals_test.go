package client_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
)

type refusingFeed struct {
	api.UnimplementedRulebookServer
	code string
}

func (r refusingFeed) Feed(*api.FeedRequest, api.Rulebook_FeedServer) error {
	refusal, _ := status.New(codes.FailedPrecondition, r.code).WithDetails(&api.Refusal{Code: r.code, Message: r.code})
	return refusal.Err()
}

// A replica that was left in a lost history knows nothing of the override, and may be the last that is asked.
func TestGoneDoesNotHideAnotherHistory(t *testing.T) {
	var addresses []string
	for _, code := range []string{api.CodeOtherHistory, api.CodeGone, api.CodeGone} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := grpc.NewServer()
		api.RegisterRulebookServer(server, refusingFeed{code: code})
		go server.Serve(listener)
		defer server.Stop()
		addresses = append(addresses, listener.Addr().String())
	}
	for range 20 { // each client has an order of its own
		c, err := client.New(client.Addresses(addresses...))
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		for _, err := range c.Feed(t.Context(), client.FeedQuery{After: 5, History: "old"}) {
			if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != api.CodeOtherHistory {
				t.Fatalf("the feed ended with %v", err)
			}
		}
	}
}

// Replicas hold different stretches of the feed, so one that is away may have what another has dropped.
func TestGoneIsFinalOnlyIfEveryReplicaSaysSo(t *testing.T) {
	for _, away := range []bool{false, true} {
		var addresses []string
		for i := range 2 {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			server := grpc.NewServer()
			if away && i == 1 {
				api.RegisterRulebookServer(server, joiningFeed{})
			} else {
				api.RegisterRulebookServer(server, refusingFeed{code: api.CodeGone})
			}
			go server.Serve(listener)
			defer server.Stop()
			addresses = append(addresses, listener.Addr().String())
		}
		config := client.Addresses(addresses...)
		if away {
			config.Timeout = 100 * time.Millisecond
		}
		c, err := client.New(config)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		for _, err := range c.Feed(t.Context(), client.FeedQuery{After: 5, History: "h"}) {
			if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != api.CodeGone || refusal.Retryable != away {
				t.Errorf("with a replica away: %v, the feed ended with %#v", away, err)
			}
		}
	}
}

type joiningFeed struct {
	api.UnimplementedRulebookServer
}

func (joiningFeed) Feed(*api.FeedRequest, api.Rulebook_FeedServer) error {
	refusal, _ := status.New(codes.Unavailable, "joining").WithDetails(&api.Refusal{Code: api.CodeJoining, Retryable: true})
	return refusal.Err()
}
