package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
)

// An archive may need a voter that is to leave. Its archiver learns of new voters only from those that it knows,
// and a newcomer lacks the log from before it came.

// awaitArchivers keeps a voter for as long as none of the others can take its place for some archive.
func (c changer) awaitArchivers(ctx context.Context, config client.Config, list voters.List, leaver string) error {
	config.Replicas = nil
	for _, m := range list.Voting() {
		config.Replicas = append(config.Replicas, client.Replica{Name: m.Name, Site: m.Site, Address: m.Client})
	}
	var place, said string
	for {
		members, err := poll(ctx, config)
		if err != nil {
			return err
		}
		// Its silence, as in a restart, does not end a wait that has begun.
		if members.serves(leaver) || place == "" || members.couldFeed(status.Archive{Name: place}, leaver, true) {
			place = members.archiveThatNeeds(leaver)
		}
		if place == "" {
			return nil
		}
		advice := fmt.Sprintf("Waiting for the archiver of %s to find another voter than %s, and catch up with its log. Start it if it is down, retire it with `rulebook archive --retire`, or pass --force.", place, leaver)
		if !members.serves(leaver) {
			advice += fmt.Sprintf("\nFirst have %s serve again, since no other voter is known to have that log. If it is gone for good, the archive may get a gap.", leaver)
		}
		if advice != said {
			c.out.say("%s", advice)
		}
		if said = advice; pause(ctx, pollEvery) != nil {
			return errors.New("interrupted while waiting for an archiver. Run the same command again to carry on")
		}
	}
}

func (r roster) serves(name string) bool { return slices.Contains(r.serving().names(), name) }

// archiveThatNeeds returns the place of one, or "". A voter that does not serve may hold all that any archive lacks.
func (r roster) archiveThatNeeds(leaver string) string {
	if !slices.Contains(r.names(), leaver) {
		return ""
	}
	serves := r.serves(leaver)
	for _, m := range r {
		if m.Status == nil || serves && m.Name != leaver {
			continue
		}
		for i, a := range slices.Concat(m.Status.Archives, m.Status.HeardArchives) {
			if !serves {
				a = status.Archive{Name: a.Name}
			}
			if !r.couldFeed(a, leaver, !serves || i < len(m.Status.Archives)) {
				return a.Name
			}
		}
	}
	return ""
}

// couldFeed reports whether a member that serves and stays has as much as the leaver of the log which an archive lacks.
// If the archiver may have found the leaver, it must have found such a member too.
func (r roster) couldFeed(leavers status.Archive, leaver string, leaverFound bool) bool {
	same := func(a status.Archive) bool { return a.Name == leavers.Name }
	asGood := func(a status.Archive) bool {
		return same(a) && (a.Trimmed == 0 || a.Batch+a.Trimmed <= leavers.Batch+leavers.Trimmed)
	}
	var found, hasLog bool
	for _, m := range r.serving() {
		if m.Name != leaver {
			found = found || slices.ContainsFunc(m.Status.Archives, same)
			hasLog = hasLog || slices.ContainsFunc(slices.Concat(m.Status.Archives, m.Status.HeardArchives), asGood)
		}
	}
	return hasLog && (found || !leaverFound)
}
