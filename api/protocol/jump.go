package protocol

import "fmt"

// Outcomes counts the calls of one method that ran, and those of them that were declined or failed.
type Outcomes struct {
	Calls    uint32 `json:"calls"`
	Declined uint32 `json:"declined"`
	Failed   uint32 `json:"failed"`
}

// OK returns how many of the calls ended ok.
func (o Outcomes) OK() uint32 { return o.Calls - o.Declined - o.Failed }

// Plus returns the counts with more calls.
func (o Outcomes) Plus(more Outcomes) Outcomes {
	return Outcomes{o.Calls + more.Calls, o.Declined + more.Declined, o.Failed + more.Failed}
}

// Minus returns the counts without some of their calls.
func (o Outcomes) Minus(some Outcomes) Outcomes {
	return Outcomes{o.Calls - some.Calls, o.Declined - some.Declined, o.Failed - some.Failed}
}

// The outcomes whose share can jump.
const (
	JumpDeclined = "declined"
	JumpFailed   = "failed"
)

// Jump is a rise in one method's share of declined or failed calls, for which a version failed its probation.
type Jump struct {
	Method  string   `json:"method"`
	Outcome string   `json:"outcome"` // JumpDeclined or JumpFailed
	Before  Outcomes `json:"before"`  // the latest calls under the version before; older ones count for less
	Now     Outcomes `json:"now"`
}

// String words the jump to follow "version N".
func (j Jump) String() string {
	before, now := j.Before.Declined, j.Now.Declined
	if j.Outcome == JumpFailed {
		before, now = j.Before.Failed, j.Now.Failed
	}
	return fmt.Sprintf("%s %.1f%% of its calls of %s (%d of %d), against %.1f%% under the version before",
		j.Outcome, percent(now, j.Now.Calls), j.Method, now, j.Now.Calls, percent(before, j.Before.Calls))
}

func percent(some, all uint32) float64 { return 100 * float64(some) / float64(max(all, 1)) }
