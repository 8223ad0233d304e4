package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/rulebook/internal/proof/audit/steps"
)

// vigil is midnight with full disks too, while an archive is kept and one export follows another.
func (a *audit) vigil() {
	a.inBusiness(func(p *prepaid) {
		p.record.Cramped = true
		s := p.startArchivers(p.Binary, must(os.MkdirTemp(*dir, "archive-")))
		s.from = must(p.operator.LatestIndex(context.Background()))
		stopExporting := inBackground(p.keepExporting)
		ok := p.spendNight(p.everyHardship(), stopExporting)
		if ok {
			p.readArchive(s)
			p.checkRecord()
		}
	})
}

// keepExporting records exports of the live cluster until ctx ends. One may fail in a fault, but may not be stale.
func (p *prepaid) keepExporting(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
		answered := p.highest.Load()
		if index, err := p.exportSteps("--timeout", "5s"); err == nil && index < answered {
			p.fail("export", "it is of index %d, and %d had been answered", index, answered)
		}
	}
}

// exportSteps records an export, and returns its index.
func (p *prepaid) exportSteps(flags ...string) (uint64, error) {
	x, file := steps.Export{Source: fmt.Sprint("export ", flags)}, filepath.Join(*dir, "prepaid.jsonl")
	defer os.Remove(file)
	if err := p.cli(&x, append([]string{"export", file}, flags...)...); err != nil {
		return 0, err
	}
	check(x.Read(must(os.ReadFile(file))))
	p.recording.Lock()
	defer p.recording.Unlock()
	p.record.Exports = append(p.record.Exports, x)
	return x.Index, nil
}

// readArchive records the archive's feed, and its state just before and after each version and job began.
func (p *prepaid) readArchive(s *shelf) {
	last := p.highest.Load()
	p.closeArchive(s, last)
	text, err := p.Run("feed", "--archive", s.folder, "--after", fmt.Sprint(s.from), "--until", fmt.Sprint(last))
	if err != nil {
		p.fail("archive", "%.500v", err)
	} else if v := p.record.Show("the archive", s.from, last, must(steps.ReadLines(text))); v != nil {
		p.fail("archive", "%v", v)
	}
	var firsts []uint64
	for _, v := range p.record.Versions[1:] {
		firsts = append(firsts, v.First)
	}
	for _, j := range p.record.Jobs {
		firsts = append(firsts, j.Index+1)
	}
	for _, first := range firsts {
		want := min(last, first-2+p.random.Uint64N([]uint64{3, 30}[p.random.IntN(2)]))
		if got, err := p.exportSteps("--from", s.folder, "--until-index", fmt.Sprint(want)); got != want {
			p.fail("export", "index %d was asked for, and %d was given: %v", want, got, err)
		}
	}
}
