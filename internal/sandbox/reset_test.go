package sandbox_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/internal/sandbox"
)

// The inputs are long, so that most of each lies far from any write of the guest's own.
func TestNoKindOfCallLeavesItsInputInTheArena(t *testing.T) {
	for _, load := range []func() (*sandbox.Program, error){compiledParts, interpretedParts} {
		c := newCaller(t, load)
		key, long, lines := []byte("k"), strings.Repeat("x", 8000), c.Tables[linesTable]
		list := c.stored(lines.Row, c.wire(lines.Row, `{"rows": [`+strings.Repeat(`{"n": 7},`, 1000)+`{}]}`))
		oldList := c.stored(lines.Previous, c.wire(lines.Previous, fmt.Sprintf(`{"rows": [{"s": %q}]}`, long)))
		holding := func(list []byte, err error) *oneEntry {
			return &oneEntry{rows: [3][]byte{linesTable: bytes.Clone(list)}, err: err}
		}
		order := func(what string) []byte {
			return c.wire(c.Jobs[0].Args, fmt.Sprintf(`{"key": %q, "what": %q}`, long, what))
		}
		ends := func(name, reason string, want error) func(sandbox.Result, error) {
			return func(result sandbox.Result, err error) {
				t.Helper()
				if result.Reason != reason || !errors.Is(err, want) {
					t.Errorf("%s ended in %q and %v, want %q and %v", name, result.Reason, err, reason, want)
				}
				sandbox.CheckReset(t, c.Instance, name)
			}
		}
		ends("a timer", "", nil)(c.RunTimer(0, key, 1, holding(list, nil)))
		ends("a job", "", nil)(c.RunJob(0, key, order("price"), 1, &oneEntry{}))
		ends("a job that begins again", "", nil)(c.RunJob(0, key, order("add around a goroutine"), 1, holding(list, nil)))
		ends("a conversion", "", nil)(c.ConvertRow(linesTable, key, oldList, 1, &oneEntry{}))
		ends("a total", "", nil)(c.AddShares(make([]int64, 2), linesTable, list))
		ends("a panic", sandbox.Trapped, nil)(c.RunJob(0, key, order("zero"), 1, &oneEntry{}))
		ends("a refused write", "code", nil)(c.RunTimer(0, key, 1, holding(list, &sandbox.Failure{Code: "code"})))
		ends("a row that is cut short", "", sandbox.ErrDamagedRecord)(c.RunTimer(0, key, 1, holding(list[:len(list)-1], nil)))
		ends("arguments that end badly", "", sandbox.ErrBadArguments)(c.RunJob(0, key, append(order("add"), 0xff), 1, &oneEntry{}))
	}
}
