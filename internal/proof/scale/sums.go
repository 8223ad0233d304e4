package main

import (
	"fmt"
	"math/bits"
	"runtime"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/examples/lanterna/model"
)

func init() { modes["dirty"], modes["model"] = dirty, checker }

// dirty counts what an incremental snapshot would have to hold, at a million calls a second.
func dirty() {
	file := usual.file(11)
	depth := bits.Len(uint(*accounts / 400))
	records, partitions := make([]bool, *accounts), make([]bool, 1<<depth)
	nRecords, nPartitions, marks := 0, 0, []time.Duration{1, 5, 10, 20, 40}
	for c := range file.Commands() {
		if c.Due >= marks[0]*time.Second {
			fmt.Printf("after %d s: %.1fM records (%.1f%%), %.1f%% of %d partitions\n", marks[0], float64(nRecords)/1e6,
				100*float64(nRecords)/float64(len(records)), 100*float64(nPartitions)/float64(len(partitions)), len(partitions))
			if marks = marks[1:]; len(marks) == 0 {
				return
			}
		}
		for account := range c.Op.Accounts {
			if !c.Kind.ReadOnly() && !records[account] {
				records[account], nRecords = true, nRecords+1
				if p := xxh3.Hash(le.AppendUint32(make([]byte, 0, 4), account)) >> (64 - depth); !partitions[p] {
					partitions[p], nPartitions = true, nPartitions+1
				}
			}
		}
	}
}

// checker measures the memory of the drill's model.
func checker() {
	heap := func() float64 {
		var s runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&s)
		return float64(s.HeapAlloc)
	}
	file := usual.file(11)
	people, ledger, at, written := file.Population(), model.New(), time.Unix(0, launch), make([]bool, *accounts)
	empty := heap()
	for op := range people.Provision() {
		ledger.Apply(at, people.Args(op))
	}
	opened, calls, n := heap(), 0, 0
	for c := range file.Commands() {
		ledger.Apply(at.Add(c.Due), people.Args(c.Op))
		for account := range c.Op.Accounts {
			if !c.Kind.ReadOnly() && !written[account] {
				written[account], n = true, n+1
			}
		}
		if calls++; calls == 3e6 {
			break
		}
	}
	fmt.Printf("model of %d accounts: %.1f B for each that is opened, and %.0f B more for each of the %d that were written\n", *accounts, (opened-empty)/float64(*accounts), (heap()-opened)/float64(n), n)
	runtime.KeepAlive(ledger)
	runtime.KeepAlive(written)
}
