package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server"
)

// noticesWithin is how long a replica that is cut off may take to stop serving.
const noticesWithin = 3 * time.Second

type revokeCommand struct {
	Name string `arg:"" help:"The name in a caller's, an operator's or an observer's credentials."`
	Dir  string `placeholder:"DIR" help:"The folder made by init, which knows the names that were issued (default: the one that holds the credentials)."`
	// Force ends a name of which there is no trace. It is off because that is usually a typo, and the key that was meant would go on working.
	// Set it if the name is right, and its folder is out of reach. Its gain was not measured. See journal/bugs/mistyped-name-is-revoked.md.
	Force bool `help:"Revoke the name even if no replica has seen it, and DIR has no record of it."`
	target
}

func (*revokeCommand) Help() string {
	return `From one index on, the cluster refuses every command in that name, and each replica closes its connections. It is permanent, so give the holder new credentials under another name. For the caller shop, choose shop+2, which shares its idempotency keys, so that no resend runs twice. An upgrade that it had scheduled will not happen, and the changes of voters that it signed are first signed again by you. A name that no replica has seen, and that was not issued from DIR, is refused as a likely typo. An operator cannot revoke itself, so one is always left. A voter's key is replaced with ` + "`rulebook rotate`" + `.

	rulebook revoke shop --credentials prod/operator`
}

type revokeReport struct {
	Name  string `json:"name"`
	Index uint64 `json:"index"`
	// Connections is how many it had just before.
	Connections int `json:"connections"`
	// Pending are the replicas that have not confirmed it.
	Pending []string `json:"pending"`
}

func (c *revokeCommand) Run(ctx context.Context, out *output) error {
	connection, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	config, members, err := c.survey(ctx)
	if err == nil {
		members, err = c.withFollowers(ctx, config, members)
	}
	if err != nil {
		return err
	}
	if err := c.checkName(config, members); err != nil {
		return err
	}
	report := revokeReport{Name: c.Name}
	var seen int
	for _, m := range members {
		if m.Status != nil {
			report.Connections += m.Status.Connections[c.Name]
			seen = max(seen, m.Status.ObserversSeen)
		}
	}
	if report.Index, err = connection.Revoke(ctx, c.Name); err != nil {
		return err
	}
	answered := time.Now()
	if err := c.noteRevoked(c.Name); err != nil { // credentials may be kept where nothing can be written
		out.say("The name could not be noted, so check that it is still revoked after any `rulebook vouch`: %v", err)
	}
	c.warnOfVoidOrders(ctx, connection, report.Index, out)
	report.Pending = c.unconfirmed(ctx, config, members).names()
	awaited := report.Pending
	// An observer that is cut off is on no replica's list of children.
	if seen > len(members.observers()) {
		awaited = append(slices.Clip(awaited), "any observer that is out of reach")
	}
	// Nor may a voter have heard of its removal.
	if slices.ContainsFunc(members.latestVoters().Members, func(m voters.Member) bool { return m.Stage == voters.Removed }) {
		awaited = append(slices.Clip(awaited), "any removed voter that still runs")
	}
	if len(awaited) > 0 {
		out.say("Waiting until %s can give a caller nothing without having heard of it.", strings.Join(awaited, ", "))
		_ = pause(ctx, server.RecordsLease+noticesWithin-time.Since(answered)) // the revocation stands anyway
	}
	return out.result(report, report.show)
}

// checkName refuses a name of which there is no trace. In development none is issued.
func (c *revokeCommand) checkName(config client.Config, members roster) error {
	if c.Force || config.Credentials == nil || slices.ContainsFunc(members, c.isKnownTo) {
		return nil
	}
	dir := cmp.Or(c.Dir, filepath.Join(c.Credentials, ".."))
	issued, err := cluster.WasIssued(dir, config.Credentials.File.ID, c.Name)
	if issued {
		return nil
	}
	finding := fmt.Sprintf("%s has no record of it", dir)
	if err != nil {
		finding = fmt.Sprintf("the names that were issued cannot be read: %v", err)
	}
	return fmt.Errorf("nothing was revoked, since no replica has seen the name %s, and %s\n"+
		"Check its spelling. If that is right, pass --dir with the folder that issued it, or --force", c.Name, finding)
}

// isKnownTo reports whether a replica has met the name since it started, or has it in its state.
func (c *revokeCommand) isKnownTo(m member) bool {
	if m.Name == c.Name {
		return true
	}
	if m.Status == nil {
		return false
	}
	_, connected := m.Status.Connections[c.Name]
	_, voter := m.Status.Voters.Find(c.Name)
	return connected || voter != 0 || c.hasSigned(m.Status.Orders) || slices.Contains(m.Status.Revoked, c.Name)
}

func (c *revokeCommand) hasSigned(orders []status.Order) bool {
	return slices.ContainsFunc(orders, func(o status.Order) bool { return o.By == c.Name })
}

// warnOfVoidOrders repeats a replica's alarms if the name's orders were not all signed again. Those say what to do.
// Only a replica that serves, and has run the revocation, raises them. The revocation stands anyway, so it gives up quietly.
func (c *revokeCommand) warnOfVoidOrders(ctx context.Context, connection *client.Client, revokedAt uint64, out *output) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	own, err := connection.Status(ctx, connection.Current())
	for err != nil || own.State != status.Serving || own.Index < revokedAt {
		if pause(ctx, pollEvery) != nil {
			return
		}
		own, err = connection.Status(ctx, connection.Current())
	}
	if c.hasSigned(own.Orders) {
		for _, alarm := range own.Alarms {
			out.say("%s: ALARM: %s", own.Name, alarm)
		}
	}
}

// unconfirmed waits for the replicas that serve to turn the name away, and returns all that do not yet.
// The revocation stands whatever happens here, so it gives up quietly.
func (c *revokeCommand) unconfirmed(ctx context.Context, config client.Config, members roster) roster {
	for began := time.Now(); ; {
		members = members.where(func(m member) bool {
			return m.Name != c.Name && (m.Status == nil || !slices.Contains(m.Status.Revoked, c.Name))
		})
		if len(members.serving()) == 0 || time.Since(began) > c.Timeout || pause(ctx, pollEvery) != nil {
			return members
		}
		config.Replicas = nil
		for _, m := range members {
			config.Replicas = append(config.Replicas, client.Replica{Name: m.Name, Site: m.Site, Address: m.Address, Observer: m.observer})
		}
		if later, err := poll(ctx, config); err == nil {
			members = later
		}
	}
}

func (r revokeReport) show(w io.Writer) {
	fmt.Fprintf(w, "Revoked %s at index %s.", r.Name, count(r.Index))
	if r.Connections == 0 {
		fmt.Fprintln(w, " It had no connection.")
	} else {
		fmt.Fprintf(w, " Connections closed: %d.\n", r.Connections)
	}
	if len(r.Pending) > 0 {
		fmt.Fprintf(w, "Not yet confirmed by %s. No command of %s can run there either, and the rest follows when they catch up.\n", strings.Join(r.Pending, ", "), r.Name)
	}
}
