package node

import "time"

// saveAgainAfter is the wait between two attempts to save one of the small files in the data folder.
const saveAgainAfter = time.Second

// saveUntilDone repeats a save until it succeeds, or the node closes. Only the first failure is logged, with the complaint.
// Each attempt must save what is current by then.
func (n *Node) saveUntilDone(complaint string, save func() error) {
	err := n.disk.Await(save)
	if err != nil {
		n.log.Error(complaint+". It keeps trying", "error", err)
	}
	for err != nil {
		select {
		case <-n.closing:
			return
		case <-time.After(saveAgainAfter):
			err = n.disk.Await(save)
		}
	}
}
