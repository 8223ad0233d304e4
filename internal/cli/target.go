package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

const (
	pollEvery = 100 * time.Millisecond

	addrVariable        = "RULEBOOK_ADDR"
	credentialsVariable = "RULEBOOK_CREDENTIALS"
)

// target holds the flags of every command that talks to a cluster.
type target struct {
	Addr        []string      `env:"RULEBOOK_ADDR" placeholder:"HOST:PORT" help:"A replica to talk to; repeat it to fail over. The default is every replica that the credentials list, or those of the dev cluster in .rulebook, or else 127.0.0.1:7100."`
	Credentials string        `env:"RULEBOOK_CREDENTIALS" placeholder:"DIR" help:"A caller's or an operator's folder, from init. A dev cluster needs none."`
	Timeout     time.Duration `default:"${timeout=10s}" placeholder:"TIME" help:"How long to keep trying each request (default ${default})."`

	conflict error // see AfterApply
}

// config leaves out the observers that the credentials list.
func (t *target) config() (client.Config, error) {
	config, err := t.listed()
	config, _ = config.Split()
	return config, err
}

func (t *target) listed() (client.Config, error) {
	config := client.Addresses(loopbackPort(devPort))
	err := t.conflict
	if err != nil {
		return config, err
	}
	if t.Credentials != "" {
		if config, err = client.Load(t.Credentials); err != nil {
			return config, fmt.Errorf("%w\n--credentials takes a folder made by `rulebook init`, such as %s", err, memberFolder(t.Credentials, string(cluster.Operator)))
		}
	} else if t.besideDev() {
		if config, err = client.Load(filepath.Join(devFolder, cluster.FileName)); err != nil {
			return config, err
		}
	}
	if len(t.Addr) > 0 {
		config.Replicas, config.Pinned = client.Addresses(t.Addr...).Replicas, true
	}
	if config.Timeout = t.Timeout; t.Timeout <= 0 {
		return config, fmt.Errorf("--timeout must be above zero, and is %v", t.Timeout)
	}
	return config, nil
}

// besideDev reports whether the flags name no cluster, and the current folder has one of dev's.
func (t *target) besideDev() bool {
	_, err := loadDevCluster(devFolder)
	return len(t.Addr) == 0 && t.Credentials == "" && err == nil
}

// memberFolder is an example of a member's folder. It is the right one, if dir is the whole cluster's.
func memberFolder(dir, name string) string {
	if !exists(filepath.Join(dir, cluster.AuthorityFolder)) {
		dir = "prod"
	}
	return filepath.Join(dir, name)
}

// connect returns a client and one replica's status. Where the client alone
// would keep trying, it fails at once if no replica is there.
func (t *target) connect(ctx context.Context) (*client.Client, client.Status, error) {
	c, own, err := t.reach(ctx)
	if err != nil && c != nil {
		c.Close()
		c = nil
	}
	return c, own, err
}

// connectToCall is connect for a command that does not need the right to read the status.
func (t *target) connectToCall(ctx context.Context) (*client.Client, error) {
	c, _, err := t.reach(ctx)
	if c != nil {
		err = nil
	}
	return c, err
}

// reach returns a client if a replica answers, even if only to say that these credentials may not read its status.
func (t *target) reach(ctx context.Context) (*client.Client, client.Status, error) {
	config, err := t.config()
	if err != nil {
		return nil, client.Status{}, err
	}
	c, err := client.New(config)
	if err != nil {
		return nil, client.Status{}, err
	}
	own, err := c.Status(ctx, "")
	if absent := t.absence(config, err); absent != nil {
		c.Close()
		return nil, own, absent
	}
	return c, own, err
}

// findAlive has a new client begin with a replica that answers. If there is none, its first request will say so.
func findAlive(ctx context.Context, c *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, statusWithin)
	defer cancel()
	c.Status(ctx, "")
}

