package server

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheGapSettlesWhereMessagesAreAsManyAsWanted(t *testing.T) {
	const clients = 150
	g, now, wait := gap{wanted: wantedMessages(8)}, time.Duration(0), time.Millisecond
	// offer returns the messages a second, after three seconds of commands that come at random.
	offer := func(commands float64) (messages float64) {
		for range 3 * time.Second / healthEvery {
			length, between := g.get().Seconds(), clients/commands
			messages = clients / (length + between*math.Exp(-length/between))
			g.messages.Add(int64(messages * healthEvery.Seconds()))
			now += healthEvery
			g.review(now, wait, 0)
		}
		return messages
	}
	if offer(g.wanted * 4); g.get() != 0 {
		t.Errorf("while no answer queues, the gap is %v", g.get())
	}
	wait = shortWait
	if offer(g.wanted * 0.9); g.get() != 0 {
		t.Errorf("with few messages, the gap is %v", g.get())
	}
	for _, times := range []float64{2, 4, 1.5} {
		if messages := offer(g.wanted * times); math.Abs(messages/g.wanted-1) > 0.05 {
			t.Errorf("at %v times the wanted rate, a gap of %v leaves %.0f messages a second", times, g.get(), messages)
		}
	}
	wait = 2 * shortWait
	if messages := offer(g.wanted * 2); math.Abs(messages/g.wanted-0.5) > 0.05 {
		t.Errorf("with long waits, a gap of %v leaves %.0f messages a second", g.get(), messages)
	}
	wait = shortWait
	if offer(g.wanted / 2); g.get() != 0 {
		t.Errorf("after the rush, the gap is still %v", g.get())
	}
}

func TestClientsThatIgnoreTheGapCannotMakeItLong(t *testing.T) {
	g := gap{wanted: wantedMessages(1)}
	for second := range time.Duration(100) {
		g.messages.Add(1_000_000)
		g.review((second+1)*time.Second, 0, 0)
	}
	if g.get() != longestGap {
		t.Errorf("the gap is %v", g.get())
	}
}

func TestTheGapsFollowABurstAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 150
		g := gap{wanted: 10_000, most: 20_000, began: time.Now(), latestWait: func() time.Duration { return 0 }}
		g.worked = func() time.Duration { return time.Since(g.began) }
		// offer returns the messages a second at its end.
		offer := func(commands float64, lasting time.Duration) (messages float64) {
			for began := time.Now(); time.Since(began) < lasting; g.heard() {
				length, between := g.get().Seconds(), clients/commands
				messages = clients / (length + between*math.Exp(-length/between))
				time.Sleep(time.Second / time.Duration(messages))
			}
			return messages
		}
		if offer(5000, time.Second); g.get() != 0 {
			t.Errorf("before the burst, the gap is %v", g.get())
		}
		if offer(50_000, 25*time.Millisecond); g.least.Load() == 0 {
			t.Error("no gap is needed, with too many messages")
		}
		if messages := offer(50_000, 45*time.Millisecond); messages > 1.25*g.wanted {
			t.Errorf("after 70 ms, a gap of %v leaves %.0f messages a second", g.get(), messages)
		}
		if offer(5000, 150*time.Millisecond); g.get() >= gapUnit || g.least.Load() != 0 {
			t.Errorf("150 ms after the burst, the gaps are %v and %d", g.get(), g.least.Load())
		}
	})
}

func TestAReplicaWithCoresToSpareNeedsNoGap(t *testing.T) {
	g := gap{wanted: 10_000, most: 20_000}
	var now, worked time.Duration
	for _, c := range []struct{ percent, want time.Duration }{{70, 0}, {95, longestGap}, {50, 0}, {85, longestGap}} {
		for range time.Second / gapReview {
			now, worked = now+gapReview, worked+gapReview*c.percent/100
			g.messages.Add(int64(3 * g.most * gapReview.Seconds()))
			g.review(now, 0, worked)
		}
		if got := time.Duration(g.least.Load()); got != c.want {
			t.Errorf("with %d%% of the cores in use, the least gap is %v", c.percent, got)
		}
	}
}

func TestDistanceAloneCallsForNoGapButALongOverloadDoes(t *testing.T) {
	g := gap{wanted: 10_000}
	var now time.Duration
	for _, c := range []struct{ wait, want time.Duration }{{45 * time.Millisecond, 0}, {300 * time.Millisecond, longestGap}, {45 * time.Millisecond, 0}} {
		for range 10 * calmMemory / gapReview {
			now += gapReview
			g.messages.Add(int64(3 * g.wanted * gapReview.Seconds()))
			g.review(now, c.wait, 0)
		}
		if g.get() != c.want {
			t.Errorf("after ten minutes of waits of %v, the gap is %v", c.wait, g.get())
		}
	}
}

func TestTheGapIsNoLongerThanTheQueueBeyondWhatIsBearable(t *testing.T) {
	const ms, calm = time.Millisecond, 20 * time.Millisecond
	g := gap{wanted: 10_000}
	var now time.Duration
	for _, c := range []struct{ lasting, queueing, want time.Duration }{
		{time.Second, 0, 0},
		{gapReview, 20 * ms, 0}, // a short stall
		{time.Second, bearable, 0},
		{time.Second, bearable + 8*ms, 8 * ms},
		{time.Second, 100 * ms, longestGap},
		{time.Second, 0, 0},
	} {
		for range c.lasting / gapReview {
			now += gapReview
			g.messages.Add(int64(3 * g.wanted * gapReview.Seconds()))
			g.review(now, calm+c.queueing, 0)
		}
		if (g.get() - c.want).Abs() > ms {
			t.Errorf("the gap is %v, for %+v", g.get(), c)
		}
	}
}
