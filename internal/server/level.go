package server

import (
	"cmp"
	"context"
	"slices"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/console"
)

func (s *service) RaiseLevel(ctx context.Context, r *api.RaiseLevelRequest) (*api.RaiseLevelReply, error) {
	if refusal := s.mayChange(); refusal != nil {
		return nil, grpcError(refusal)
	}
	_, catalog, refusal := s.look(ctx)
	if refusal == nil && int(r.Level) > catalog.Level {
		replicas := s.surveyor.Survey(ctx, &console.Vitals{Status: s.backend.Status()}, 0).Replicas
		refusal = cmp.Or(checkSupport(int(r.Level), replicas), checkRelays(catalog))
	}
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	receipt, refusal := s.decide(ctx, machine.Command{Kind: machine.RaiseLevel, Level: r.Level}, r.Id, r.Deadline)
	if refusal == nil {
		refusal = s.trustDeveloper(ctx, int(r.Level))
	}
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	return &api.RaiseLevelReply{Index: receipt.Index}, nil
}

// checkSupport refuses a level at which a replica or an archiver would halt. Every voter must answer. An observer that is away holds up nothing.
func checkSupport(level int, replicas []console.Member) *api.Refusal {
	for _, r := range replicas {
		switch {
		case r.Status == nil && r.Voter:
			return refuse(protocol.WrongLevel, "voter %s does not answer, so it may not support format level %d. Nothing was changed: start it, and try again", r.Name, level)
		case r.Status != nil && r.Status.Levels.Highest < level:
			return LacksLevel(r.Name, r.Status, level)
		case r.Status != nil:
			archives := slices.Concat(r.Status.Archives, r.Status.HeardArchives)
			if at := slices.IndexFunc(archives, func(a status.Archive) bool { return a.Level < level }); at >= 0 {
				return refuse(protocol.WrongLevel, "the archiver of %s does not support format level %d. Nothing was changed: run a rulebook there that does, or retire that archive", archives[at].Name, level)
			}
		}
	}
	return nil
}

// LacksLevel is the refusal of a level that a replica does not support.
func LacksLevel(name string, own *status.Status, level int) *api.Refusal {
	return refuse(protocol.WrongLevel, "replica %s runs rulebook %s, which supports only format %v. Nothing was changed: install a rulebook there that supports level %d",
		name, own.Release, own.Levels, level)
}

// checkRelays refuses a raise that would turn away the clients of observers, since only the operator knows what those should pass on.
func checkRelays(catalog *machine.Catalog) *api.Refusal {
	if len(catalog.Relays) > 0 || release.RaiseClosesRelays.At(catalog.Level) {
		return nil
	}
	return refuse(protocol.WrongLevel, "the observers may pass on any call, and from format level %d only those that are listed. "+
		"Nothing was changed: list them with `rulebook relays`, and try again", release.RaiseClosesRelays)
}
