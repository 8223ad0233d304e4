package rehearsal

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
)

const (
	// The sample is about this many bytes of records, which is also the most memory that
	// it can keep the table from using again. Records that stay as they are need fewer.
	convertedBytes = 2 << 30
	keptBytes      = 64 << 20
	// A running sweep replaces every record, so the scene lets go of most of them at once.
	sweptShare = 8

	// A scan ends with the chunk that reaches either of these.
	convertedFuel, keptFuel = 100e9, 3e9
	mostFailures            = 1000

	chunkRecords, chunkBytes = 1024, 512 << 10
	mostMishaps              = 5 // examples of one kind

	slowestSweep = 10_000 // records a second: see package replica
)

// A chunk is the next records in the table's order, and then what came of them.
type chunk struct {
	forecasts bool
	records   []table.Record
	arena     []byte
	done      chan struct{}

	tally
	err error
}

func (k *chunk) add(r table.Record) (full bool) {
	k.arena = append(append(k.arena, r.Key...), r.Value...)
	held := k.arena[len(k.arena)-len(r.Key)-len(r.Value):]
	k.records = append(k.records, table.Record{Key: held[:len(r.Key)], Value: held[len(r.Key):], Layout: r.Layout})
	return len(k.records) == chunkRecords || len(k.arena) >= chunkBytes
}

// scan tries the records. Runners take chunks as they come, and their tallies are added up in order.
func (j *job) scan() (*tally, error) {
	if err := j.suppose(j.scene.Time()); err != nil {
		return nil, err
	}
	found, usage := &j.plan.Records, j.scene.Usage
	found.Converts, found.Total = j.repairsConversion() || j.changesLayouts() || j.request.Job != "", usage.Records
	if j.repairsConversion() {
		found.Total = usage.Unconverted
	}
	if found.Converts {
		j.fields = j.passComparer()
	}
	if j.forecasts() {
		j.outcomes = j.outcomeComparer()
	}
	stripes, fuel := j.sampleSize()
	j.sample.Store(found.Total * uint64(stripes) / table.Stripes)

	ctx, stop := context.WithCancel(j.ctx)
	work, inOrder := make(chan *chunk, 2*j.runners()), make(chan *chunk, 4*j.runners())
	spare := make(chan *chunk, cap(inOrder)+2)
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	all.Go(func() { j.read(ctx, stripes, work, inOrder, spare) })
	for range j.runners() {
		all.Go(func() { j.try(ctx, work) })
	}

	sum := j.newTally(true)
	for k := range inOrder {
		if <-k.done; k.err != nil {
			return nil, k.err
		}
		if sum.sampled == 0 && j.interpreted != nil {
			if err := j.interpret(k.records); err != nil {
				return nil, err
			}
		}
		sum.add(&k.tally)
		j.digest.Write(k.sum.Append(nil))
		if j.tried.Store(sum.sampled); sum.fuel >= fuel || sum.failures >= mostFailures {
			break
		}
		spare <- k
	}
	j.report(&sum)
	return &sum, context.Cause(j.ctx)
}

// sampleSize returns the number of the table's stripes to try, and the fuel for them.
func (j *job) sampleSize() (stripes int, fuel int64) {
	found, usage := &j.plan.Records, j.scene.Usage
	bytes := float64(usage.Bytes) * float64(found.Total) / float64(max(usage.Records, 1))
	most, fuel := float64(keptBytes), int64(keptFuel)
	if found.Converts {
		most, fuel = convertedBytes, convertedFuel
	}
	if g := j.catalog.Migration; g != nil && !g.Swept() {
		most = min(most, max(keptBytes, bytes/sweptShare))
	}
	return int(max(min(most/max(bytes, 1), 1)*table.Stripes, 1)), fuel
}

// read cuts the sample into chunks, and lets go of the scene.
func (j *job) read(ctx context.Context, stripes int, work, inOrder chan<- *chunk, spare <-chan *chunk) {
	defer close(work)
	defer close(inOrder)
	defer j.scene.Close()
	k, sent, timed, repairs := new(chunk), 0, 0, j.repairsConversion()
	send := func() {
		k.forecasts = sent < forecastChunks || timed < forecastKeys
		k.done, sent = make(chan struct{}), sent+1
		for _, r := range k.records {
			timed += oneIf(hasTimers(r) || j.plan.Records.Converts) // which may set some
		}
		work <- k // The runners take all that comes.
		select {
		case inOrder <- k:
		case <-ctx.Done():
		}
		select {
		case k = <-spare:
			*k = chunk{records: k.records[:0], arena: k.arena[:0]}
		default:
			k = new(chunk)
		}
	}
	j.scene.Records.Scan(stripes, func(r table.Record) bool {
		if repaired := repairs && !j.catalog.AwaitsPass(r.Layout); !repaired && k.add(r) {
			send()
		}
		select {
		case <-ctx.Done():
			return false
		default:
			return true
		}
	})
	if len(k.records) > 0 {
		send()
	}
}

