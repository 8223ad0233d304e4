package fair

import (
	"strconv"
	"sync"
	"testing"

	"example.com/rulebook/internal/replica/govern"
)

func limitedTo(places int) *Queue {
	advice := new(govern.Advice)
	advice.Set(places, nil)
	return New(advice)
}

func streams(q *Queue, name string, n int) (lines []*Line) {
	for range n {
		lines = append(lines, q.Connection(name, "host").Stream())
	}
	return lines
}

func enter(l *Line, bytes int) bool {
	fits := l.Places() > 0 && l.Bytes() >= bytes
	if fits {
		l.Take(1, bytes)
	}
	return fits
}

func fill(bytes int, lines ...*Line) (taken int) {
	for _, l := range lines {
		for enter(l, bytes) {
		}
		taken += l.Taken()
	}
	return taken
}

// compete answers a call of each line in turn. The first lines always try first for what falls free, and take all that they can.
func compete(rounds, bytes int, lines ...*Line) {
	for range rounds {
		for _, l := range lines {
			if l.Taken() > 0 {
				l.Take(-1, -bytes)
			}
			fill(bytes, lines...)
		}
	}
}

func TestTheBusyConnectionsOfACallerGetEqualParts(t *testing.T) {
	const limit = 40
	q, lines := limitedTo(limit), make([]*Line, 4)
	for i := range lines {
		lines[i] = q.Connection("shop", "proxy")
	}
	if alone := fill(1, lines[0]); alone != limit {
		t.Fatalf("alone, a connection has %d calls", alone)
	}
	compete(limit, 1, lines...)
	for i, l := range lines {
		if l.Taken() != limit/len(lines) {
			t.Errorf("connection %d has %d calls", i, l.Taken())
		}
	}
}

func TestAConnectionIsNotKeptOutByAnotherOfItsCaller(t *testing.T) {
	const limit = 40
	q := limitedTo(limit)
	all := fill(1, q.Connection("shop", "proxy"))
	if other := fill(1, q.Connection("shop", "proxy")); other != limit/2 {
		t.Fatalf("beside one that holds the whole limit, a connection got %d calls", other)
	}
	all += limit / 2
	for range 1000 {
		all += fill(1, q.Connection("shop", "proxy"))
	}
	if all != 2*limit {
		t.Errorf("with new connections, the caller has %d calls", all)
	}
}

func TestACallerWithOneClientGetsAsMuchAsOneWithMany(t *testing.T) {
	const limit, clients = 10, 50
	q := limitedTo(limit)
	many, one := streams(q, "fleet", clients), streams(q, "shop", 1)
	enter(one[0], 1)
	if got := fill(1, many...); got != limit*clients {
		t.Errorf("beside a caller that wants little, the clients of another have %d calls", got)
	}
	if got := fill(1, one...); got != limit*clients-1 {
		t.Errorf("the caller with one client has %d calls", got)
	}
	if got, largest := fill(1, many...), q.advice.Largest(); got != limit*clients || largest != limit {
		t.Errorf("the other then has %d, and the governor is told that the largest client has %d", got, largest)
	}
}

func TestCallersCannotRaiseEachOthersLimitsForEver(t *testing.T) {
	const limit = 10
	q := limitedTo(limit)
	lines := streams(q, "fleet", 20)
	for name := range 20 {
		lines = append(lines, streams(q, strconv.Itoa(name), 1)...)
	}
	compete(100, 1, lines...)
	if got := fill(1, lines...); got > 3*limit*len(lines) {
		t.Errorf("they have %d calls", got)
	}
}

func TestTheBytesAreSharedByCallerAndThenByLine(t *testing.T) {
	const large = 64 << 10
	q := limitedTo(govern.NoLimit)
	many, few := streams(q, "fleet", 16), streams(q, "shop", 4)
	if got := fill(large, many[0]) * large; got != Room/4 {
		t.Errorf("alone, a line has %d bytes", got)
	}
	lines := append(many, few...)
	compete(200, large, lines...)
	for i, l := range lines {
		want := Room / 2 / len(many)
		if i >= len(many) {
			want = Room / 2 / len(few)
		}
		if got := l.Taken() * large; got < want || got > want+large {
			t.Errorf("line %d has %d bytes, and not %d", i, got, want)
		}
	}
}

// A line whose client has hung up holds its bytes until its commands are answered.
func TestEachLineHasOneSmallCommandUpToTwiceTheRoom(t *testing.T) {
	q := limitedTo(govern.NoLimit)
	bytes := fill(leastPart, streams(q, "fleet", 100)...) * leastPart
	if got := fill(leastPart, streams(q, "fleet", 1)...); got != 1 || enter(streams(q, "fleet", 1)[0], leastPart+1) {
		t.Errorf("a full queue took %d small commands from a new line, or a larger one", got)
	}
	bytes += leastPart + fill(leastPart, streams(q, "fleet", 10_000)...)*leastPart
	if bytes != Room+Room/2 {
		t.Errorf("one caller holds %d bytes", bytes)
	}
	for name := range 1000 {
		bytes += fill(leastPart, streams(q, strconv.Itoa(name), 10)...) * leastPart
	}
	if bytes != 2*Room {
		t.Errorf("the queue holds %d bytes", bytes)
	}
}

func TestAllThatWasTakenIsGivenBack(t *testing.T) {
	q := limitedTo(govern.NoLimit)
	shared := q.Connection("shop", "proxy")
	var all sync.WaitGroup
	for _, l := range append(streams(q, "shop", 4), shared, shared, shared, q.Connection("shop", "proxy"), q.Connection("fleet", "proxy")) {
		all.Go(func() {
			for range 2000 {
				l.Take(2, 100)
				l.Take(-2, -100)
			}
		})
	}
	all.Wait()
	for _, s := range []*share{&shared.own, shared.client, &shared.caller.share, &q.all} {
		if s.places.Load() != 0 || s.bytes.Load() != 0 || s.busy.Load() != 0 || q.clients.Load() != 0 {
			t.Errorf("%d places, %d bytes, %d nodes and %d clients are left", s.places.Load(), s.bytes.Load(), s.busy.Load(), q.clients.Load())
		}
	}
}

func TestHangingUpGainsACallerNoPlaces(t *testing.T) {
	q := limitedTo(1000)
	ended, held := streams(q, "mallory", 200), 0
	for _, l := range ended {
		held += fill(1, l)
		l.Close()
	}
	if held > 2*MostPlaces {
		t.Errorf("its streams that have ended hold %d places", held)
	}
	if fill(1, streams(q, "shop", 1)...) == 0 {
		t.Error("another caller gets no place")
	}
	for _, l := range ended {
		l.Take(-l.Taken(), -l.Taken())
	}
	if fill(1, streams(q, "mallory", 1)...) == 0 {
		t.Error("it gets no place once those calls have run")
	}
}

func TestOnlyLargeCallsFeelAShortageOfBytes(t *testing.T) {
	q := limitedTo(1000)
	large, small := streams(q, "bulk", 2), streams(q, "shop", 1)[0]
	large[0].Take(50, 50*10_128)
	large[1].Take(1, 10_128)
	small.Take(50, 50*100)
	if large[0].Limit() < 1000 {
		t.Errorf("with no shortage, the limit is %d", large[0].Limit())
	}
	if q.advice.SetSizes(100_000, 0); large[0].Limit() != 6 || large[1].Limit() != 6 || large[0].Places() > 0 || small.Limit() < 1000 {
		t.Errorf("the limits are %d, %d and %d", large[0].Limit(), large[1].Limit(), small.Limit())
	}
}
