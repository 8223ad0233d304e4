package rehearsal

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/machine/table"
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
	records []table.Record
	arena   []byte
	done    chan struct{}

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
func (j *job) scan() error {
	found, usage := &j.plan.Records, j.scene.Usage
	found.Converts, found.Total = j.plan.Repair || j.plan.Next.Layout != j.plan.Active.Layout, usage.Records
	if j.plan.Repair {
		found.Total = usage.Unconverted
	}
	if found.Converts {
		j.fields = j.newComparer()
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

	sum := j.newTally()
	for k := range inOrder {
		if <-k.done; k.err != nil {
			return k.err
		}
		if sum.sampled == 0 && j.interpreted != nil {
			if err := j.interpret(k.records); err != nil {
				return err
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
	return context.Cause(j.ctx)
}

// sampleSize returns the number of the table's stripes to try, and the fuel for them.
func (j *job) sampleSize() (stripes int, fuel int64) {
	found, usage := &j.plan.Records, j.scene.Usage
	bytes := float64(usage.Bytes) * float64(found.Total) / float64(max(usage.Records, 1))
	most, fuel := float64(keptBytes), int64(keptFuel)
	if found.Converts {
		most, fuel = convertedBytes, convertedFuel
	}
	if g := j.catalog.Migration; g != nil && !g.Swept {
		most = min(most, max(keptBytes, bytes/sweptShare))
	}
	return int(max(min(most/max(bytes, 1), 1)*table.Stripes, 1)), fuel
}

// read cuts the sample into chunks, and lets go of the scene.
func (j *job) read(ctx context.Context, stripes int, work, inOrder chan<- *chunk, spare <-chan *chunk) {
	defer close(work)
	defer close(inOrder)
	defer j.scene.Close()
	k := new(chunk)
	send := func() {
		k.done = make(chan struct{})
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
		if repaired := j.plan.Repair && r.Layout == j.plan.Next.Layout; !repaired && k.add(r) {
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
		k.tally, k.err = j.newTally(), context.Cause(ctx)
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
	a, b := j.newTally(), j.newTally()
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
	}
	found.DroppedTotals = slices.DeleteFunc(append([]string{}, j.before.Description().Totals...), func(name string) bool {
		return slices.Contains(j.next.Description().Totals, name)
	})
	if found.Converts && sum.sampled > 0 {
		quota := j.scene.Usage.Quotas(&j.catalog.Limits)[0]
		growth := int64(float64(sum.growth) * float64(found.Total) / float64(sum.sampled))
		found.Quota = plan.Quota{Limit: quota.Limit, Before: quota.Used, After: quota.Used + growth}
		each := j.busyFor(sum.took.Seconds() * float64(sum.conversionFuel) / float64(max(sum.fuel, 1)) / float64(sum.sampled))
		spare := max(plan.MostLoad-j.plan.Commands.Load, 0)
		found.MigrationSeconds = float64(found.Total) / max(spare/each, slowestSweep)
	}
}
