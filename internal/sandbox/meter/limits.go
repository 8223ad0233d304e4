package meter

// Limits on a module as it is given.
const (
	MaxModuleSize = 16 << 20

	maxTypes        = 1_000
	maxArity        = 128 // parameters, or results
	maxImports      = 100
	maxExports      = 1_000
	maxFunctions    = 50_000
	maxGlobals      = 100
	maxTableSize    = 100_000
	maxSegments     = 100_000
	maxFunctionSize = 512 << 10
	maxLocals       = 2_000
	maxNesting      = 5_000
	maxHeight       = 2_000 // of the operand stack

	// outOfBounds is an address beyond any memory, and far from overflowing.
	outOfBounds = 1 << 30
)

// Limits on what an engine is given to compile. Without them, a small module could take minutes
// and gigabytes on every replica at once.
const (
	maxRewrittenFunction = 1 << 20
	maxRewrittenCode     = 16 << 20
	maxLoopNesting       = 50
	maxFunctionEffort    = 40_000_000  // about 6,000 branches
	maxEffort            = 300_000_000 // Lanterna takes a tenth of it
)

// effort estimates the part of compiling f that grows faster than its length. A compiler works out
// what is live in each basic block, and merges each variable wherever paths meet.
func effort(f *function, globals int) int64 {
	var (
		branches, calls, loops int64
		open                   = []byte{opBlock}
	)
	for i := range f.code {
		switch in := &f.code[i]; in.op {
		case opBlock, opIf, opLoop:
			branches, open = branches+1, append(open, in.op)
			if in.op == opLoop {
				loops++
			}
		case opEnd:
			if open[len(open)-1] == opLoop {
				loops--
			}
			open = open[:len(open)-1]
		case opBrIf:
			branches++
		case opBrTable:
			branches += 1 + int64(len(f.labels(in)))/8 // its entries are much less work
		case opCall, opCallIndirect, opMemoryGrow, opMemoryCopy, opMemoryFill:
			calls++ // every global is loaded again after one
		}
		if loops > maxLoopNesting {
			refuse("loops are nested too deeply: the limit is %d", maxLoopNesting)
		}
	}
	const perVariable = 10 // as much work as this many pairs of branches
	variables := int64(len(f.locals) + f.height + globals)
	e := branches*branches + perVariable*(branches*variables+calls*int64(globals))
	if e > maxFunctionEffort {
		refuse("a function is too complex to compile, with %d branches and %d variables: split it", branches, variables)
	}
	return e
}

// A share is the rewritten code of some functions.
type share struct {
	code   buf
	effort int64
}

func (s *share) check() {
	if len(s.code) > maxRewrittenCode {
		refuse("its code is too long once it is metered: the limit is %d bytes", maxRewrittenCode)
	}
	if s.effort > maxEffort {
		refuse("it has too many complex functions to compile: split the longest")
	}
}
