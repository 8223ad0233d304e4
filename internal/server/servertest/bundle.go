package servertest

import (
	"bytes"
	"cmp"
	"sync/atomic"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/replica/wire"
)

// OneByOne is SubmitAll for a test's backend, which wants to see each command. The error of any is that of all.
func OneByOne(b order.Bundle, submit func([]byte, order.Done)) {
	receipts, failures := make([]machine.Receipt, b.Count), make([]error, b.Count)
	commands := wire.Reader{Rest: bytes.Clone(b.Commands)}
	var ended atomic.Int64
	for i := range b.Count {
		submit(commands.Sized(), func(receipt machine.Receipt, err error) {
			receipts[i], failures[i] = receipt, err
			if ended.Add(1) == int64(b.Count) {
				b.Done(receipts, cmp.Or(failures...))
			}
		})
	}
}
