package sim

func init() {
	// crowd sends the leader a ping from each of more observers than it remembers in a term.
	verbs["crowd"] = func(s *story, _ line) {
		var parcels []byte
		for boot := range uint64(10_000) {
			parcels = append(parcels, parcelOf(2+2*boot, 1, ping)...)
		}
		s.intrude(s.machines[s.lastLeader], parcels)
	}
}
