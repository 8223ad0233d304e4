package archive

import (
	"context"
	"slices"

	"example.com/rulebook/api/protocol"
)

// From format level 5 on, the cluster's state has each archive's place, so that it matters not which replicas answer.

// isNoted asks whether the cluster has an archive in this archiver's place.
func (a *archiver) isNoted(ctx context.Context, from source) (bool, error) {
	if from.client == nil {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, mostPatience)
	defer cancel()
	noted, err := from.client.FindArchive(ctx, from.Name, a.Store.String())
	if err != nil {
		a.sources.failed(from.Name, err)
		return false, waitingFor("word on whether the cluster has an archive there, which replica %s did not give: %v", from.Name, err)
	}
	return noted, nil
}

// note tells the cluster of the archive. If it fails, the next one will do.
// It waits for the first state, since its command could otherwise make a new cluster's archive begin after index 0.
func (a *archiver) note(ctx context.Context) {
	if a.sources == nil || !a.obtained.Load() {
		return
	}
	report := a.report()
	best, _, _ := a.sources.serving()
	if at := slices.IndexFunc(best, func(r source) bool { return r.votes() && r.client != nil }); at >= 0 {
		ctx, cancel := context.WithTimeout(ctx, pingWithin)
		defer cancel()
		best[at].client.NoteArchive(ctx, report.Name, report.ID)
	}
}

// keepNoted outlasts a raise of the level, and an override that loses the note. A note that the cluster has costs no command.
func (a *archiver) keepNoted(ctx context.Context) {
	for sleep(ctx, listEvery) == nil {
		a.note(ctx)
	}
}

// askSignedFrom is the archiver's SignedFrom. It signs nothing that rests on what a reader would refuse.
func (a *archiver) askSignedFrom(ctx context.Context) (*protocol.Moment, error) {
	best, _, err := a.sources.serving()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, pingWithin)
	defer cancel()
	from, err := best[0].client.SignedFrom(ctx)
	if err != nil {
		return nil, waitingFor("word on whether the archive must be signed, which replica %s did not give: %v", best[0].Name, err)
	}
	return from, nil
}
