package history

import "slices"

// schedules checks that logged time alone decides which commands run a scheduled version.
func (c *checker) schedules(ran []execution) {
	for _, v := range c.Versions {
		if v.Due == 0 {
			continue
		}
		for _, e := range ran {
			due, under := e.answer.Time >= v.Due, e.answer.Index >= v.First
			if under && !due || due && !under {
				c.fail("schedule", "index %d was logged at %d, and the schedule was %+v", e.answer.Index, e.answer.Time, v)
			}
		}
	}
}

// trial is what the answers show of a version's probation. Every failure is known, since only writes
// with ids fail. A read may have run unseen, so calls is only a lower bound, and the indexes an upper one.
type trial struct {
	calls, failures uint32
	fatal           uint64 // the index of the failure that was one too many, or 0
}

func (c *checker) trials(ran []execution) map[uint32]trial {
	trials := map[uint32]trial{}
	for _, e := range ran {
		v := c.versionAt(e.answer.Index)
		t := trials[v.Number]
		if t.fatal != 0 || t.calls == v.Window || e.Untrusted {
			continue
		}
		t.calls++
		if e.answer.Outcome == "failed" && (e.Method == "settle" || !c.canReturn(v)) { // The other methods fail under all rules alike.
			if t.failures++; t.failures > v.Allowed {
				t.fatal = e.answer.Index
			}
		}
		trials[v.Number] = t
	}
	return trials
}

// canReturn reports whether the rules that came before a version's, and have not been dropped, have its layout.
func (c *checker) canReturn(v Version) bool {
	var standing []Settings
	for _, w := range c.Versions[:v.Number] {
		if w.Why != "probation" && w.Why != "rollback" {
			standing = slices.Compact(append(standing, w.Settings))
		} else if len(standing) > 1 {
			standing = standing[:len(standing)-1]
		}
	}
	return len(standing) > 1 && standing[len(standing)-2].Layout == v.Layout
}

// probations checks that rules return at the very call that is one failure too many or makes a jump, at no other,
// and that every return, by hand too, brings back the right ones.
func (c *checker) probations(ran []execution) {
	trials := c.trials(ran)
	var standing []Settings // the rules that have not been dropped, oldest first
	for i, v := range c.Versions {
		if v.Why != "probation" && v.Why != "rollback" {
			standing = slices.Compact(append(standing, v.Settings)) // an upgrade that is repeated is still one step
		} else if last := len(standing) - 1; last < 1 || standing[last-1] != v.Settings || standing[last].Layout != v.Layout {
			c.fail("rollback", "%+v cannot return after %+v", v, standing)
		} else {
			standing = standing[:last]
		}

		t, next := trials[v.Number], Version{}
		if Jumps(v.Flaw) {
			t.fatal = c.jump(v, ran)
		}
		if i+1 < len(c.Versions) {
			next = c.Versions[i+1]
		}
		failed := t.fatal != 0 && t.fatal-v.First < uint64(v.Window)
		if returned := next.Why == "probation"; returned && next.First != t.fatal+1 || failed && c.canReturn(v) && !returned {
			c.fail("probation", "%+v had %+v, and was followed by %+v", v, t, next)
		}
		if blamed := v.Verdict == "failed" || v.Verdict == "overruled"; blamed && t.fatal == 0 || failed && !blamed {
			c.fail("probation", "%+v had %+v", v, t)
		}
	}
}
