package meter

import (
	"bytes"
	"fmt"
)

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

func checkLength(body buf) {
	if len(body) > maxRewrittenFunction {
		refuse("a function is too long once it is metered: split it")
	}
}

// effort estimates the part of compiling f that grows faster than its length. A compiler works out
// what is live in each basic block, and merges each variable wherever paths meet.
func effort(f *function, globals int, mostNested int64) int64 {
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
		if loops > mostNested {
			refuse("loops are nested too deeply: the limit is %d", mostNested)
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

// Limits on the values in a function. They came after the first release, so a module beyond them is only marked: see Module.Hazard.
const (
	maxValues = 1 << 20 // which take about 350 MiB to compile
	// A value takes eight bytes of real stack. So all of StackLimit takes at most 37 MB, and the engine allows 50.
	valuesPerUnit = 96
)

// values estimates, from above, the values that a compiler makes of f. Beside one for each instruction, those
// are what calls pass and return, and a new one for each variable and operand wherever paths meet.
func (v *validator) values(f *function) (n int64) {
	type construct struct {
		carried int64
		merges  bool
	}
	arity := func(s Signature) int64 { return int64(len(s.Params) + len(s.Results)) }
	open, assigned, merges := []construct{{}}, make([]byte, len(f.locals)), int64(0)
	land := func(label uint32) { open[len(open)-1-int(label)].merges = true }
	for i := range f.code {
		in := &f.code[i]
		switch n += min(price(in.op), 1); in.op {
		case opBlock, opIf, opLoop:
			open = append(open, construct{1, in.op == opIf})
			if in.value >= 0 {
				open[len(open)-1].carried = arity(v.types[in.value])
			}
		case opEnd:
			if c := open[len(open)-1]; c.merges {
				n, merges = n+c.carried, merges+1
			}
			open = open[:len(open)-1]
		case opBr, opBrIf:
			land(in.index)
		case opBrTable:
			for _, label := range f.labels(in) {
				land(label)
			}
		case opLocalSet, opLocalTee:
			assigned[in.index] = 1
		case opCall:
			n += arity(v.functions[in.index])
		case opCallIndirect:
			n += arity(v.types[in.index])
		}
	}
	return n + merges*int64(bytes.Count(assigned, []byte{1})+len(v.globals))
}

// hazard says why a function with so many values, and a frame of some size, might overwhelm an engine.
func hazard(values, frame int64) error {
	if values > min(maxValues, frame*valuesPerUnit) {
		return fmt.Errorf("a function makes too many values, %d, in its calls and where its branches meet: split it, or pass them in memory", values)
	}
	return nil
}

// detourHazard is the same for what detours add. Their values are short-lived, so they take no stack.
func detourHazard(values, detours int64) error {
	const valuesPerDetour = 16
	if values+detours*valuesPerDetour > maxValues {
		return fmt.Errorf("a function has too much arithmetic to compile, with %d remainders, operations on floats and the like: split it", detours)
	}
	return nil
}

// A tally is the rewritten code of the functions so far, and what counts against it.
type tally struct {
	code            buf
	start           int // of the first function
	effort, detours int64

	hazard, plainHazard error // the first of each
}

func (s *tally) check() {
	if len(s.code)-s.start > maxRewrittenCode {
		refuse("its code is too long once it is metered: the limit is %d bytes", maxRewrittenCode)
	}
	if s.effort > maxEffort {
		refuse("it has too many complex functions to compile: split the longest")
	}
}
