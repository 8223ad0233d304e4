package tariff

// Bad returns t with a defect, to show what becomes of rules that have one: about one command in
// 1,000 writes its records and then traps or loops for ever.
func (t Tariff) Bad() Tariff {
	t.label += "-bad"
	t.bad = true
	return t
}

// misbehave is the defect. x is a number that varies between an account's commands.
func (t *Tariff) misbehave(account string, x uint64) {
	if t.bad {
		strike(uint64(fnv1a(account)) + x)
	}
}

func strike(s uint64) {
	if s%997 != 0 {
		return
	}
	for s%2 == 1 {
		s += 2
	}
	panic("lanterna: the bad variant's deliberate defect")
}

// fnv1a spares every module the packages that hash/fnv brings with it.
func fnv1a(s string) uint32 {
	h := uint32(2166136261)
	for i := range len(s) {
		h = (h ^ uint32(s[i])) * 16777619
	}
	return h
}
