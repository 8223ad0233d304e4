package archive

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"

	"example.com/rulebook/internal/server/servertest"
)

// An archiver is idle at an override, and then reads only a part of what the new history has released.
func TestASegmentHasNoSealOfAnEarlierHistory(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.archived(t, 1)
	a := &archiver{Config: l.configFor(t, folder(t, l.dir), 0, 0), archive: open(t, l.dir)}
	a.sources = &sources{config: l.config, report: a.report, byName: map[string]*source{}}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- a.sources.watch(ctx) }()
	defer func() { stop(); <-ended }()
	s := &shipper{archiver: a}
	must(t, s.findTail(ctx))
	s.draft = s.tail.next()
	servertest.Eventually(t, "it has caught up", func() bool { return s.read(ctx) == nil && s.drained })
	s.draft.History = "old"

	for range 40 { // more than a replica gives at once
		var name strings.Builder
		for range 1000 {
			name.WriteString(rand.Text())
		}
		answer, err := l.client.Call(ctx, "add", servertest.Change{Account: name.String()}, nil)
		if answer.Index == 0 {
			t.Fatal(err)
		}
	}
	servertest.Eventually(t, "it has read on", func() bool { return s.read(ctx) == nil })
	if d := s.draft; s.drained || d.History == "old" || d.Seal.Index != 0 {
		t.Errorf("the segment of history %s ends at batch %d, with the seal of batch %d", d.History, d.end().Index, d.Seal.Index)
	}
}
