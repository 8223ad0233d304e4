package history

// Jump is the cluster's count of one method's calls, when it blamed a version for the share that ended badly.
type Jump struct {
	Method     string
	Calls, Bad uint32
}

// jumps are the flaws that must end a probation by a jump, and how many calls may end badly until then.
var jumps = map[string]struct {
	method, outcome string
	least, most     uint32
}{"stingy": {"charge", "declined", 64, 500}, "brittle": {"settle", "failed", 11, 50}}

// Jumps reports whether a flaw is one of those.
func Jumps(flaw string) bool { return jumps[flaw].method != "" }

// jump checks the cluster's count against the answers, and returns the index of the call that made the jump.
func (c *checker) jump(v Version, ran []execution) uint64 {
	want := jumps[v.Flaw]
	seen := Jump{Method: want.method}
	for _, e := range ran {
		if e.Method != want.method || e.answer.Version != v.Number {
			continue
		}
		if seen.Calls++; e.answer.Outcome != want.outcome {
			continue
		}
		if seen.Bad++; seen == v.Jump && want.least <= seen.Bad && seen.Bad <= want.most {
			return e.answer.Index
		}
	}
	c.fail("jump", "%+v had %+v, and should have jumped as %+v", v, seen, want)
	return 0
}
