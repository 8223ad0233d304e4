package drill

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/proof/rig/clock"
)

// takeProfiles writes each voter's, for the length of the load. A voter that is killed meanwhile has none.
func (d *drill) takeProfiles(ctx context.Context) {
	if d.Profiles == "" || clock.Wait(ctx, time.Until(d.start)) != nil {
		return
	}
	var taking sync.WaitGroup
	for _, r := range d.cluster.Replicas[:len(d.direct.Replicas)] {
		taking.Go(func() {
			if err := d.takeProfile(ctx, r); err != nil {
				d.notef("there is no profile of %s: %v", r.Name, err)
			}
		})
	}
	taking.Wait()
}

func (d *drill) takeProfile(ctx context.Context, r *rig.Replica) error {
	if err := os.MkdirAll(d.Profiles, 0o755); err != nil {
		return err
	}
	profile, err := r.Profile(ctx, max(1, int(d.File.Duration)))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(d.Profiles, r.Name+".pprof"), profile, 0o644)
}
