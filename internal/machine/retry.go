package machine

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/release"
)

// A job marks the entries for which it fails. A retry is one more run with the same id, on only those.
// It is a new step for each, under the active version and at its own time. Only an operator starts one, since the keys may have been mended by hand.

// LatestRun returns the latest run of the job with an id, or nil.
func (r *Registry) LatestRun(id string) *JobRun {
	for i := range slices.Backward(r.Jobs) {
		if r.Jobs[i].ID == id {
			return &r.Jobs[i]
		}
	}
	return nil
}

// nextMark returns the mark of a job that starts now. It is 0 if entries cannot hold one.
func (u *upgrades) nextMark() uint32 {
	if !release.JobsMarkFailures.At(u.level) || u.registry.Stamp > mostStamp {
		return 0
	}
	return uint32(len(u.registry.Jobs) + 1)
}

// retryJob succeeds and changes nothing if a retry is running, or no key is left for one.
func (m *Machine) retryJob(c *Command) {
	u, active := m.upgrades, m.upgrades.active()
	switch last := u.registry.LatestRun(c.JobID); {
	case last == nil:
		m.refuse(protocol.UnknownJob, "no job has the id %.128q; `rulebook job` lists them", c.JobID)
	case last.EndedAt == 0 && !last.Retry:
		m.refuseBehindPass()
	case last.EndedAt == 0 || last.Failed == 0 && !(last.Retry && last.Stopped):
	case last.mark == 0:
		m.refuse(protocol.WrongLevel, "job %q did not mark the keys for which it failed, which needs format level %d; the feed names them, so mend them with calls", last.ID, release.JobsMarkFailures)
	case !sameJob(last.Name, u.versions[last.Version-1].Description, active.Description):
		m.refuse(protocol.UnknownJob, "version %d has no job %s with the table and the arguments of version %d; upgrade to rules that do", active.Number, last.Name, last.Version)
	case m.passMayBegin():
		m.beginJob(c, JobRun{Name: last.Name, Args: last.Args, Table: last.Table, Retry: true, mark: last.mark})
	}
}
