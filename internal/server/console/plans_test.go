package console

import (
	"testing"
	"time"

	"example.com/rulebook/api/plan"
)

func TestAPlanGoesAfterADayEvenIfAPeerOffersItAgain(t *testing.T) {
	var plans Plans
	made := &plan.Plan{Time: time.Unix(1e9, 0)}
	for _, age := range []time.Duration{time.Hour, 25 * time.Hour, 26 * time.Hour} {
		if plans.Keep(made); (plans.Held(made.Time.Add(age)) == made) != (age == time.Hour) {
			t.Errorf("after %v it holds %v", age, plans.held)
		}
	}
}
