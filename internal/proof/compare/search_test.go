package main

import (
	"testing"
	"time"

	"example.com/rulebook/internal/proof/drill/report"
)

func TestHighestClosesInFromEitherSide(t *testing.T) {
	c := comparison{Limit: time.Second, Refine: 2}
	overloads := map[string]trial{"slow": {p99: report.Millis(2 * time.Second)}, "refusing": {missed: 1}}
	for name, overload := range overloads {
		for capacity, want := range map[float64]float64{50: 0, 3_000: 3_000, 10_000: 10_000, 70_000: 67_300} {
			best, err := c.highest(10_000, func(rate float64) (trial, error) {
				if rate > capacity {
					return overload, nil
				}
				return trial{rate: rate}, nil
			})
			if err != nil || best.rate != want {
				t.Errorf("%s above %v: found %v, %v; want %v", name, capacity, best.rate, err, want)
			}
		}
	}
}
