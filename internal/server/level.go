package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/console"
)

func (s *service) RaiseLevel(ctx context.Context, r *api.RaiseLevelRequest) (*api.RaiseLevelReply, error) {
	if refusal := s.mayChange(); refusal != nil {
		return nil, grpcError(refusal)
	}
	_, catalog, refusal := s.look(ctx)
	if refusal == nil && int(r.Level) > catalog.Level {
		refusal = cmp.Or(s.awaitSupport(ctx, int(r.Level)), checkRelays(catalog))
	}
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	receipt, refusal := s.decide(ctx, command.RaiseLevel{Level: r.Level}, r.Id, r.Deadline)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	return &api.RaiseLevelReply{Index: receipt.Index}, nil
}

// reportsLag is how long the replicas may show an archiver's earlier level, after it has said that it is ready.
const reportsLag = 2 * time.Second

// awaitSupport is checkSupport, but looks a second time before it refuses for an archiver.
func (s *service) awaitSupport(ctx context.Context, level int) *api.Refusal {
	survey := func() []console.Member {
		return s.surveyor.Survey(ctx, &console.Vitals{Status: s.backend.Status()}, 0).Replicas
	}
	replicas := survey()
	if slices.ContainsFunc(replicas, func(r console.Member) bool { return archiveBelow(level, r.Status) != "" }) {
		select {
		case <-time.After(reportsLag):
			replicas = survey()
		case <-ctx.Done():
		}
	}
	return checkSupport(level, replicas)
}

// archiveBelow names an archive whose archiver, as far as a replica knows, does not support a level. It returns "" if there is none.
func archiveBelow(level int, own *status.Status) string {
	if own == nil {
		return ""
	}
	for _, a := range slices.Concat(own.Archives, own.HeardArchives) {
		if a.Level < level {
			return a.Name
		}
	}
	return ""
}

// checkSupport refuses a level at which a replica or an archiver would halt. Every voter must answer. An observer that is away holds up nothing.
func checkSupport(level int, replicas []console.Member) *api.Refusal {
	for _, r := range replicas {
		switch {
		case r.Status == nil && r.Voter:
			return refuse(protocol.WrongLevel, "voter %s does not answer, so it may not support format level %d. Nothing was changed: start it, and try again", r.Name, level)
		case r.Status != nil && r.Status.Levels.Highest < level:
			return LacksLevel(r.Name, r.Status, level)
		case archiveBelow(level, r.Status) != "":
			return refuse(protocol.WrongLevel, "the archiver of %s does not support format level %d. "+
				"Nothing was changed: run a rulebook there that does, and wait for its line `ready`, or retire that archive",
				archiveBelow(level, r.Status), level)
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
func checkRelays(catalog *lifecycle.Catalog) *api.Refusal {
	if len(catalog.Relays) > 0 || release.RaiseClosesRelays.At(catalog.Level) {
		return nil
	}
	return refuse(protocol.WrongLevel, "the observers may pass on any call, and from format level %d only those that are listed. "+
		"Nothing was changed: list them with `rulebook relays`, and try again", release.RaiseClosesRelays)
}
