package server

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica"
)

var outletKinds = map[api.OutletKind]struct {
	kind  settings.OutletKind
	need  need
	since release.Behaviour
}{
	api.OutletKind_OUTLET_KIND_ARCHIVE:         {settings.Archive, needArchiver, release.Outlets},
	api.OutletKind_OUTLET_KIND_RETIRED_ARCHIVE: {settings.RetiredArchive, needOperator, release.Outlets},
	api.OutletKind_OUTLET_KIND_TOPIC:           {settings.Topic, needFeed, release.Outlets},
	api.OutletKind_OUTLET_KIND_EXPORTERS:       {settings.Exporters, needOperator, release.TopicsKeepTheirExporters},
}

func (s *service) Outlet(ctx context.Context, r *api.OutletRequest) (*api.OutletReply, error) {
	reply, refusal := s.outlet(ctx, r)
	return reply, grpcError(refusal)
}

func (s *service) outlet(ctx context.Context, r *api.OutletRequest) (*api.OutletReply, *api.Refusal) {
	if r.Kind == api.OutletKind_OUTLET_KIND_SIGNED_FROM && r.Note == nil {
		return s.signedFrom()
	}
	of, known := outletKinds[r.Kind]
	if refusal := s.permit(connOf(ctx), of.need, api.Rulebook_Outlet_FullMethodName); refusal != nil {
		return nil, refusal
	}
	o := settings.Outlet{Kind: of.kind, Place: r.Place, Note: r.GetNote(), By: connOf(ctx).member.Name}
	if o.Kind == settings.Archive || o.Kind == settings.RetiredArchive {
		o.Place = replica.ArchivePlace(s.book.File().ID, clip(r.Place, archiveNameBytes))
	}
	catalog := s.backend.Catalog()
	switch {
	case !known || len(o.Place)+len(o.Note) > settings.MaxOutletBytes:
		return nil, refuse(api.CodeBadRequest, "an outlet needs a known kind, and takes at most %d bytes", settings.MaxOutletBytes)
	case o.Kind == settings.Topic && o.Place == protocol.EarlierTopics && r.Note != nil:
		return nil, refuse(api.CodeBadRequest, "%q is not the name of a topic", o.Place)
	case r.Note == nil:
		return s.findOutlet(ctx, o)
	case catalog == nil:
		return nil, hasNoState()
	case !of.since.At(catalog.Level): // A voter of an earlier release would halt at the command.
		return nil, refuse(protocol.WrongLevel, "that needs format level %d, and the cluster is at level %d", of.since, catalog.Level)
	}
	// The machine decides on a note that this replica would refuse, since its state may be out of date.
	notes, _ := notesFor(catalog, o)
	same := func(held settings.Outlet) bool { return held.By == o.By && held.Note == o.Note }
	if isRoutine := o.Kind == settings.Archive || o.Kind == settings.Topic; isRoutine && slices.ContainsFunc(notes, same) {
		return &api.OutletReply{Found: true}, nil
	}
	if refusal := s.mayChange(); refusal != nil {
		return nil, refusal
	}
	if refusal := connOf(ctx).pace.awaitTurn(ctx, time.Duration(catalog.OutletBytes())*outletCost); refusal != nil {
		return nil, refusal
	}
	receipt, refusal := s.order(ctx, (&command.Command{By: o.By, Body: command.NoteOutlet{Outlet: o}}).Append(nil))
	if refusal != nil {
		return nil, refusal
	}
	return &api.OutletReply{Found: bytes.Equal(receipt.Reply, []byte{1})}, nil
}

func hasNoState() *api.Refusal {
	return &api.Refusal{Code: api.CodeJoining, Message: "the replica has no state yet: use another", Retryable: true}
}

// signedFrom needs no majority, since an archive is read when the cluster is in trouble.
func (s *service) signedFrom() (*api.OutletReply, *api.Refusal) {
	catalog := s.backend.Catalog()
	if catalog == nil {
		return nil, hasNoState()
	}
	from := catalog.SignedFrom()
	text, _ := json.Marshal(from) // plain data cannot fail
	return &api.OutletReply{Found: from != nil, Note: string(text)}, nil
}

// notesFor returns those that count for a sender.
func notesFor(catalog *lifecycle.Catalog, o settings.Outlet) ([]settings.Outlet, error) {
	if o.Kind == settings.Topic {
		return catalog.TopicNotes(o.Place, o.By)
	}
	return catalog.Outlets(o.Kind, o.Place), nil
}

func (s *service) findOutlet(ctx context.Context, o settings.Outlet) (*api.OutletReply, *api.Refusal) {
	catalog, now := s.backend.Catalog(), int64(0)
	if own := s.backend.Status(); catalog == nil || own.State != status.Serving || own.Index > 0 { // At index 0, a ping could make an archive begin later than that.
		receipt, latest, refusal := s.ping(ctx)
		if refusal != nil {
			return nil, refusal
		}
		catalog, now = latest, receipt.Time
	}
	if o.Kind == settings.Topic && o.Place == protocol.EarlierTopics {
		if raised := len(catalog.Outlets(o.Kind, o.Place)) > 0; !raised {
			now = 0
		}
		return &api.OutletReply{Found: release.Outlets.At(catalog.Level), Note: strconv.FormatInt(now, 10)}, nil
	}
	held, err := notesFor(catalog, o)
	if err != nil {
		return nil, refuse(protocol.NotAnExporter, "%v", err)
	}
	if len(held) == 0 {
		return new(api.OutletReply), nil
	}
	latest := held[len(held)-1]
	own := slices.IndexFunc(held, func(other settings.Outlet) bool { return other.By == o.By })
	switch {
	case own < 0:
		return &api.OutletReply{Found: true, Note: latest.Note}, nil
	case o.Kind == settings.Topic && latest.By != o.By:
		return &api.OutletReply{Found: true, Note: held[own].Note + "\n" + latest.Note}, nil
	}
	return &api.OutletReply{Found: true, Note: held[own].Note}, nil
}
