package server_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

// follow opens a stream, which lasts until it is closed.
func (c curl) follow(t *testing.T, path string) (*bufio.Reader, io.Closer) {
	t.Helper()
	response, err := c.client.Get(c.base + path)
	must(t, err)
	t.Cleanup(func() { response.Body.Close() })
	if response.StatusCode != http.StatusOK {
		t.Fatalf("%s got %s", path, response.Status)
	}
	return bufio.NewReader(response.Body), response.Body
}

// writesIn leaves out the marks.
func writesIn(lines string) (writes []string) {
	for line := range strings.Lines(strings.TrimPrefix(lines, "200 ")) {
		if !strings.HasPrefix(line, `{"through":`) {
			writes = append(writes, line)
		}
	}
	return writes
}

func feedOf(t *testing.T, c *client.Client) status.Feed {
	own, err := c.Status(t.Context(), "")
	must(t, err)
	return own.Feed
}

func TestTheFeedOverHTTP1(t *testing.T) { testFeed(t, 1) }
func TestTheFeedOverHTTP2(t *testing.T) { testFeed(t, 2) }

func testFeed(t *testing.T, version int) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	own := cluster.Replicas[0]
	c, operator := speaking(t, version, own.Client, cluster.Credentials(t, "operator").ClientTLS("")), clientAs(t, cluster, "operator")
	for range 2 {
		c.want(t, `200 `, "POST /v1/call/add", `{"account": "ann", "amount": 5}`, "Idempotency-Key", "once")
	}
	c.want(t, `200 `, "POST /v1/call/get", `{"account": "ann"}`)
	c.want(t, `200 `, "POST /v1/call/old", `{"account": "b\"b", "amount": -1}`)
	c.want(t, `200 `, "POST /v1/call/crash", `{}`)
	until := own.Node.Index()
	all := fmt.Sprint("GET /v1/feed?after=0&until=", until)
	for query, count := range map[string]int{"": 3, "&method=add&method=crash": 2, "&key=ann": 1, "&key=ann&method=old": 0, "&key=an": 0} {
		if got := c.want(t, fmt.Sprintf(`200 ...{"through":%d,"history":"%s"}`, until, own.Node.History()), all+query, ""); len(writesIn(got)) != count {
			t.Errorf("%q got\n%s", query, got)
		}
	}
	c.want(t, `200 {"index":...,"version":1,"time":"2...Z","caller":"operator","method":"add","keys":["ann"],"args":{"account":"ann","amount":5},"outcome":"ok","reply":{"balance":5}}`+
		`..."method":"old","keys":["b\"b"],"args":{"account":"b\"b","amount":-1},"outcome":"declined","reason":"overdrawn","reply":{"balance":0}}`+
		`..."method":"crash","keys":[],"args":{"account":"","amount":0},"outcome":"failed","reason":"...","reply":{}}`, all, "")
	c.want(t, `"amount":"5"},"outcome":"ok","reply":{"balance":"5"}}`, all+"&integers=strings", "")
	c.want(t, `409 {"code":"other_history"...`+own.Node.History(), all+"&history=0123", "")
	for _, query := range []string{"after=-1", "after=", "until=x", "methods=add", "after=%zz"} {
		c.want(t, `400 {"code":"bad_request"`, "GET /v1/feed?"+query, "")
	}

	t.Log("an idle reader gets marks, and then what happens")
	lines, stream := c.follow(t, "/v1/feed")
	await := func(text string) {
		t.Helper()
		for line := ""; !strings.Contains(line, text); {
			var err error
			if line, err = lines.ReadString('\n'); err != nil || strings.Contains(line, "ann") {
				t.Fatalf("it read %q while it waited for %s: %v", line, text, err)
			}
		}
	}
	for range 3 {
		await(`{"through":`)
	}
	c.want(t, `200 `, "POST /v1/call/add", `{"account": "cy", "amount": 1}`)
	await(`"keys":["cy"]`)
	c.want(t, `200 ..."feed":{"oldest":0,"readers":[{"name":"operator","through":`, "GET /v1/status", "")
	c.want(t, `rulebook_feed_lag_seconds{reader="operator"}`, "GET /metrics", "")
	stream.Close()
	servertest.Eventually(t, "the reader is forgotten", func() bool { return len(feedOf(t, operator).Readers) == 0 })

	t.Log("a replica that stops says so")
	lines, _ = c.follow(t, "/v1/feed")
	go own.Server.Stop()
	await(`,"code":"stopping"`)
}

