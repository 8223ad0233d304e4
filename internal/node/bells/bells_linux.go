package bells

import (
	"sync/atomic"
	"syscall"
	"unsafe"

	"example.com/rulebook/internal/machine/crew"
)

// Quickest returns bells at which each worker sleeps in the kernel, on a thread of its own. Any number of crews may share them.
func Quickest() crew.Bells { return futex{} }

// futex waits on the count of rings itself. A worker's bit says which rings are for it. Beyond 32, some are woken needlessly.
type futex struct{}

const waitBitset, wakeBitset, private = 9, 10, 128

func bit(worker int) uint32 { return 1 << (worker % 32) }

func (futex) Wait(rings *atomic.Uint32, heard uint32, worker int) { block(rings, heard, bit(worker)) }

func (futex) Ring(rings *atomic.Uint32, from, to int) {
	const all = 1<<31 - 1
	var bits uint32
	for worker := from; worker < to; worker++ {
		bits |= bit(worker)
	}
	syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(rings)), wakeBitset|private, all, 0, 0, uintptr(bits))
}

// block gives up the goroutine's processor at once. In an ordinary system call it could keep that from the others for 10 ms.
// The stack must not grow meanwhile. Every error means only that the worker looks for work again.
//
//go:nosplit
//go:norace
func block(word *atomic.Uint32, was, bits uint32) {
	entersyscallblock()
	syscall.RawSyscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(word)), waitBitset|private, uintptr(was), 0, 0, uintptr(bits))
	exitsyscall()
}

// Go's runtime keeps these two open to other packages: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
