package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
)

// member is a replica's status, or why there is none.
type member struct {
	Name     string         `json:"name"`
	Site     string         `json:"site"`
	Address  string         `json:"address"`
	Status   *client.Status `json:"status"`
	Error    string         `json:"error,omitempty"`
	observer bool
	learner  bool
	silent   bool
}

func (m member) is(state status.State) bool { return m.Status != nil && m.Status.State == state }

// trouble says why a member does not serve.
func (m member) trouble() string {
	if m.Status == nil {
		return m.Error
	}
	return m.Status.Reason
}

// roster is every replica of a cluster.
type roster []member

func (r roster) where(keep func(member) bool) roster {
	return slices.DeleteFunc(slices.Clone(r), func(m member) bool { return !keep(m) })
}

func (r roster) voters() roster {
	return r.where(func(m member) bool { return !m.observer && !m.learner })
}

func (r roster) observers() roster { return r.where(func(m member) bool { return m.observer }) }

func (r roster) serving() roster {
	return r.where(func(m member) bool { return m.is(status.Serving) })
}

// stall is nil unless voters serve, and each of them says that the disks which a majority needs hang. Failing any voter, it goes by the others.
func (r roster) stall() error {
	serving := r.voters().serving()
	if len(serving) == 0 {
		serving = r.serving()
	}
	if len(serving) == 0 || slices.ContainsFunc(serving, func(m member) bool { return m.Status.Answers() }) {
		return nil
	}
	return errors.New(serving[0].Status.Stall())
}

// find returns the named member, and an error unless it gave its status.
func (r roster) find(name string) (member, error) {
	switch i := slices.Index(r.names(), name); {
	case i < 0:
		return member{}, fmt.Errorf("there is no replica %s: choose one of %v", name, r)
	case r[i].Status == nil:
		return r[i], fmt.Errorf("start replica %s, or choose another: %s", name, r[i].Error)
	default:
		return r[i], nil
	}
}

func (r roster) names() []string {
	names := make([]string, len(r))
	for i, m := range r {
		names[i] = m.Name
	}
	return names
}

func (r roster) String() string { return strings.Join(r.names(), ", ") }

// lead returns the member that speaks for the cluster: the serving leader, or
// failing that any that serves, or any that answers.
func (r roster) lead() member {
	rank := func(m member) int {
		switch {
		case m.Status == nil:
			return -1
		case m.Status.Parted:
			return 0
		case !m.is(status.Serving):
			return 1
		case m.observer || m.learner:
			return 2
		case m.Status.Role != status.Leader:
			return 3
		}
		return 4
	}
	return slices.MaxFunc(r, func(a, b member) int { return rank(a) - rank(b) })
}

// servedVoters returns the lead's list, or a later one of its era that another member serves. A follower may execute a change before the leader does.
func (r roster) servedVoters() voters.List {
	list := r.lead().Status.Voters
	for _, m := range r.voters().serving() {
		if theirs := m.Status.Voters; theirs.Era == list.Era && theirs.After(list.Revision) {
			list = theirs
		}
	}
	return list
}

// latestVoters returns the list of the lead if that serves, and otherwise the latest that any member knows of which has not parted.
func (r roster) latestVoters() (list voters.List) {
	if lead := r.lead(); lead.is(status.Serving) {
		return lead.Status.Voters
	}
	for _, m := range r {
		if m.Status == nil || m.Status.Parted {
			continue
		}
		for _, known := range []voters.List{m.Status.Voters, m.Status.LaterVoters} {
			if known.After(list.Revision) {
				list = known
			}
		}
	}
	return list
}

// report is the lead's status object, with every member's beside it.
func (r roster) report() any {
	return struct {
		*client.Status
		Replicas roster `json:"replicas"`
	}{r.lead().Status, r}
}
