package server_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/readers"
	"example.com/rulebook/internal/server/servertest"
)

// withGreedyReader starts a replica, and admits someone who may read the feed and the archive.
func withGreedyReader(t *testing.T) *servertest.Cluster {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	c.Admit(t, "greedy", cluster.Grant{Reads: []cluster.Topic{cluster.Feed, cluster.Archive}, Archiver: true})
	curlAs(t, c, "caller").want(t, `200 `, "POST /v1/call/add", `{"account": "ann", "amount": 5}`)
	return c
}

func TestOneNameCannotKeepOthersFromTheFeed(t *testing.T) {
	c := withGreedyReader(t)
	follow := func(name string) (api.Rulebook_FeedClient, error) {
		stream, err := api.NewRulebookClient(dial(t, c, name)).Feed(t.Context(), &api.FeedRequest{})
		must(t, err)
		_, err = stream.Recv()
		return stream, err
	}
	var newest api.Rulebook_FeedClient
	var err error
	for range readers.Most {
		newest, err = follow("greedy")
		must(t, err)
	}
	for range readers.Most / 2 {
		_, err = follow("operator")
		must(t, err)
	}
	for err == nil {
		_, err = newest.Recv()
	}
	if refusal := api.RefusalOf(err); refusal.GetCode() != api.CodeOverloaded || !refusal.Retryable {
		t.Errorf("a reader that made way got %v", err)
	}
	for _, name := range []string{"greedy", "operator"} {
		if _, err := follow(name); api.RefusalOf(err).GetCode() != api.CodeOverloaded {
			t.Errorf("%s has half the places, and asking for one more got %v", name, err)
		}
	}
}

func TestOneNameCannotHideAnothersArchive(t *testing.T) {
	c := withGreedyReader(t)
	own := c.Replicas[0].Node
	greedy, honest := api.NewRulebookClient(dial(t, c, "greedy")), api.NewRulebookClient(dial(t, c, "operator"))
	report := func(from api.RulebookClient, name string, at int64) {
		_, err := from.ReportArchive(t.Context(), &api.ArchiveReport{Name: name, Time: at, AlarmAfterMilliseconds: 60_000})
		must(t, err)
	}
	report(greedy, "real", math.MaxInt64)
	for i := range 100 {
		report(greedy, fmt.Sprint("made up ", i), 1)
	}
	for _, name := range []string{"real", "second"} {
		report(honest, name, own.Now().Add(-time.Hour).UnixNano())
		if archives := own.Status().Archives; !slices.ContainsFunc(archives, func(a status.Archive) bool { return a.Name == name && a.LagSeconds > 60 }) {
			t.Errorf("%s is an hour behind, and the status has %+v", name, archives)
		}
	}
	if archives := own.Status().Archives; len(archives) != 9 {
		t.Errorf("want eight archives of one name's, and one more of the other's, and got %+v", archives)
	}

	_, err := clientAs(t, c, "operator").Revoke(t.Context(), "greedy")
	must(t, err)
	for i := range 7 { // Nothing tells these from archives that await a successor.
		_, err := honest.RetireArchive(t.Context(), &api.RetireArchiveRequest{Name: fmt.Sprint("made up ", i)})
		must(t, err)
	}
	if s, alarms := own.Status(), c.Replicas[0].Alarms(t); len(s.Archives) != 2 || len(alarms) != 2 {
		t.Errorf("after the revocation the status has %+v and %q", s.Archives, alarms)
	}
}

func TestOneNameCannotHoldManySnapshotsOpen(t *testing.T) {
	c := withGreedyReader(t)
	// A snapshot is larger than the window of a stream from dial, so one that is not read stays open.
	begin := func(name string) (api.Rulebook_BackupClient, error) {
		stream, err := api.NewRulebookClient(dial(t, c, name)).Backup(t.Context(), &api.BackupRequest{AsItIs: true})
		must(t, err)
		if header, _ := stream.Header(); header == nil {
			_, err = stream.Recv()
		}
		return stream, err
	}
	first, err := begin("greedy")
	for open := 0; err == nil; open++ {
		if open == 20 {
			t.Fatal("it holds 20")
		}
		_, err = begin("greedy")
	}
	if refusal := api.RefusalOf(err); refusal.GetCode() != api.CodeOverloaded || !refusal.Retryable {
		t.Errorf("one too many got %v", err)
	}
	_, err = begin("operator")
	for must(t, err); err == nil; {
		_, err = first.Recv()
	}
	_, err = begin("greedy")
	must(t, err)
}