// do makes one call. Like connect, it fails at once if no replica is there. But it finds that out
// beside the call, and not before it, since a keyed call's minute of grace counts from its start.
func (t *target) do(ctx context.Context, command client.Command) (client.Answer, error) {
	config, err := t.config()
	if err != nil {
		return client.Answer{}, err
	}
	c, err := client.New(config)
	if err != nil {
		return client.Answer{}, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	probed := make(chan error, 1)
	go func() {
		_, err := c.Status(ctx, "")
		failure, _ := errors.AsType[*client.Error](err)
		slow := failure != nil && (failure.Code == client.CodeSilent || failure.Code == client.CodeStalled)
		if err = t.absence(config, err); err != nil && !slow && c.Now().IsZero() { // Once a replica has served, the call fails over by itself.
			cancel()
		}
		probed <- err
	}()
	answer, err := c.Do(ctx, command)
	if err != nil && !client.Unknown(err) && c.Now().IsZero() {
		err = cmp.Or(<-probed, err)
	}
	return answer, err
}

// absence explains why no replica gave its status. It is nil if one did, or only said that these credentials may not read it.
func (t *target) absence(config client.Config, err error) error {
	refusal, _ := errors.AsType[*client.Error](err)
	if err == nil || refusal != nil && refusal.Code == api.CodeForbidden {
		return nil
	}
	if refusal != nil && refusal.Code == protocol.Revoked {
		return err
	}
	hint := "Start a cluster with `rulebook dev`, or name one with --addr. One made by `rulebook init` also needs --credentials."
	if config.Credentials != nil {
		hint = "Check that the replicas run, and that the credentials are this cluster's. A dev cluster takes none."
		if t.Credentials == os.Getenv(credentialsVariable) {
			hint += "\nThese credentials, " + t.Credentials + ", come from $" + credentialsVariable + "."
		}
	} else if t.besideDev() {
		hint = "Resume the cluster in " + devFolder + " with `rulebook dev`, or name another with --addr or --credentials."
	}
	return fmt.Errorf("no replica answers: %w\n%s", err, hint)
}

// everyone returns a configuration that names all the voters. Unless a cluster file
// lists them as they now are, it learns of them from a replica that answers.
func (t *target) everyone(ctx context.Context) (client.Config, error) {
	c, own, err := t.connect(ctx)
	if err != nil {
		return client.Config{}, err
	}
	c.Close()
	config, err := t.config()
	if config.Pinned = true; err != nil {
		return config, err
	}
	if config.Replicas[0].Name != "" {
		list := own.Voters
		if config.Credentials != nil && config.Credentials.File.Revision.After(list.Revision) {
			list = config.Credentials.File.Voters() // that replica has missed a change
		}
		config.Replicas = followVoters(config.Replicas, list)
		return config, nil
	}
	if len(config.Replicas) == 1 {
		own.Address = config.Replicas[0].Address // which is known to work from here
	}
	config.Replicas = []client.Replica{{Name: own.Name, Site: own.Site, Address: own.Address, Observer: !own.Votes()}}
	for _, p := range own.Peers {
		config.Replicas = append(config.Replicas, client.Replica{Name: p.Name, Site: p.Site, Address: p.Address})
	}
	slices.SortFunc(config.Replicas, func(a, b client.Replica) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return config, nil
}

// followVoters brings the replicas of a cluster file up to date. It keeps the file's addresses, and leaves out the learners.
// After an override even a list with no changes counts, since the file may have a change that was lost.
func followVoters(listed []client.Replica, list voters.List) (present []client.Replica) {
	if list.Revision == (voters.Revision{}) || len(list.Members) == 0 {
		return listed
	}
	for _, m := range list.Members {
		r := client.Replica{Name: m.Name, Site: m.Site, Address: m.Client}
		if at := slices.IndexFunc(listed, func(r client.Replica) bool { return r.Name == m.Name }); at >= 0 {
			r = listed[at]
		}
		if m.Stage != voters.Learner && m.Stage != voters.Removed {
			present = append(present, r)
		}
	}
	return present
}

// survey asks every replica how it is.
func (t *target) survey(ctx context.Context) (client.Config, roster, error) {
	config, err := t.everyone(ctx)
	if err != nil {
		return config, nil, err
	}
	members, err := poll(ctx, config)
	if err == nil {
		config, members, err = pollPresent(ctx, config, members)
	}
	if err == nil && members.lead().Status == nil {
		var reasons []string
		for _, m := range members {
			reasons = append(reasons, m.Error)
		}
		err = fmt.Errorf("no replica gives its status:\n%s", strings.Join(reasons, "\n"))
	}
	return config, members, err
}

// pollPresent polls again if the members know of other voters than those that were asked. The first to answer may have been far behind.
// A member that raises an alarm stays on the roster, although it may be no voter.
func pollPresent(ctx context.Context, config client.Config, members roster) (client.Config, roster, error) {
	list := members.latestVoters()
	if len(members.serving()) == 0 && config.Credentials != nil && config.Credentials.File.After(list.Revision) {
		return config, members, nil // all that answer have missed a change
	}
	present := followVoters(config.Replicas, list)
	for i, m := range members {
		if r := config.Replicas[i]; !slices.Contains(present, r) && (m.observer || m.Status != nil && len(m.Status.Alarms) > 0) {
			r.Observer = true
			present = append(present, r)
		}
	}
	if len(present) == len(config.Replicas) && !slices.ContainsFunc(present, func(r client.Replica) bool { return !slices.Contains(config.Replicas, r) }) {
		return config, members, nil
	}
	config.Replicas = present
	members, err := poll(ctx, config)
	return config, members, err
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
