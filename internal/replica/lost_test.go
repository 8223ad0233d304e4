package replica

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

func TestADroppedEndListsNoResendAsACommandOfItsOwn(t *testing.T) {
	var batches []consensus.Batch
	// A command, its resend, and its key used again. Then comes an older batch, which a second override dropped.
	for i, at := range []time.Duration{time.Hour, time.Hour + time.Second, 2 * time.Hour, 0} {
		c := command.Command{ID: command.ID{1}, Deadline: int64(at + time.Minute), Body: command.Call{Method: "pay"}}
		data := wire.AppendParcel(wire.AppendBatchHeader(nil, int64(at), wire.Seal{}), 1, 1, wire.AppendSized(nil, c.Append(nil)))
		batches = append(batches, consensus.Batch{Position: consensus.Position{Term: 1, Index: uint64(i+1) % 4}, Data: data})
	}
	listed := describeBatches(&lifecycle.Catalog{Versions: []lifecycle.Version{{}}}, batches)
	text, _ := json.Marshal(listed)
	if len(listed) != 3 || listed[1].Time.Hour() != 2 || strings.Count(string(text), `"perhaps_resend":true`) != 3 {
		t.Errorf("it lists %s", text)
	}
}

func TestADroppedFileIsListedInOrderAndOwnsUpToLaterCopies(t *testing.T) {
	var batches []consensus.Batch
	// Call 2 overtakes call 1, and is sent again. Call 3 may have been refused the first time. Number 0 has a key of its own, and may too.
	for i, number := range []uint64{2, 1, 2, 3, 0, 3, 0} {
		c := command.Command{ID: command.ID{1}, Deadline: int64(time.Minute), Sequence: number, Body: command.Call{Method: "pay"}}
		data := wire.AppendParcel(wire.AppendBatchHeader(nil, 0, wire.Seal{}), 1, 1, wire.AppendSized(nil, c.Append(nil)))
		batches = append(batches, consensus.Batch{Position: consensus.Position{Term: 1, Index: uint64(i + 1)}, Data: data})
	}
	var got []string
	for _, c := range describeBatches(&lifecycle.Catalog{Versions: []lifecycle.Version{{}}}, batches) {
		text, _ := json.Marshal(c)
		got = append(got, fmt.Sprint(c.Sequence, strings.Contains(string(text), `"perhaps_later":true`)))
	}
	if want := []string{"1 false", "2 false", "3 true", "0 true"}; !slices.Equal(got, want) {
		t.Errorf("it lists %q, want %q", got, want)
	}
}
