package server

import (
	"context"
	"slices"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/lifecycle"
)

// version finds a version by a number that this replica has just given out. What a number stands for
// never changes within a history, so only one that is not yet known here needs a ping.
func (s *Server) version(ctx context.Context, number uint32) (*lifecycle.Version, *api.Refusal) {
	catalog := s.backend.Catalog()
	if catalog == nil || number > catalog.Active().Number {
		var refusal *api.Refusal
		if _, catalog, refusal = s.look(ctx); refusal != nil {
			return nil, refusal
		}
	}
	if number > catalog.Active().Number {
		return nil, refuse(api.CodeUnknownVersion, "there is no version %d: the latest is %d", number, catalog.Active().Number)
	}
	return &catalog.Versions[number-1], nil
}

// versionAt finds the version that ruled an index, or the active one for index 0.
func (s *Server) versionAt(ctx context.Context, index uint64) (*lifecycle.Version, *api.Refusal) {
	now, catalog, refusal := s.look(ctx)
	switch {
	case refusal != nil:
		return nil, refusal
	case index == 0:
		return catalog.Active(), nil
	case index > now.Index:
		return nil, refuse(api.CodeUnknownVersion, "index %d is still to come: the latest is %d", index, now.Index)
	}
	i := slices.IndexFunc(catalog.Versions, func(v lifecycle.Version) bool { return v.Last == 0 || index <= v.Last })
	return &catalog.Versions[i], nil
}

// versionNamed finds a version by its number or by an index, or with neither the active one.
func (s *Server) versionNamed(ctx context.Context, request *api.DescribeRequest) (*lifecycle.Version, *api.Refusal) {
	switch {
	case request.Version == 0:
		return s.versionAt(ctx, request.Index)
	case request.Index == 0:
		if _, _, refusal := s.look(ctx); refusal != nil { // this replica's history may have been lost
			return nil, refusal
		}
		return s.version(ctx, request.Version)
	}
	return nil, refuse(api.CodeBadRequest, "name a version or an index, not both")
}

func (s *Server) describe(ctx context.Context, request *api.DescribeRequest) (*api.Description, *api.Refusal) {
	v, refusal := s.versionNamed(ctx, request)
	if refusal != nil {
		return nil, refusal
	}
	d := v.Description
	description := &api.Description{Version: v.Number, Name: text(d.Name), Label: text(d.Label), Layout: d.Layout, Encoded: d.Bytes()}
	for _, m := range d.Methods {
		description.Methods = append(description.Methods, &api.Method{
			Name: m.Name, Doc: text(m.Doc), ReadOnly: m.ReadOnly, Arguments: m.Args.String(), Reply: m.Reply.String(),
			Required: m.Args.RequiredPaths(),
		})
	}
	for _, e := range d.Events {
		description.Events = append(description.Events, &api.EventType{Name: e.Name, Value: e.Value.String()})
	}
	return description, nil
}

func (s *Server) versions(ctx context.Context) (*api.VersionList, *api.Refusal) {
	now, catalog, refusal := s.look(ctx)
	if refusal != nil {
		return nil, refusal
	}
	list := &api.VersionList{Index: now.Index}
	for i := range catalog.Versions {
		list.Versions = append(list.Versions, versionOf(catalog, &catalog.Versions[i]))
	}
	return list, nil
}

func versionOf(catalog *lifecycle.Catalog, v *lifecycle.Version) *api.Version {
	return &api.Version{
		Number: v.Number, Name: text(v.Description.Name), Label: text(v.Description.Label), Layout: v.Description.Layout,
		Module: v.Module.String(), Size: v.Size, FirstIndex: v.First, LastIndex: v.Last,
		ActivatedAt: v.ActivatedAt, By: text(v.By), Repair: v.Repair, MigratedIndex: v.MigratedAt, Rehearsal: text(v.Rehearsal),
		Why: string(v.Why), Restores: v.Restores, Probation: probationOf(v.Probation), Request: v.Request[:],
		Unproven: new(catalog.Unproven(v)),
	}
}

func (s *Server) stagedOf(catalog *lifecycle.Catalog, staged *lifecycle.Staged) *api.Staged {
	if staged == nil {
		return nil
	}
	reply := &api.Staged{Size: staged.Size, Received: staged.Received, Complete: staged.Complete}
	own := s.backend.Status()
	for i, vote := range staged.Votes {
		if !catalog.Counts(i + 1) {
			continue
		}
		if vote == lifecycle.Withdrawn {
			vote = lifecycle.Vote{}
		}
		v := &api.Vote{Replica: own.Name, Ready: vote.Ready, Refusal: text(vote.Refusal), Incapable: vote.Incapable}
		if at := slices.IndexFunc(own.Peers, func(p status.Peer) bool { return p.Voter == i+1 }); at >= 0 {
			v.Replica = own.Peers[at].Name
			v.Away = own.Peers[at].State != status.Serving && own.Role != status.Observer // which cannot tell
		}
		reply.Votes = append(reply.Votes, v)
	}
	return reply
}

func migrationOf(c *lifecycle.Catalog) *api.Migration {
	m := c.Migration
	if m == nil {
		return nil
	}
	reply := &api.Migration{
		Version: m.Version, FromLayout: m.From, ToLayout: m.To, Total: m.Total, Left: m.Left, Stuck: m.Stuck, Swept: m.Swept(), Paused: m.Paused,
		RepairNeeded: c.RepairNeeded, Doing: c.DescribePass(),
	}
	for _, key := range m.StuckKeys {
		reply.StuckKeys = append(reply.StuckKeys, []byte(key))
	}
	return reply
}
