package machine

import (
	"slices"
	"testing"

	"example.com/rulebook/internal/machine/command"
)

// What holds up other commands is the work of one command, so that must not grow with the records.
func TestNoCommandRewritesMoreThanOneStep(t *testing.T) {
	for _, groups := range []int{1, 200} {
		m := startBank(t)
		for i := range groups {
			apply(t, m, call(t, m, "spread", `{"key": "g%d-", "amount": 50}`, i))
		}
		left := m.Usage().Records
		if upgrade(t, m, variant(t, "tenths")); m.Usage().Unconverted != left {
			t.Fatalf("the activation left %d of %d records unconverted", m.Usage().Unconverted, left)
		}
		for ; left > 0; left = m.Usage().Unconverted {
			apply(t, m, command.Command{Body: command.Sweep{Records: 1 << 30}})
			if done := left - m.Usage().Unconverted; done == 0 || done > uint64(m.catalog.Limits.SweepRecords) {
				t.Fatalf("a step converted %d of %d records", done, left)
			}
		}
	}
}

func TestDigestsComeEveryTenThousandCommands(t *testing.T) {
	m := startBank(t)
	for m.Index() < 30_000 {
		apply(t, m, command.Command{Body: command.Ping{}})
		if c := m.Checkpoint(); c.Index != m.Index()/10_000*10_000 || c.Index == m.Index() && c.Digest != m.Digest() {
			t.Fatalf("at index %d, the latest digest is %+v", m.Index(), c)
		}
	}
}

// A block holds what its calls read and write until it is committed, so large records must shorten it.
func TestABlockHoldsLittleMemoryHoweverLargeItsRecords(t *testing.T) {
	const calls, recordBytes = 1000, 60_000
	for _, workers := range []int{1, 2} {
		m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{Workers: workers})
		defer m.Close()
		apply(t, m, call(t, m, "set", `{"key": "large", "pad": %d}`, recordBytes))
		add, most := call(t, m, "add", `{"key": "large", "amount": 1}`), 0
		err := m.Apply(0, slices.Repeat([][]byte{add.Append(nil)}, calls), func(int, *Receipt) { most = max(most, m.workers[0].recorder.Bytes()) })
		if err != nil || m.Index() != 1+calls || most > 3*mostHeld {
			t.Errorf("with %d workers: %v at index %d, and one worker held %d MiB", workers, err, m.Index(), most>>20)
		}
	}
}
