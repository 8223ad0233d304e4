package meter

// Prices in fuel. An instruction that a guest could make slow costs more, so that fuel bounds time.
const (
	plainPrice = 1
	loadPrice  = 6 // it may miss the caches, and the next may wait for it
	storePrice = 3
	jumpPrice  = 4  // a call, or a jump through a table, may be mispredicted
	floatPrice = 12 // subnormal numbers take a slow path
	bulkPrice  = 12 // memory.copy and memory.fill, besides their bytes
	pagePrice  = PageSize >> bulkShift
	bulkShift  = 3 // a unit moves 8 bytes

	localsPerUnit = 4  // a call clears its locals
	fuelPerSlot   = 16 // of a function's code, for each unit of stack
)

func price(op byte) int64 {
	switch {
	case op == opBlock, op == opLoop, op == opElse, op == opEnd:
		return 0
	case isLoad(op):
		return loadPrice
	case isStore(op):
		return storePrice
	case op == opCall, op == opCallIndirect, op == opBrTable:
		return jumpPrice
	case makesNaN(op):
		return floatPrice
	case op == opMemoryCopy, op == opMemoryFill, op == opMemoryGrow:
		return bulkPrice
	}
	return plainPrice
}

// frameSize is the stack that a call of f takes. The price of the code counts, for two reasons: a
// compiler may give every value in it a slot, and a caller runs on after a return without looking
// at its fuel, so the price of all the open functions bounds how far a call can overrun.
func frameSize(f *function, costs []int64) int64 {
	var whole int64
	for _, cost := range costs {
		whole += cost
	}
	return max(minFrame, int64(len(f.locals)+f.height)+whole/fuelPerSlot)
}

// charges returns the fuel to take before each instruction.
//
// A run of code is paid for at its start, and ends wherever a branch can land. So every instruction
// that runs has been paid for, and one that an early exit skips may have been too.
func charges(f *function, costs []int64) []int64 {
	costs = append(costs[:0], make([]int64, len(f.code)+1)...)
	costs[0] = 1 + int64(len(f.locals)/localsPerUnit)
	type construct struct {
		op     byte
		payer  int
		landed bool
	}
	open := []construct{{}}
	land := func(label uint32) { open[len(open)-1-int(label)].landed = true }
	payer := 0
	for i := range f.code {
		in := &f.code[i]
		costs[payer] += price(in.op)
		switch in.op {
		case opBlock:
			open = append(open, construct{op: opBlock})
		case opIf:
			open = append(open, construct{op: opIf, payer: payer})
			if f.code[min(i+2, len(f.code)-1)].op != opEnd { // an arm of one instruction is not worth a charge
				payer = i + 1
			}
		case opLoop:
			open, payer = append(open, construct{op: opLoop}), i+1
		case opElse:
			payer = i + 1
		case opBr, opBrIf:
			land(in.index)
		case opBrTable:
			for _, label := range f.labels(in) {
				land(label)
			}
		case opEnd:
			c := open[len(open)-1]
			open = open[:len(open)-1]
			if c.op == opIf {
				payer = c.payer
			} else if c.op == opLoop || c.landed {
				payer = i + 1
			}
		}
	}
	return costs
}
