package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// A partition loses records only from its end. So if it has a witness, it has all that the exporter sent it before,
// provided that the exporter has never written past a loss without noticing.

// A loss is what a topic lacks of a cursor's witnesses.
type loss struct {
	detail    string
	overtaken bool // a later write stands where a lost one belongs
}

// noteOffsets makes witnesses of a round's last records. It fails if an offset has been used again.
func (a *attempt) noteOffsets(records []*kgo.Record) error {
	latest, covered := map[int32]*kgo.Record{}, map[int32][]witness{}
	for _, r := range records {
		earlier, known := a.at.Last[r.Partition]
		if before := latest[r.Partition]; before != nil {
			earlier, known = witness{before.Offset, header(before, "order")}, true
		}
		if known && r.Offset <= earlier.Offset {
			a.noteCut(r.Partition, r.Offset)
			return fromBrokers("partition %d had reached offset %d, and put write %s at %d", r.Partition, earlier.Offset, header(r, "id"), r.Offset)
		}
		if known && r.Offset > earlier.Offset+1 {
			covered[r.Partition] = append(covered[r.Partition], earlier)
		}
		latest[r.Partition] = r
	}
	last := map[int32]witness{}
	maps.Copy(last, a.at.Last)
	for partition, r := range latest {
		last[partition] = witness{r.Offset, header(r, "order")}
	}
	for partition, more := range covered {
		a.covered[partition] = append(a.covered[partition], more...)
	}
	a.at.Last = last
	return nil
}

// noteCut takes an offset from which a partition lost its records, before the exporter wrote to it again.
func (a *attempt) noteCut(partition int32, offset int64) {
	if earlier, known := a.cuts[partition]; !known || offset < earlier {
		a.cuts[partition] = offset
	}
	a.tellOvertaken()
}

func (a *attempt) tellUnreadable() {
	a.warnOnce(fmt.Sprintf("it goes by the length of topic %s alone, and would miss a loss that another producer has filled up: allow it Read there", a.Topic))
}

// checkEnds fails if a partition ends before its witness. That is cheap, and is enough while no connection has failed.
func (a *attempt) checkEnds(ctx context.Context) error {
	if len(a.at.Last) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	ends, err := a.admin.ListEndOffsets(ctx, a.Topic)
	if err := cmp.Or(err, ends.Error()); err != nil {
		return fromBrokers("asking where topic %s ends: %w", a.Topic, err)
	}
	for partition, w := range a.at.Last {
		if end := ends[a.Topic][partition].Offset; end <= w.Offset {
			return fromBrokers("partition %d had reached offset %d, and now ends before %d", partition, w.Offset, end)
		}
	}
	return nil
}

// findLoss reads a cursor's witnesses back, and returns nil if none is missing. One that retention has removed counts as there.
func (a *attempt) findLoss(ctx context.Context, c cursor) (lost *loss, err error) {
	if len(c.Last) == 0 {
		return nil, nil
	}
	spans, err := a.spans(ctx, a.Topic)
	if err != nil {
		return nil, err
	}
	nearest := map[int32]int64{}
	for partition, w := range c.Last {
		if s := spans[partition]; !s.empty() && w.Offset >= s.start {
			nearest[partition] = min(w.Offset, s.end-1)
		}
	}
	records, err := a.fetch(ctx, a.Topic, nearest)
	if errors.Is(err, kerr.TopicAuthorizationFailed) {
		a.tellUnreadable()
	} else if err != nil {
		return nil, err
	}
	for partition, w := range c.Last {
		end, r := spans[partition].end, records[partition]
		if cut, known := a.cuts[partition]; known {
			end = min(end, cut)
		}
		replaced := r != nil && r.Offset == w.Offset && header(r, "order") != w.Order
		if end <= w.Offset || replaced {
			lost = cmp.Or(lost, &loss{detail: fmt.Sprintf("partition %d no longer has the record that it took at offset %d", partition, w.Offset)})
			lost.overtaken = lost.overtaken || r != nil && header(r, "order") > w.Order
		}
	}
	return lost, nil
}

// rewind moves the exporter's place back to a cursor of its series that is still true, if the brokers have lost records.
func (a *attempt) rewind(ctx context.Context) error {
	if err := a.checkCovered(ctx); err != nil {
		return err
	}
	lost, err := a.findLoss(ctx, a.at)
	if err != nil {
		return err
	}
	if lost != nil {
		earlier, found, err := a.findTrueCursor(ctx)
		if err != nil {
			return err
		}
		if !found {
			return fmt.Errorf("the brokers have lost writes that they had acknowledged: %s. No cursor from before that is left. "+
				"Run this once with --reset, and with --after an index through which topic %s or its consumers have every write. "+
				"If it was sent with other flags through index %d, give that run those, with --archive and --until %[3]d, and then reset to there with these", lost.detail, a.Topic, a.at.From)
		}
		a.Log.Error("the brokers have lost writes that they had acknowledged, so those are sent again",
			"loss", lost.detail, "after", earlier.Through, "through", a.at.Through, "history", a.at.History)
		if lost.overtaken {
			a.tellOvertaken()
		}
		a.at.Through, a.at.Last = earlier.Through, earlier.Last
		if err := a.saveCursor(ctx); err != nil {
			return err
		}
	}
	clear(a.cuts)
	return nil
}

func (a *attempt) tellOvertaken() {
	a.Log.Error("a later write may have reached the topic before the lost ones, so a consumer that does not check the follows header would drop those: have it go by their id")
}

// findTrueCursor looks ever further back. It begins with the run's own cursors, since their topic may have lost them, or have another exporter's in their place.
func (a *attempt) findTrueCursor(ctx context.Context) (_ cursor, found bool, _ error) {
	latestFirst := func(x, y cursor) int { return cmp.Compare(y.Through, x.Through) }
	for _, c := range append(slices.SortedFunc(maps.Values(a.own), latestFirst), a.began) {
		if c.History == "" || c.Through > a.at.Through {
			continue
		}
		if lost, err := a.findLoss(ctx, c); lost == nil {
			return c, err == nil, err
		}
	}
	cursors, err := a.spans(ctx, a.cursorTopic())
	if err != nil {
		return cursor{}, false, err
	}
	first, end := max(cursors[0].start, a.at.Since), cursors[0].end
	for back, offset := int64(1), end; offset > first; back *= 2 {
		offset = max(end-back, first)
		c, err := a.readCursor(ctx, offset)
		if err == errVoid {
			continue
		} else if err != nil {
			return c, false, err
		}
		c, ours := a.at.asEarlier(c)
		if !ours {
			continue
		}
		if lost, err := a.findLoss(ctx, c); lost == nil {
			return c, err == nil, err
		}
	}
	return cursor{}, false, nil
}
