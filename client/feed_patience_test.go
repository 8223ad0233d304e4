package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
)

// fitfulFeed refuses until a time. It then sends three parts on each stream, each after a gap, and falls silent.
type fitfulFeed struct {
	joiningFeed
	from     time.Time
	gap      time.Duration
	silences chan time.Duration // that readers have put up with
}

func (f fitfulFeed) Feed(request *api.FeedRequest, stream api.Rulebook_FeedServer) error {
	if time.Now().Before(f.from) {
		return f.joiningFeed.Feed(request, stream)
	}
	for range 3 {
		select {
		case <-time.After(f.gap):
			stream.Send(&api.FeedPart{History: "h"})
		case <-stream.Context().Done():
			return nil
		}
	}
	last := time.Now()
	<-stream.Context().Done()
	f.silences <- time.Since(last)
	return nil
}

func TestAReaderIsPatientOnlyWithASlowLink(t *testing.T) {
	for name, test := range map[string]struct{ outage, gap, silence time.Duration }{
		"after an outage": {40 * time.Second, api.MarkEvery, 600 * time.Millisecond},
		"on a slow link":  {0, time.Second, 1200 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			source := fitfulFeed{from: time.Now().Add(test.outage), gap: test.gap, silences: make(chan time.Duration, 1)}
			listener, server := bufconn.Listen(1<<16), grpc.NewServer()
			api.RegisterRulebookServer(server, source)
			go server.Serve(listener)
			config := client.Addresses("replica:1")
			config.Dial = func(ctx context.Context, _ client.Replica) (net.Conn, error) { return listener.DialContext(ctx) }
			c, err := client.New(config)
			must(t, err)
			go func() {
				for range c.Feed(t.Context(), client.FeedQuery{}) {
				}
			}()
			select {
			case silence := <-source.silences:
				if silence != test.silence {
					t.Errorf("%s: the reader left a silent replica after %v", name, silence)
				}
			case <-time.After(time.Minute):
				t.Errorf("%s: the reader never got three parts in a row", name)
			}
			c.Close()
			server.Stop()
			time.Sleep(time.Minute) // for the last timers
		})
	}
}

// unevenFeed is a backlog behind a slow link. Its parts are large and small by turns.
type unevenFeed struct {
	joiningFeed
	streams *atomic.Int32
}

func (f unevenFeed) Feed(request *api.FeedRequest, stream api.Rulebook_FeedServer) error {
	f.streams.Add(1)
	for index := request.GetAfter() + 1; index <= request.Until; index++ {
		select {
		case <-time.After([]time.Duration{time.Millisecond, time.Second}[index%2]):
			stream.Send(&api.FeedPart{History: "h", Through: index})
		case <-stream.Context().Done():
			return nil
		}
	}
	return nil
}

func TestASmallPartLeavesAReaderPatientEnoughForALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the last timers
		source := unevenFeed{streams: new(atomic.Int32)}
		listener, server := bufconn.Listen(1<<16), grpc.NewServer()
		api.RegisterRulebookServer(server, source)
		go server.Serve(listener)
		defer server.Stop()
		config := client.Addresses("replica:1")
		config.Dial = func(ctx context.Context, _ client.Replica) (net.Conn, error) { return listener.DialContext(ctx) }
		c, err := client.New(config)
		must(t, err)
		defer c.Close()
		began := time.Now()
		for _, err := range c.Feed(t.Context(), client.FeedQuery{Until: 40}) {
			must(t, err)
		}
		// The first stream shows that the link is slow.
		if streams := source.streams.Load(); streams != 2 {
			t.Errorf("parts that need 20 s took %v, and %d streams", time.Since(began), streams)
		}
	})
}
