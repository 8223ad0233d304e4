package govern

import (
	"testing"
	"time"
)

// A flood is a cluster whose clients offer twice what it can do, within their limits.
type flood struct {
	*scenario
	lags    map[int]time.Duration // by position
	queued  [7]float64            // each voter's commands, at the leader or on their way
	ran     [][7]float64          // in each tick, at a voter that does not lag
	waiting [7]float64
	answers [7]float64
}

const floodTick, floodSpeed, floodClients = 10 * time.Millisecond, 200_000, 140

func sum(numbers [7]float64) (total float64) {
	for _, n := range numbers {
		total += n
	}
	return total
}

func (f *flood) step() {
	part := min(floodSpeed*floodTick.Seconds()/max(sum(f.queued), 1), 1)
	f.ran = append(f.ran, [7]float64{})
	now := len(f.ran) - 1
	for i := range f.Voters {
		f.ran[now][i] = part * f.queued[i]
		answered := f.ran[max(now-int(f.lags[i]/floodTick), 0)][i]
		room := float64(floodClients*f.plans[i+1].Limit) - f.waiting[i] + answered
		sent := clamp(room, 0, 2*floodSpeed*floodTick.Seconds()/7)
		f.queued[i] += sent - f.ran[now][i]
		f.waiting[i] += sent - answered
		f.answers[i] += answered
		v := &f.Voters[i]
		v.Speed, v.Busy, v.Wait = floodSpeed, 1, time.Millisecond+f.lags[i]
		v.Waiting, v.Largest = int(f.waiting[i]), int(f.waiting[i]/floodClients+0.5)
	}
	f.Voters[0].Queued = max(int(sum(f.queued))-f.plans[1].Window, 0)
	f.tick()
}

// flooded counts the last ten of twenty seconds, with a sweep running and timers due. Two voters stay so far behind.
func flooded(lag time.Duration) *flood {
	f := &flood{scenario: newScenario(), lags: map[int]time.Duration{5: lag, 6: lag}}
	f.Records, f.StepsWait = 5_000_000, true
	for tick := range 2000 {
		if tick == 1000 {
			f.answers = [7]float64{}
		}
		f.step()
	}
	return f
}

func TestALaggingVotersClientsGetTheirShareAndStarveNothing(t *testing.T) {
	level := flooded(0)
	for lag, least := range map[time.Duration]float64{200 * time.Millisecond: 0.9, 500 * time.Millisecond: 0.7, 900 * time.Millisecond: 0.5} {
		f := flooded(lag)
		mean := sum(f.answers) / 7
		t.Logf("%v behind: %.2f of the mean, and the others %.2f", lag, f.answers[6]/mean, f.answers[0]/mean)
		if f.answers[6] < least*mean || f.answers[0] < 0.95*mean || sum(f.answers) < 0.99*sum(level.answers) {
			t.Errorf("%v behind, the voters gave %.0f answers, and with no lag %.0f", lag, f.answers, level.answers)
		}
		if p, want := f.plans[1], level.plans[1]; p.Sweep < 0.99*want.Sweep || p.Steps < want.Steps {
			t.Errorf("%v behind, the plan is %+v, and with no lag %+v", lag, p, want)
		}
	}
}
