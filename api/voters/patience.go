package voters

import (
	"fmt"
	"math"
	"time"
)

// Patience is how long a voter may be silent before the leader excuses it. As text it is a duration, such as "5m0s", or "forever".
type Patience time.Duration

const (
	// Forever excuses no voter for its silence alone.
	Forever Patience = math.MaxInt64
	// LeastPatience outlasts an election, and most restarts of a process.
	LeastPatience = Patience(5 * time.Second)
)

// Check refuses a patience that is too short.
func (p Patience) Check() error {
	if p < LeastPatience {
		return fmt.Errorf("the patience must be at least %v, and %v is less", LeastPatience, p)
	}
	return nil
}

func (p Patience) String() string {
	if p == Forever {
		return "forever"
	}
	return time.Duration(p).String()
}

// MarshalText is String.
func (p Patience) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText undoes MarshalText.
func (p *Patience) UnmarshalText(text []byte) error {
	if string(text) == Forever.String() {
		*p = Forever
		return nil
	}
	d, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("the patience must be a duration, such as 90s or 5m, or else forever, and not %.40q", text)
	}
	*p = Patience(d)
	return nil
}
