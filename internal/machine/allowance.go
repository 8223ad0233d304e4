package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

// Every replica keeps what a batch has replaced until that batch is final. So a batch has an allowance, and a call that would
// pass it is refused, to be sent again. This is the one result that depends on where batches begin, which the log records.

// mostReplaced is a batch's allowance, in bytes of undo log. Changing it changes results.
const mostReplaced = 64 << 20

// batchHasRoom always holds for a batch's first write, so that each call can run in some batch.
func (m *Machine) batchHasRoom(e *execution) bool {
	used := m.undo.replaced
	return used+e.replaces <= mostReplaced || used == 0 || e.replaces == 0 || !release.BatchesHaveAnAllowance.At(m.catalog.Level)
}

// Wanted returns the bytes that the calls of the last batch replaced, or would have but for its allowance. It is no part of the state.
func (m *Machine) Wanted() int { return int(m.undo.replaced + m.undo.refused) }

// refuseForBatch uses the code at which the Go clients of every release send a call again at once.
func (e *execution) refuseForBatch() {
	*e = execution{needs: settings.NoRoom}
	e.refuseForNow(protocol.CatchingUp, "the calls before this one in its batch have replaced %d MiB of records, which is all that one batch may; try again", mostReplaced>>20)
}
