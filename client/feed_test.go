package client_test

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

func TestTheFeedResumesElsewhereWithNoHoleAndNoRepeat(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a", "a", "a", "a", "a")
	c := connect(t, cluster, "a")
	next, stop := iter.Pull2(c.Feed(t.Context(), client.FeedQuery{}))
	defer stop()
	var told, read []string
	var source string
	writeAndRead := func() {
		t.Helper()
		for range 20 {
			var reply account
			answer, err := c.Call(t.Context(), "add", change{Account: "ann", Amount: int64(len(told))}, &reply)
			must(t, err)
			told = append(told, fmt.Sprint(answer.Index, answer.Time, answer.History, len(told), reply.Balance))
		}
		for len(read) < len(told) {
			part, err, _ := next()
			must(t, err)
			for _, w := range part.Writes {
				var args change
				var reply account
				must(t, w.Args.Decode(&args))
				must(t, w.Reply.Decode(&reply))
				read = append(read, fmt.Sprint(w.Index, w.Time, part.History, args.Amount, reply.Balance))
			}
			source = part.Replica
		}
		if !slices.Equal(read, told) {
			t.Fatalf("the feed has\n%q\nand the caller was told\n%q", read, told)
		}
	}
	writeAndRead()

	t.Log("its source falls silent")
	silent := cluster.Named(source)
	silent.Clients.Shut()
	writeAndRead()
	silent.Clients.Open()

	t.Log("its source is cut off from the others, and goes on sending marks")
	cluster.Named(source).Peers.Shut()
	writeAndRead()

	t.Log("its source stops")
	cluster.Named(source).Stop()
	writeAndRead()
}

func TestTheFeedEndsWhereItIsAskedToOrSaysWhyItCannotBegin(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	c := connect(t, cluster, "a")
	var last client.Answer
	for _, name := range []string{"ann", "bob", "ann", "ann"} {
		var err error
		last, err = c.Call(t.Context(), "add", change{Account: name, Amount: 1}, nil)
		must(t, err)
	}
	read := func(c *client.Client, q client.FeedQuery) (writes int, through uint64, _ error) {
		for part, err := range c.Feed(t.Context(), q) {
			if err != nil {
				return writes, through, err
			}
			writes, through = writes+len(part.Writes), part.Through
		}
		return writes, through, nil
	}
	writes, through, err := read(c, client.FeedQuery{Until: last.Index - 1, Filter: feed.Filter{Keys: []string{"ann"}}})
	if err != nil || writes != 2 || through != last.Index-1 {
		t.Errorf("it read %d writes, through %d: %v", writes, through, err)
	}
	_, _, err = read(c, client.FeedQuery{After: last.Index, History: "another"})
	wantError(t, err, api.CodeOtherHistory, false)

	hasty := connect(t, cluster, "a", func(config *client.Config) { config.Timeout = 5 * time.Second })
	cluster.Replicas[0].Stop()
	if _, _, err = read(hasty, client.FeedQuery{}); !wantError(t, err, client.CodeUnreachable, false).Retryable {
		t.Error("a reader that finds no replica should try again")
	}
}
