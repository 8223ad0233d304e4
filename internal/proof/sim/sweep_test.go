package sim

import (
	"strconv"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/wire"
)

func init() {
	verbs["sweep-records"] = func(*story, line) {} // see newStory
	verbs["watch-sweep"] = (*story).watchSweep
	verbs["last-step"] = (*story).lastStep
}

const lastStep = "records in the last step"

// watchSweep also opens more accounts, so that a sweep lasts for many reports.
func (s *story) watchSweep(line) {
	s.call("open", args{Amount: 128}, func() {})
	s.censor = func(p *replica.Packet) bool {
		for _, entry := range p.Raft.GetEntries() {
			s.noteSteps(entry.GetData())
		}
		return s.passes(p)
	}
}

func (s *story) noteSteps(entry []byte) {
	var batch wire.Batch
	if batch.Parse(entry) != nil {
		return
	}
	for _, encoded := range batch.Commands {
		if c := new(command.Command); c.Parse(encoded) == nil && c.Kind() == command.KindSweep {
			s.stats[lastStep] = int(c.Body.(command.Sweep).Records)
		}
	}
}

func (s *story) lastStep(l line) {
	got, bound := s.stats[lastStep], must(strconv.Atoi(l.words[1]))
	if got == 0 || (got > bound) != (l.words[0] == "over") {
		s.fail("story", "the last step asked for %d records", got)
	}
}
