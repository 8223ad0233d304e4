package plan

import (
	"testing"

	"example.com/rulebook/api/status"
)

func TestARewriteMustFitADiskThatIsNotYetShort(t *testing.T) {
	const state = 686 << 20
	for total, want := range map[int64]struct{ fits, ample bool }{0: {true, true}, 3000 << 20: {false, false}, 6 << 30: {true, false}, 20 << 30: {true, true}} {
		account := &Plan{Records: Records{RoomToKeep: true, Quota: Quota{Limit: 16 << 30, Before: state, After: 2 * state, Ample: 4 * state}}}
		account.MustFit(status.Disk{Total: total, Free: total - state, Snapshot: state, State: state})
		if p := Judge([]*Plan{account}); p.Fits() != want.fits || p.Records.RoomToKeep != want.ample {
			t.Errorf("on %d MiB, it fits: %v, and amply: %v", total>>20, p.Fits(), p.Records.RoomToKeep)
		}
	}
}
