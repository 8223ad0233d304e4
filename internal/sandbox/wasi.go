package sandbox

import "encoding/binary"

const (
	errnoBadFile = 8
	maxPrinted   = 4096 // bytes kept of what one call prints
)

// wasiCalls stand in for the WASI functions that Go's runtime, os and time import whether or not
// the rules use them. None keeps any state. wazero's own WASI would not do: its clock and its
// random source move on from call to call, and it writes to memory without marking it.
var wasiCalls = map[string]hostFunc{
	"args_sizes_get":    {signature("ii", "i"), (*Instance).noStrings},
	"environ_sizes_get": {signature("ii", "i"), (*Instance).noStrings},
	"args_get":          {signature("ii", "i"), answer(0)},
	"environ_get":       {signature("ii", "i"), answer(0)},
	"sched_yield":       {signature("", "i"), answer(0)},
	"clock_time_get":    {signature("iIi", "i"), (*Instance).stoppedClock},
	"random_get":        {signature("ii", "i"), (*Instance).fixedBytes},
	"poll_oneoff":       {signature("iiii", "i"), (*Instance).noEvents},
	"fd_write":          {signature("iiii", "i"), (*Instance).print},
	"proc_exit":         {signature("i", ""), (*Instance).exit},

	// There are no files.
	"fd_close":            {signature("i", "i"), answer(errnoBadFile)},
	"fd_read":             {signature("iiii", "i"), answer(errnoBadFile)},
	"fd_seek":             {signature("iIii", "i"), answer(errnoBadFile)},
	"fd_filestat_get":     {signature("ii", "i"), answer(errnoBadFile)},
	"path_open":           {signature("iiiiiIIii", "i"), answer(errnoBadFile)},
	"fd_fdstat_get":       {signature("ii", "i"), answer(errnoBadFile)},
	"fd_fdstat_set_flags": {signature("ii", "i"), answer(errnoBadFile)},
	"fd_prestat_get":      {signature("ii", "i"), answer(errnoBadFile)},
	"fd_prestat_dir_name": {signature("iii", "i"), answer(errnoBadFile)},
}

// low returns a 32-bit argument.
func low(arg uint64) uint64 { return uint64(uint32(arg)) }

func answer(errno uint64) func(*Instance, []uint64) {
	return func(_ *Instance, stack []uint64) { stack[0] = errno }
}

func (in *Instance) noStrings(stack []uint64) {
	clear(in.write(low(stack[0]), 4))
	clear(in.write(low(stack[1]), 4))
	stack[0] = 0
}

// stoppedClock always says one second past 1970, since Go's runtime will not start at zero.
func (in *Instance) stoppedClock(stack []uint64) {
	binary.LittleEndian.PutUint64(in.write(low(stack[2]), 8), 1e9)
	stack[0] = 0
}

func (in *Instance) fixedBytes(stack []uint64) {
	b := in.write(low(stack[0]), low(stack[1]))
	in.charge(int64(len(b)))
	for i := range b {
		b[i] = byte(i*151 + 7)
	}
	stack[0] = 0
}

// noEvents must succeed: Go's runtime sleeps while it reports a panic, and the message would be lost.
func (in *Instance) noEvents(stack []uint64) {
	clear(in.write(low(stack[3]), 4))
	stack[0] = 0
}

// print keeps the start of what the guest writes to any file, which is how a panic's message arrives.
func (in *Instance) print(stack []uint64) {
	const vectorSize = 8 // an address and a length
	vectors := in.read(low(stack[1]), low(stack[2])*vectorSize)
	in.charge(int64(len(vectors)))
	total := uint32(0)
	for ; len(vectors) > 0; vectors = vectors[vectorSize:] {
		at, n := binary.LittleEndian.Uint32(vectors), binary.LittleEndian.Uint32(vectors[4:])
		text := in.read(uint64(at), uint64(n))
		in.printed = append(in.printed, text[:min(len(text), maxPrinted-len(in.printed))]...)
		total += n
	}
	binary.LittleEndian.PutUint32(in.write(low(stack[3]), 4), total)
	stack[0] = 0
}

func (in *Instance) exit([]uint64) {
	if len(in.printed) == 0 {
		in.printed = append(in.printed, "the rules exited, as by os.Exit: return an error instead"...)
	}
	in.fail(Trapped)
}
