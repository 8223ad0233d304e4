//go:build !faults

package node

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/size"
)

// hooks are where the fault build comes in. The release binary has none.
type hooks struct{}

func newHooks(string) hooks                                { return hooks{} }
func (hooks) fs() vfs.FS                                   { return vfs.Default }
func (hooks) programs(p replica.Programs) replica.Programs { return p }
func (hooks) watch(context.Context, *Node)                 {}
func (hooks) memoryUse() status.MemoryUse                  { return size.MemoryUse() }
