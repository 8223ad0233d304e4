package replica

import (
	"errors"
	"slices"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/rehearsal/past"
)

// Audience is a rehearsal, as the replica sees it. Its methods run on the loop, and must be quick.
//
// Every replica that rehearses waits for the same ping, its cue, and pins the state at the end
// of the batch that holds it. If that batch is rewound, the cue may come again in another.
type Audience interface {
	Cue() machine.ID
	// Show hands over the scene, once a majority has attested it.
	Show(*past.Scene)
	// Abandon says that the rehearsal should stop, and let go of any scene.
	Abandon(error)
}

// Admit has the replica watch for a rehearsal's cue, in place of any other, until Dismiss.
func (r *Replica) Admit(a Audience) error {
	if r.refusal != nil {
		return r.refusal
	}
	r.rehearsals = rehearsals{a, a.Cue(), r.released().catalog.Active().Number}
	return nil
}

// Dismiss forgets the rehearsal.
func (r *Replica) Dismiss() { r.rehearsals = rehearsals{} }

type rehearsals struct {
	audience   Audience   // nil if there is none
	cue        machine.ID // zero unless it waits for its scene
	rehearsing uint32     // the version that was active when it came
}

// holdsCue reports whether a batch has the ping that a rehearsal waits for.
func (b *batch) holdsCue(cue machine.ID) bool {
	return cue != machine.ID{} && slices.ContainsFunc(b.commands, func(command []byte) bool {
		var c machine.Command
		return machine.KindOf(command) == machine.Ping && c.Parse(command) == nil && c.ID == cue
	})
}

// showScene follows the release of each batch.
func (r *Replica) showScene(s *stop) {
	// The plan would be out of date, and a new sweep would make the scene hold a second copy of the records.
	if r.audience != nil && s.catalog.Active().Number != r.rehearsing {
		r.abandonRehearsal("another version was activated")
	}
	scene := s.scene
	switch s.scene = nil; {
	case scene == nil:
	case scene.Cue == r.cue:
		r.cue = machine.ID{}
		r.audience.Show(scene)
	default:
		scene.Close()
	}
}

func (r *Replica) abandonRehearsal(why string) {
	if r.audience != nil {
		r.audience.Abandon(errors.New(why))
		r.Dismiss()
	}
}

func dropScenes(stops []stop) {
	for i := range stops {
		if s := &stops[i]; s.scene != nil {
			s.scene.Close()
			s.scene = nil
		}
	}
}
