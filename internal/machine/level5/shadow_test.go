package level5

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/rulebook/internal/machine/table"
)

func TestAShadowHoldsWhatAMapWould(t *testing.T) {
	var s Shadow
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	for range 5000 {
		key, before := fmt.Append(nil, random.IntN(200)), s
		if found := s.find(key, 1) != nil; found != want[string(key)] {
			t.Fatalf("it finds %s: %v", key, found)
		}
		if random.IntN(2) == 0 {
			s.put(table.Record{Key: key, Value: key}, true, 1)
			want[string(key)] = true
		} else {
			s.forget(key, 1)
			delete(want, string(key))
		}
		if got := len(s.root.appendAll(nil)); got != len(want) || !s.Intact(1) || !before.Intact(1) {
			t.Fatalf("it has %d entries of %d, or a wrong sum", got, len(want))
		}
	}
}