func (j *job) try(ctx context.Context, work <-chan *chunk) {
	t := j.newTrial(j.next)
	defer t.close()
	t.ctx = ctx
	for k := range work {
		k.tally, k.err = j.newTally(k.forecasts), context.Cause(ctx)
		k.took = processorTime(func() {
			for i := 0; i < len(k.records) && k.err == nil; i++ {
				k.err = t.try(k.records[i], &k.tally)
			}
		})
		close(k.done)
	}
}

// interpret tries some records in both engines.
func (j *job) interpret(records []table.Record) error {
	compiled, interpreted := j.newTrial(j.next), j.newTrial(j.interpreted)
	defer compiled.close()
	defer interpreted.close()
	a, b := j.newTally(true), j.newTally(true)
	for _, r := range records {
		if err := cmp.Or(compiled.try(r, &a), interpreted.try(r, &b)); err != nil {
			return err
		}
		if j.checked.Records++; a.sum != b.sum {
			j.checked.Differs = cmp.Or(j.checked.Differs, fmt.Sprintf("the record %q", r.Key))
		}
		if a.sum != b.sum || b.fuel >= interpretedFuel {
			break
		}
	}
	return nil
}

func (j *job) report(sum *tally) {
	found := &j.plan.Records
	found.Sampled, found.Stuck, found.StuckExamples, found.Uncounted = sum.sampled, sum.stuck, sum.stuckExamples, sum.uncounted
	found.BytesBefore, found.BytesAfter, found.Totals = sum.bytesBefore, sum.bytesAfter, sum.totals
	if found.Fields = []plan.Field{}; j.fields != nil {
		found.Fields, found.MoreFields = j.fields.report(sum.fields)
		found.OnlyFilled, found.DueAtOnce = onlyFilled(j.fields.pairs, sum.fields), dueAtOnce(j.fields.pairs, sum.fields)
	}
	_, found.DroppedTotals = j.totalsOf(j.before)
	found.EarlierTimers = sum.earlierTimers
	found.Events, j.plan.Lacks = sum.events, j.lacks(sum)
	if g := j.supposed.Migration; found.Converts && g != nil {
		for _, id := range g.Tables {
			found.Tables = append(found.Tables, j.supposed.Tables[id].Name)
		}
	}
	if sum.forecast != nil {
		j.plan.Timers = sum.forecast.report(j.outcomes)
		j.noteUntried(j.plan.Timers, sum)
	}
	if found.Converts && sum.sampled > 0 {
		scale := float64(found.Total) / float64(sum.sampled)
		found.Quota, found.KeptBytes = j.room(int64(scale*float64(sum.growth))), int64(scale*float64(sum.keptBytes))
		each := j.busyFor(sum.took.Seconds() * float64(sum.conversionFuel) / float64(max(sum.fuel, 1)) / float64(sum.sampled))
		spare := max(plan.MostLoad-j.plan.Commands.Load, 0)
		found.MigrationSeconds = float64(found.Total) / max(spare/each, slowestSweep)
	}
}

// lacks lists what the next rules do not declare, if the active ones do or the sample has it.
func (j *job) lacks(sum *tally) (list []plan.Lack) {
	add := func(lack plan.Lack, declares func(*schema.Description) bool) {
		if !declares(j.next.Description()) && (lack.Keys > 0 || declares(j.active.Description())) {
			list = append(list, lack)
		}
	}
	for id, t := range j.catalog.Tables {
		add(plan.Lack{Name: t.Name, Keys: sum.rows[id]}, func(d *schema.Description) bool {
			_, declared := d.Table(t.Name)
			return declared || t.Kept
		})
	}
	for id, t := range j.catalog.Timers {
		add(plan.Lack{Name: t.Name, Timer: true, Keys: sum.timers[id]}, func(d *schema.Description) bool {
			return slices.Contains(d.Timers, schema.Timer{Name: t.Name, Table: j.catalog.Tables[t.Owner].Name})
		})
	}
	return list
}
