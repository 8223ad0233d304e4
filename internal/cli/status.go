package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

type statusCommand struct {
	target
	Wait       time.Duration `placeholder:"TIME" help:"Wait this long for every voter to serve, and fail if one does not. Use it between restarts."`
	MayRestart string        `placeholder:"NAME" help:"Fail unless the cluster would go on serving while this replica restarts."`
}

func (*statusCommand) Help() string {
	return `It asks every replica, and needs no majority. It prints what they say, and then fails unless one of them serves, which takes a majority. A script that needs them all to serve passes --wait.

It says how many more voters can fail, and warns of any restart that would pause or stop the cluster. A voter counts only while it serves, its disk neither hangs nor is full, and it reaches enough of the others. A script asks with --may-restart, which first has every disk save a ping.

Replicas record a digest at every 10,000th command; the last column compares each replica's with the leader's. Any learner follows, and then the observers, as the tree in which they are fed.

With --json it prints one replica's status object, the same as GET /v1/status. If it was given more than one replica, that is the leader's, and all of them are under "replicas".

	rulebook status
	rulebook status --wait 10m
	rulebook status --may-restart b1
	rulebook status --addr 127.0.0.1:7101 --json`
}

func (c *statusCommand) Run(ctx context.Context, out *output) error {
	config, members, err := c.await(ctx)
	if err != nil {
		return err
	}
	if out.json && c.MayRestart == "" && (len(c.Addr) == 1 || len(c.Addr) == 0 && c.Credentials == "" && !c.besideDev()) {
		cluster, own, err := c.connect(ctx)
		if err != nil {
			return err
		}
		cluster.Close()
		return cmp.Or(out.result(own, nil), roster{{Name: own.Name, Status: &own}}.outage())
	}
	if c.MayRestart != "" {
		config, members, err = c.confirmedSurvey(ctx)
	} else if members == nil {
		config, members, err = c.survey(ctx)
	}
	if err != nil {
		return err
	}
	if members, err = c.withFollowers(ctx, config, members); err != nil {
		return err
	}
	if err := cmp.Or(out.result(members.report(), members.show), members.outage()); err != nil || c.MayRestart == "" {
		return err
	}
	return members.checkRestart(c.MayRestart)
}

// outage is nil if the disks have room, and a member serves, or hears from a voter that does. None can without a majority.
// One that has withdrawn hears nothing.
func (r roster) outage() error {
	if slices.ContainsFunc(r.serving(), func(m member) bool { return m.Status.Margin != nil && m.Status.Margin.DisksFull }) {
		return errors.New("every call is refused, since the voters' disks are full. Do what the alarms say")
	}
	for _, m := range r {
		if m.is(status.Serving) || m.votes() && slices.ContainsFunc(m.Status.Peers, r.servesUnasked) {
			return r.stall()
		}
	}
	return errors.New("no majority serves. Start any voters that are down, and do what the reasons above say")
}

// servesUnasked believes a member's word that a peer serves, unless that peer has spoken for itself.
func (r roster) servesUnasked(p status.Peer) bool {
	_, err := r.find(p.Name)
	return p.State == status.Serving && err != nil
}

// await returns the first survey in which every voter serves, or none if no wait was asked for.
func (c *statusCommand) await(ctx context.Context) (client.Config, roster, error) {
	for began := time.Now(); c.Wait > 0; {
		config, members, err := c.survey(ctx)
		if err == nil {
			missing := members.where(func(m member) bool { return !m.is(status.Serving) })
			if len(missing) == 0 {
				return config, members, nil
			}
			err = fmt.Errorf("%s: %s", missing[0].Name, missing[0].trouble())
		}
		if time.Since(began) > c.Wait || pause(ctx, pollEvery) != nil {
			return config, nil, fmt.Errorf("not every voter serves, so stop no other. %w", err)
		}
	}
	return client.Config{}, nil, nil
}

