package apply

import (
	"errors"
	"slices"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/replica/wire"
)

// Audience is a rehearsal, as the replica sees it. Its methods run on the loop, and must be quick.
//
// Every replica that rehearses waits for the same ping, its cue, and pins the state at the end
// of the batch that holds it. If that batch is rewound, the cue may come again in another.
type Audience interface {
	Cue() command.ID
	// Show hands over the scene, once a majority has attested it.
	Show(*past.Scene)
	// Abandon says that the rehearsal should stop, and let go of any scene.
	Abandon(error)
}

// Rehearse watches for a rehearsal's cue, in place of any other, until Dismiss.
func (a *Applier) Rehearse(audience Audience) {
	a.rehearsal = rehearsal{audience, audience.Cue(), a.Base().Catalog.Active().Number}
}

// Dismiss forgets the rehearsal.
func (a *Applier) Dismiss() { a.rehearsal = rehearsal{} }

type rehearsal struct {
	audience Audience   // nil if there is none
	cue      command.ID // zero unless it waits for its scene
	version  uint32     // that was active when it came
}

// holdsCue reports whether a batch has the ping that a rehearsal waits for.
func holdsCue(b *wire.Batch, cue command.ID) bool {
	return cue != command.ID{} && slices.ContainsFunc(b.Commands, func(cmd []byte) bool {
		var c command.Command
		return command.KindOf(cmd) == command.KindPing && c.Parse(cmd) == nil && c.ID == cue
	})
}

// released shows the scene that a batch holds, if it is the one awaited.
func (r *rehearsal) released(b *Batch) {
	// The plan would be out of date, and a new sweep would make the scene hold a second copy of the records.
	if r.audience != nil && b.Catalog.Active().Number != r.version {
		r.abandon("another version was activated")
	}
	scene := b.scene
	switch b.scene = nil; {
	case scene == nil:
	case scene.Cue == r.cue:
		r.cue = command.ID{}
		r.audience.Show(scene)
	default:
		scene.Close()
	}
}

func (r *rehearsal) abandon(why string) {
	if r.audience != nil {
		r.audience.Abandon(errors.New(why))
		*r = rehearsal{}
	}
}

func dropScenes(batches []Batch) {
	for i := range batches {
		if b := &batches[i]; b.scene != nil {
			b.scene.Close()
			b.scene = nil
		}
	}
}
