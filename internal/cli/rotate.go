package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

type rotateCommand struct {
	Step string `arg:"" enum:"trust,switch,retire" help:"trust, then switch, then retire."`
	Dir  string `required:"" placeholder:"DIR" help:"The folder made by init, with cluster.json, authority/ and every credentials folder to keep."`
	// Force rotates where the cluster cannot confirm its voters. It is off because a stale cluster file gives a removed voter a new key, or takes a voter for a learner.
	// Set it if you know that file to be current. Its gain was not measured. See journal/bugs/rotation-trusts-a-stale-list.md.
	Force bool `help:"Take DIR/cluster.json to be current: switch although the cluster is out of reach, or retire although it lists a learner."`
}

func (*rotateCommand) Help() string {
	return `Each step rewrites ca.pem, cert.pem and key.pem in every credentials folder in DIR. Hand those out, and restart the replicas one at a time, and the callers, before the next step. The cluster serves throughout.

Whoever has no folder in DIR is shut out by the last step, and so is each removed voter. To know those, switch asks the cluster, with an operator's credentials from DIR. That is how a voter's key, or the authority's, is replaced. Any other name is ended sooner with ` + "`rulebook revoke`" + `.

	rulebook rotate trust --dir prod    # everyone trusts a new authority too
	rulebook rotate switch --dir prod   # everyone is signed by it
	rulebook rotate retire --dir prod   # nobody trusts the old one`
}

var afterRotating = map[cluster.Step]string{
	cluster.Trust:  "Once they all have theirs, run `rulebook rotate switch`.",
	cluster.Switch: "Once they all have theirs, run `rulebook rotate retire`.",
	cluster.Retire: "Once the replicas have theirs, nothing that the old authority signed is admitted.",
}

func (c *rotateCommand) Run(ctx context.Context, out *output) error {
	if !exists(c.Dir) {
		return fmt.Errorf("there is no folder %s: --dir must hold the authority that `rulebook init` made", c.Dir)
	}
	dir, err := openFolder(c.Dir)
	if err != nil {
		return err
	}
	defer dir.close()
	step := cluster.Step(c.Step)
	if step != cluster.Retire { // which keeps the list of the step before
		switch err, file := c.learnVoters(ctx), filepath.Join(c.Dir, cluster.FileName); {
		case err != nil && step == cluster.Switch && cluster.Rotating(c.Dir) && !c.Force: // the first step whose keys outlast the rotation
			return fmt.Errorf("nothing was changed, since the cluster could not be asked for its voters, and one that was removed must get no new key: %w\n"+
				"Run this where the cluster serves. If you cannot, check that %s lists no voter that has been removed, and add --force", err, file)
		case err != nil:
			out.say("The cluster could not be asked for its voters, so each one that %s lists gets a new key: %v", file, err)
		}
	}
	next := afterRotating[step]
	if step == cluster.Retire && !cluster.Rotating(c.Dir) { // it is allowed, to finish one that was interrupted
		next = "But no rotation was under way, so the authority is the same, and this shuts nobody out, unless it completes a `retire` that was interrupted. To begin one, run `rulebook rotate trust`."
	}
	if step == cluster.Retire && !c.Force {
		if err := checkNoLearner(c.Dir); err != nil {
			return err
		}
	}
	members, err := cluster.Rotate(c.Dir, step)
	if err != nil {
		return err
	}
	var names []string
	for _, m := range members {
		names = append(names, m.Name)
	}
	return out.result(map[string]any{"step": c.Step, "members": names}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote new .pem files for %s.\n", strings.Join(names, ", "))
		fmt.Fprintln(w, "Hand them out, and restart each holder: replicas one at a time.")
		fmt.Fprintln(w, next)
	})
}

// learnVoters brings the folder's list up to date, so that no removed voter gets a new key.
func (c *rotateCommand) learnVoters(ctx context.Context) error {
	folders, err := cluster.OperatorFolders(c.Dir)
	if err == nil {
		err = errors.New("no replica that serves has answered an operator's credentials from that folder")
	}
	for _, folder := range folders {
		files := voterChange{Dir: c.Dir, target: target{Credentials: folder, Timeout: statusWithin}}
		if _, members, unreached := files.survey(ctx); unreached == nil && members.lead().is(status.Serving) {
			return files.record(members.servedVoters())
		}
	}
	return err
}

// checkNoLearner guards the step that voids the signed orders, after which only its certificate shows that a member was promoted.
func checkNoLearner(dir string) error {
	path := filepath.Join(dir, cluster.FileName)
	file, err := cluster.Load(path)
	if at := slices.IndexFunc(file.Replicas, func(r cluster.Replica) bool { return r.Stage == voters.Learner }); err == nil && at >= 0 {
		return fmt.Errorf("nothing was changed, because %s lists %s as a learner. If it has become a voter, its new certificate must say so: "+
			"run `rulebook voters --dir %s`, which brings that file up to date. If it is still a learner, add --force", path, file.Replicas[at].Name, dir)
	}
	return err
}