func TestTheFeedNeedsItsOwnPermission(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	c.Admit(t, "billing", cluster.Grant{Reads: []cluster.Topic{cluster.Feed}})
	curlAs(t, c, "caller").want(t, `200 `, "POST /v1/call/add", `{"account": "ann", "amount": 5}`)
	for _, name := range []string{"caller", "a1"} {
		curlAs(t, c, name).want(t, `403 ...--read feed`, "GET /v1/feed?after=0", "")
	}
	billing := curlAs(t, c, "billing")
	billing.want(t, `403 `, "GET /v1/status", "")
	billing.want(t, `403 `, "POST /v1/call/get", `{}`)

	request := &api.FeedRequest{After: new(uint64(0)), Until: c.Replicas[0].Node.Index(), Json: true}
	stream, err := api.NewRulebookClient(dial(t, c, "billing")).Feed(t.Context(), request)
	must(t, err)
	part, err := stream.Recv()
	must(t, err)
	if w := part.Writes[0]; w.Caller != "caller" || w.ArgumentsJson != `{"account":"ann","amount":5}` || w.ReplyJson != `{"balance":5}` || part.Through != request.Until {
		t.Errorf("got %v", part)
	}
	if _, err := stream.Recv(); err != io.EOF {
		t.Errorf("it ended with %v", err)
	}
}

func TestAReaderThatStopsHoldsLittleAndIsToldWhatItMissed(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	own, operator := cluster.Replicas[0], clientAs(t, cluster, "operator")
	config := cluster.Credentials(t, "operator").ClientTLS("")
	first, _ := speaking(t, 1, own.Client, config).follow(t, "/v1/feed?after=0")
	second, _ := speaking(t, 2, own.Client, config.Clone()).follow(t, "/v1/feed?after=0")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	rpc := api.NewRulebookClient(dial(t, cluster, "operator"))
	third, err := rpc.Feed(ctx, &api.FeedRequest{After: new(uint64(0))})
	must(t, err)

	// The window holds a megabyte or two, and the sockets' buffers several.
	large := servertest.Change{Account: strings.Repeat("x", 60_000)}
	for overtaken := false; !overtaken; {
		_, err := operator.Call(t.Context(), "crash", large, nil)
		must(t, err)
		feed := feedOf(t, operator)
		overtaken = feed.Oldest > 0
		for _, r := range feed.Readers {
			overtaken = overtaken && r.Through+40 < feed.Oldest
		}
	}
	var held float64
	_, metrics, _ := strings.Cut(curlAs(t, cluster, "operator").want(t, `200 `, "GET /metrics", ""), "\nrulebook_client_bytes ")
	if fmt.Sscan(metrics, &held); held > 3<<20 {
		t.Errorf("three readers hold %.0f bytes", held)
	}
	for _, lines := range []io.Reader{first, second} {
		// On a very slow machine the replica has hung up by now, which hides nothing either.
		if text, err := io.ReadAll(lines); err == nil && !strings.Contains(string(text[max(len(text)-500, 0):]), `"code":"gone"`) {
			t.Errorf("its feed ends with %s", text[max(len(text)-500, 0):])
		}
	}
	for err = nil; err == nil; {
		_, err = third.Recv()
	}
	if api.RefusalOf(err) != nil {
		wantRefusal(t, err, codes.OutOfRange, api.CodeGone)
	}
	curlAs(t, cluster, "operator").want(t, `410 {"code":"gone"...rulebook feed --archive`, "GET /v1/feed?after=0", "")
	for _, err := range operator.Feed(t.Context(), client.FeedQuery{}) {
		wantCode(t, err, api.CodeGone)
	}
}

func TestALookUpShowsARecordAndItsLatestWrites(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	c.Admit(t, "billing", cluster.Grant{Reads: []cluster.Topic{cluster.Feed, cluster.Status}})
	operator, own := curlAs(t, c, "operator"), clientAs(t, c, "operator")
	operator.want(t, `200 {"key":"ann",...,"record":null,"writes":[],"writes_after":0}`, "GET /v1/record?key=ann", "")
	var answers []client.Answer
	for i := range 25 {
		answer, err := own.Call(t.Context(), "add", servertest.Change{Account: "ann", Amount: int64(i)}, nil)
		must(t, err)
		answers = append(answers, answer)
		// These spread the writes over several blocks.
		_, err = own.Call(t.Context(), "crash", servertest.Change{Account: strings.Repeat("ann", 5000)}, nil)
		must(t, err)
	}
	got := operator.want(t, fmt.Sprintf(`200 {"key":"ann",...,"layout":1,"record":{"balance":300},"writes":[{"index":%d,...{"index":%d,..."reply":{"balance":300}}],"writes_after":`,
		answers[5].Index, answers[24].Index), "GET /v1/record?key=ann", "")
	if n := strings.Count(got, `"method"`); n != 20 {
		t.Errorf("it lists %d writes", n)
	}
	operator.want(t, `400 `, "GET /v1/record", "")
	operator.want(t, `200 ..."record":null`, "GET /v1/record?key="+strings.Repeat("x", 1000), "")
	for _, name := range []string{"caller", "billing"} {
		curlAs(t, c, name).want(t, `403 `, "GET /v1/record?key=ann", "")
	}
	operator.want(t, `rulebook_failures_total{method="crash",reason="...} 25`, "GET /metrics", "")
}
