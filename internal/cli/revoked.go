package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

// An override may lose the command that revoked a name. Its traces are the files of the replicas that ran it,
// and, since those may all be away, a note in the folder of the operator who sent it.
// Only an operator's command turns a trace into a revocation, so that no replica's word alone ends a name.

func (t *target) noteRevoked(names ...string) error {
	if t.Credentials == "" || len(names) == 0 {
		return nil
	}
	return cluster.NoteRevoked(t.Credentials, names...)
}

// notedRevoked returns the names that were revoked with a folder of credentials, or with one of the same cluster beside it.
func notedRevoked(out *output, credentials string) (names []string) {
	if credentials == "" {
		return nil
	}
	for _, folder := range cluster.FellowOperators(credentials) {
		noted, err := cluster.NotedRevoked(folder)
		if err != nil {
			out.say("Check the revoked names in `rulebook status`, since a list of them cannot be read: %v", err)
		}
		names = append(names, noted...)
	}
	return names
}

// knownRevoked returns every name that an override must leave revoked.
func (t *target) knownRevoked(out *output, members roster) []string {
	names := notedRevoked(out, t.Credentials)
	for _, m := range members.voters() {
		if m.Status != nil {
			names = append(names, m.Status.Revoked...)
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > 0 {
		out.say("These names will be revoked again, if the new history lacks that: %s", strings.Join(names, ", "))
	}
	return names
}

// handOverRevoked comes before an override, so that its history begins with the revocations. A voter that fails must not hold up the recovery.
func (t *target) handOverRevoked(ctx context.Context, out *output, connection *client.Client, members roster, revoked []string) {
	if len(revoked) == 0 {
		return
	}
	_ = t.noteRevoked(revoked...) // for a later override, if this one fails. Credentials may be kept where nothing can be written
	for _, m := range members.voters().where(member.votes) {
		if err := connection.RevokeFirst(ctx, m.Name, revoked); err != nil {
			out.say("Warning: %s did not take the revoked names: %v\n"+
				"If it leads, they are revoked only once the cluster serves, so check `rulebook versions` for an upgrade of theirs.", m.Name, err)
		}
	}
}

// awaitOverride waits for the new history to serve, and makes sure that some names are revoked in it. That also signs their changes of voters again.
func awaitOverride(ctx context.Context, out *output, config client.Config, connection *client.Client, revoked []string) error {
	if err := awaitService(ctx, out, config); err != nil {
		for _, name := range revoked {
			out.say("The revocation of %s may have been lost. Once the cluster serves, run `rulebook revoke %[1]s`.", name)
		}
		return err
	}
	return revokeAgain(ctx, out, connection, revoked)
}

// revokeAgain tries every name, whatever becomes of the others. One that still is revoked stays as it is.
// One that cannot be, such as that of a voter whose removal was lost too, must not hold up the recovery.
func revokeAgain(ctx context.Context, out *output, connection *client.Client, names []string) (failures error) {
	for _, name := range names {
		_, err := connection.Revoke(ctx, name)
		if refusal, _ := errors.AsType[*client.Error](err); refusal != nil && refusal.Code == protocol.CannotRevoke {
			out.say("Warning: the revocation of %s was lost, and cannot be repeated yet: %v", name, err)
		} else if err != nil {
			failures = errors.Join(failures, fmt.Errorf("the revocation of %s may have been lost, and could not be repeated: %w\nRun `rulebook revoke %[1]s`", name, err))
		}
	}
	return failures
}

// lostRevocations returns the names that a member has saved as revoked in a history which the cluster has left, and that work again.
func (r roster) lostRevocations(parted *client.Status) []string {
	lead := r.lead()
	if parted == nil || !parted.Parted || lead.Status == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(parted.Revoked), func(name string) bool { return slices.Contains(lead.Status.Revoked, name) })
}

func (r roster) showLostRevocations(w io.Writer) {
	for _, m := range r {
		if lost := r.lostRevocations(m.Status); len(lost) > 0 {
			fmt.Fprintf(w, "Revoked only in the history that %s holds: %s. Revoke each again.\n", m.Name, strings.Join(lost, ", "))
		}
	}
}

// keepRevocations repeats those of a history that a replica gives up, which may be their last trace.
// An observer's word is only passed on, since its key is less guarded than a voter's.
func (t *target) keepRevocations(ctx context.Context, out *output, config client.Config, members roster, parted *client.Status) error {
	lost := members.lostRevocations(parted)
	if len(lost) == 0 {
		return nil
	}
	if parted.Role == status.Observer {
		out.say("%s says that the override lost the revocation of %s. If so, run `rulebook revoke` for each.", parted.Name, strings.Join(lost, ", "))
		return nil
	}
	_ = t.noteRevoked(lost...) // as in handOverRevoked
	out.say("revoking again: %s", strings.Join(lost, ", "))
	config, _ = config.Split()
	connection, err := client.New(config)
	if err != nil {
		return err
	}
	defer connection.Close()
	return revokeAgain(ctx, out, connection, lost)
}
