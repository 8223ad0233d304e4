package batch

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// A replica drops the replies of a stream that has 8 MiB unread, and a call of a file cannot be asked for its reply again.
func TestNoMoreRepliesAreUnderWayThanAReplicaKeeps(t *testing.T) {
	const calls, replyBytes, kept = 600, 60_000, 8 << 20
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	config, err := client.Load(filepath.Join(servertest.Start(t, true, "a").Dir, "operator"))
	must(err)
	config.Timeout = 5 * time.Minute
	cluster, err := client.New(config)
	must(err)
	defer cluster.Close()
	file, err := Open(t.Context(), strings.NewReader(strings.Repeat(`{"amount": 60000}`+"\n", calls)), "pad", "")
	must(err)

	var heard, most uint64
	run := Run{File: file, Cluster: cluster, Resumed: func(client.Position) {}}
	run.Answered = func(line uint64, _ client.Answer) error {
		heard, most = heard+1, max(most, run.Sent-line)
		return nil
	}
	_, err = run.Finish(t.Context())
	if must(err); heard != calls || most*replyBytes > kept {
		t.Errorf("%d of %d answers came, and up to %d were under way", heard, calls, most)
	}
}
