package consensus

// An heir that has stood still, or whose link has, cannot tell how old an order to campaign is. If the leader has given the hand-over up,
// and gone on, a campaign would only depose it. If it has not, as when both stood still, it orders nothing while it waits.
// So the heir first reads what came behind the order. No answer rests on this, since any packet may be late.

// hesitationTicks is the time to read what has arrived.
const hesitationTicks = 5

type hesitation struct {
	until int      // tick
	order Packet   // to campaign
	end   Position // of the log, when the order came
}

// Hesitate holds back any order to campaign for a moment. It is then obeyed only if the log has not changed.
func (n *Node) Hesitate() { n.hesitation = hesitation{until: n.ticks + hesitationTicks} }

// hesitateAfterSilence is for the leader's first packet after as long as a hand-over lasts.
func (n *Node) hesitateAfterSilence(from int) {
	if from == n.lastLeader && n.quiet >= leaseTicks && !n.Leads() && n.ticks > n.hesitation.until {
		n.Hesitate()
	}
}

func (n *Node) hesitates() bool { return n.ticks < n.hesitation.until }

func (n *Node) holdOrder(p Packet) {
	n.hesitation.order, n.hesitation.end = p, n.log.position(n.log.last)
}

func (n *Node) endHesitation() {
	h := n.hesitation
	if n.ticks != h.until || h.order.Raft == nil {
		return
	}
	if h.end == n.log.position(n.log.last) && n.admits(h.order) {
		n.filter(h.order)
	}
}