func (r roster) show(w io.Writer) {
	lead, voters := r.lead().Status, r.voters()
	fmt.Fprintf(w, "%d of %d replicas are serving.", len(voters.serving()), len(voters))
	if lead.Version != 0 {
		fmt.Fprintf(w, " Version %d is active, at index %s.", lead.Version, count(lead.Index))
	}
	fmt.Fprintf(w, "\nHistory: %s\n", lead.History)
	showMargin(w, lead)
	showChanges(w, lead.Voters)
	held := "Records"
	if lead.HasOtherKeys() {
		held = "Keys"
	}
	for _, layout := range slices.Sorted(maps.Keys(lead.Layouts)) {
		fmt.Fprintf(w, "%s in layout %d: %s\n", held, layout, count(lead.Layouts[layout]))
	}
	if m := lead.Migration; m != nil {
		showMigration(w, m)
	}
	showEntries(w, &lead.Entries)
	showProbation(w, lead.Probation)
	if len(lead.Trusted) > 0 {
		fmt.Fprintln(w, describeTrust(lead.Trusted))
	}
	showSchedule(w, lead.Schedule)
	switch {
	case slices.Equal(lead.Relays, []string{protocol.NoRelays}):
		if len(r.observers()) > 0 {
			fmt.Fprintln(w, "Observers may pass on no calls: see `rulebook relays --help`")
		}
	case len(lead.Relays) > 0 && !slices.Contains(lead.Relays, "*"):
		fmt.Fprintf(w, "Observers may pass on only: %s\n", strings.Join(lead.Relays, ", "))
	}
	if len(lead.Revoked) > 0 {
		fmt.Fprintf(w, "Revoked: %s\n", strings.Join(lead.Revoked, ", "))
	}
	r.showLostRevocations(w)

	fmt.Fprintf(w, "\nREPLICA\tSITE\tADDRESS\tROLE\tSTATE\tINDEX\tVERSION\tDIGEST\tAGAINST %s\n", lead.Name)
	for _, m := range voters {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", m.Name, m.Site, m.Address, statusCells(m.Status), agreement(lead, m.Name))
	}
	r.showLearners(w)
	r.showObservers(w)
	r.showDeclines(w)
	notes := slices.Concat(
		r.differences("History", func(s *client.Status) string { return s.History }),
		r.differences("Release", func(s *client.Status) string { return s.Release }),
		r.differences("Binary", func(s *client.Status) string { return s.Binary }),
		r.differences("Trusting", func(s *client.Status) string { return strings.Join(s.Authorities, " and ") }),
		r.notes())
	if len(notes) > 0 {
		fmt.Fprintln(w)
		for _, note := range notes {
			fmt.Fprintln(w, note)
		}
	}
}

func statusCells(s *client.Status) string {
	switch {
	case s == nil:
		return "-\tunreachable\t-\t-\t-"
	case s.Version == 0: // it has nothing yet that a majority has attested
		return fmt.Sprintf("%s\t%s\t-\t-\t-", s.Role, s.State)
	case s.Digest.Value == "":
		return fmt.Sprintf("%s\t%s\t%s\t%d\t-", s.Role, s.State, count(s.Index), s.Version)
	}
	return fmt.Sprintf("%s\t%s\t%s\t%d\t%.8s at %s", s.Role, s.State, count(s.Index), s.Version, s.Digest.Value, count(s.Digest.Index))
}

// agreement is what lead found when it compared its digests with the named replica's.
func agreement(lead *client.Status, name string) string {
	i := slices.IndexFunc(lead.Peers, func(p status.Peer) bool { return p.Name == name })
	if i < 0 {
		return "-"
	}
	p := lead.Peers[i]
	if p.Digests == status.Agreed {
		return fmt.Sprintf("%s at %s", p.Digests, count(p.DigestIndex))
	}
	return string(p.Digests)
}

// differences says which replicas are which way, unless they are all alike.
func (r roster) differences(what string, of func(*client.Status) string) (lines []string) {
	groups := map[string]roster{}
	for _, m := range r {
		if m.Status != nil {
			groups[of(m.Status)] = append(groups[of(m.Status)], m)
		}
	}
	if len(groups) < 2 {
		return nil
	}
	for _, value := range slices.Sorted(maps.Keys(groups)) {
		lines = append(lines, fmt.Sprintf("%s %s: %s", what, cmp.Or(value, "unknown"), groups[value]))
	}
	return lines
}

// notes are the members' alarms, and their reasons for not serving.
func (r roster) notes() (notes []string) {
	for _, m := range r {
		var alarms []string
		if m.Status != nil {
			alarms = m.Status.Alarms
		}
		if trouble := m.trouble(); trouble != "" && !slices.Contains(alarms, trouble) {
			notes = append(notes, fmt.Sprintf("%s: %s", m.Name, trouble))
		}
		for _, alarm := range alarms {
			notes = append(notes, fmt.Sprintf("%s: ALARM: %s", m.Name, alarm))
		}
	}
	return notes
}

func share(done, total uint64) string {
	return fmt.Sprintf("%s of %s keys (%d%%)", count(done), count(total), 100*done/max(total, 1))
}
