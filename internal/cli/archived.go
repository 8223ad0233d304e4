package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/recent"
)

// partWrites is how many a part from an archive holds.
const partWrites = 1024

// archivedFeed computes the feed by replaying an archive, or reads a salvaged one. It keeps the replayed state until it is closed,
// so that it can go on from there when the archive has grown.
type archivedFeed struct {
	place   string
	checker archiveChecker
	out     *output
	state   *archive.State
	later   string // a history that the archive leads into, and whose seal has confirmed the state's results
}

func (a *archivedFeed) close() {
	if a.state != nil {
		a.state.Close()
		a.state = nil
	}
}

// parts is like client.Client.Feed, but ends where the archive does. FromNow means from its beginning.
func (a *archivedFeed) parts(ctx context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
	return func(yield func(client.FeedPart, error) bool) {
		ctx, fail := context.WithCancelCause(ctx)
		defer fail(nil)
		wanted := true
		err := a.replay(ctx, fail, q, func(part client.FeedPart) {
			part.Replica, part.Now = "archive", time.Now()
			if wanted = wanted && yield(part, nil); !wanted {
				fail(errors.New("the caller wants no more"))
			}
		})
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
			a.close()
		}
		if err != nil && wanted {
			yield(client.FeedPart{}, err)
		}
	}
}

func (a *archivedFeed) replay(ctx context.Context, fail func(error), q client.FeedQuery, send func(client.FeedPart)) error {
	if exists(a.place) && !isArchive(a.place) {
		return readSalvaged(ctx, a.place, q, send)
	}
	until := node.End
	if err := a.load(ctx, &q); err != nil {
		return err
	}
	if until.Index = cmp.Or(q.Until, until.Index); until.Index < q.After {
		return fmt.Errorf("--until %d lies before index %d, after which the feed would begin", until.Index, q.After)
	}
	var part client.FeedPart
	var held []client.FeedPart // until a seal confirms them
	release := func(through uint64) {
		for ; len(held) > 0 && held[0].Through <= through && ctx.Err() == nil; held = held[1:] {
			send(held[0])
		}
	}
	var w feed.Write
	var checked bool // Any later history in one archive has kept all before it.
	var later string // the history that the reader named, if that has kept the stretch. A replica would give that name too
	err := advance(ctx, a.out, a.state, until, func(_ []byte, r *machine.Receipt) {
		if r.Index <= q.After || ctx.Err() != nil {
			return
		}
		if !checked {
			if err := a.checkHistory(ctx, q); err != nil {
				fail(err)
				return
			}
			if checked = true; q.History != a.state.History {
				later = q.History
			}
		}
		if !recent.WriteOf(a.state.Machine(), r, &w) || !q.Match(&w) {
			return
		}
		history := cmp.Or(later, a.state.History)
		if n := len(part.Writes); n == partWrites || n > 0 && part.History != history {
			held, part = append(held, part), client.FeedPart{}
			release(a.state.Attested())
		}
		part.Writes, part.Mark = append(part.Writes, w.Clone()), feed.Mark{Through: w.Index, History: history}
	})
	if len(part.Writes) > 0 {
		held = append(held, part)
	}
	if release(a.state.Attested()); !errors.Is(err, node.ErrDiffers) {
		release(a.state.Index())
	}
	switch {
	case err != nil || ctx.Err() != nil:
	case a.state.Index() < q.After:
		err = fmt.Errorf("the archive ends at index %d, before %d", a.state.Index(), q.After)
	default:
		if !checked { // there was no write to check it at
			err, later = a.checkHistory(ctx, q), q.History
		}
		if err == nil {
			send(client.FeedPart{Mark: feed.Mark{Through: a.state.Index(), History: cmp.Or(later, a.state.History)}})
		}
	}
	return err
}

// checkHistory refuses a query whose index counts in another history than the state's.
// A state has none until it runs a segment, which it need not if the query ends at its snapshot.
func (a *archivedFeed) checkHistory(ctx context.Context, q client.FeedQuery) error {
	held := a.state.History
	if q.History == "" && q.After > 0 && !q.FromNow && a.state.MayBeOverridden {
		return fmt.Errorf("this archive's cluster has had an override or a bootstrap, or was restored, so index %d may count in a history whose writes were undone. Name the history that you read with --history. "+
			"If you have read nothing that an override dropped (`rulebook lost` lists that), name %s", q.After, held)
	}
	if q.History == "" || held == "" || q.History == held {
		return nil
	}
	if last, err := a.state.LastHistory(ctx); err != nil || last == q.History && last == a.later {
		return err
	}
	return fmt.Errorf("%w: after index %d it holds history %s, and not %s", errOtherSide, q.After, held, q.History)
}

var errOtherSide = errors.New("the archive is of another cluster, or of the other side of an override or a restore")

// load makes sure of a state at or before the query's index.
func (a *archivedFeed) load(ctx context.Context, q *client.FeedQuery) error {
	if a.state != nil && a.state.Index() <= q.After {
		return nil
	}
	a.close()
	opened, err := a.checker.open(ctx, a.place)
	if err == nil && q.FromNow {
		q.After, err = opened.Begins(ctx)
	}
	if err != nil {
		return err
	}
	if a.later = ""; q.History != "" {
		switch confirmed, err := opened.ConfirmLater(ctx, q.After, q.History); {
		case errors.Is(err, archive.ErrUnsealed):
			pause(ctx, time.Second)
			return &client.Error{Code: api.CodeGone, Message: fmt.Sprintf("the results cannot be given as those of history %s, since %v", q.History, err), Retryable: true}
		case err != nil:
			return fmt.Errorf("the archive leads into history %s, but a `rulebook resolve` may have changed its earlier results, and they are not confirmed: %w", q.History, err)
		case confirmed:
			a.later = q.History
		}
	}
	from := node.End
	from.Index = q.After
	a.state, err = loadArchive(ctx, a.out, opened, from)
	return err
}

// oneHistory is parts, but never crosses into another history, since the reader may have passed on more than its place says, and that may be lost.
func (a *archivedFeed) oneHistory(ctx context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
	return func(yield func(client.FeedPart, error) bool) {
		history := q.History
		for part, err := range a.parts(ctx, q) {
			if history = cmp.Or(history, part.History); err == nil && part.History != history {
				part, err = client.FeedPart{}, &client.Error{Code: api.CodeOtherHistory, Message: fmt.Sprintf(
					"the archive goes on from history %s into %s: an override has come between, and may have dropped writes that you have read", history, part.History)}
			}
			if !yield(part, err) || err != nil {
				return
			}
		}
	}
}

// keptBy is oneHistory. But if an override has lost the end of the archive, and the replicas can say from where and confirm its results, it gives the part before that.
func (a *archivedFeed) keptBy(ctx context.Context, live *client.Client, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
	return func(yield func(client.FeedPart, error) bool) {
		var refused error
		for part, err := range a.oneHistory(ctx, q) {
			if errors.Is(err, errOtherSide) { // which comes before any part
				refused = err
			} else if !yield(part, err) {
				return
			}
		}
		if refused == nil {
			return
		}
		index, own, err := a.parting(ctx, live, q.History)
		if err != nil {
			pause(ctx, time.Second)
		}
		if index <= q.After {
			yield(client.FeedPart{}, cmp.Or(err, refused))
			return
		}
		if err := a.confirmKept(ctx, live, q, index); err != nil {
			pause(ctx, time.Second)
			yield(client.FeedPart{}, cmp.Or(ctx.Err(), fmt.Errorf("%w\nNothing was sent from it. The cluster has its commands through index %d, but a `rulebook resolve` may have changed their results: %w\n"+
				"--until checks nothing, so give it that index only if no resolve has been run since", refused, index, err)))
			return
		}
		defer a.close()
		for part, err := range a.parts(ctx, client.FeedQuery{After: q.After, Until: index, History: own, Filter: q.Filter}) {
			if part.History = q.History; !yield(part, err) {
				return
			}
		}
	}
}

// parting is archive.Archive.Parting, by the first replica that answers. If none does, the exporter may try again.
// It gives 0 to credentials without --read archive.
func (a *archivedFeed) parting(ctx context.Context, live *client.Client, history string) (index uint64, own string, err error) {
	opened, err := a.checker.open(ctx, a.place)
	if err != nil {
		return 0, "", err
	}
	for _, ask := range askEach(ctx, live) {
		index, own, err = opened.Parting(ctx, history, ask)
		refusal, refused := errors.AsType[*client.Error](err)
		if err == nil || refused && refusal.Code == api.CodeForbidden {
			return index, own, nil
		} else if !refused || !refusal.Retryable {
			break
		}
	}
	return 0, "", fmt.Errorf("looking for where the archive parts from history %s: %w", history, err)
}

func (a *archivedFeed) confirmKept(ctx context.Context, live *client.Client, q client.FeedQuery, kept uint64) error {
	opened, err := a.checker.open(ctx, a.place)
	if err != nil {
		return err
	}
	return opened.ConfirmKept(ctx, q.After, kept, q.History, askEach(ctx, live))
}

func askEach(ctx context.Context, live *client.Client) (replicas []archive.AskReplica) {
	for _, r := range live.Replicas() {
		replicas = append(replicas, func(after client.LogPosition) (client.ReleasedLog, error) {
			return live.ReadReleased(ctx, r.Name, after)
		})
	}
	return replicas
}

// isAway reports whether an error may only mean that the store is down or spoils its replies, or that the folder is not mounted.
func (a *archivedFeed) isAway(ctx context.Context, err error) bool {
	_, refused := errors.AsType[*client.Error](err)
	if isSalvaged := exists(a.place) && !isArchive(a.place); err == nil || refused || isSalvaged {
		return false
	}
	mayPass := func(err error) bool {
		isGarbled := errors.Is(err, archive.ErrIllegible) || errors.Is(err, archive.ErrDamaged)
		return store.IsAway(err) || isGarbled || errors.Is(err, archive.ErrAbsent) || errors.Is(err, archive.ErrPruned)
	}
	if mayPass(err) {
		return true
	}
	_, now := a.checker.open(ctx, a.place)
	return mayPass(now)
}

// behind returns a cluster's feed, with the archive filling in whatever its replicas no longer have.
func (a *archivedFeed) behind(live *client.Client) func(context.Context, client.FeedQuery) iter.Seq2[client.FeedPart, error] {
	return func(ctx context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
		return func(yield func(client.FeedPart, error) bool) {
			pass := func(part client.FeedPart, err error) (more bool) {
				q.After, q.FromNow, q.History = part.Through, false, part.History
				return yield(part, err) && err == nil
			}
			var present string // for a query that names none
			if q.History == "" && !q.FromNow {
				for part, err := range live.Feed(ctx, client.FeedQuery{FromNow: true}) {
					if present = part.History; err != nil {
						yield(part, err)
						return
					}
					break
				}
			}
			for {
				var gone *client.Error
				for part, err := range live.Feed(ctx, q) {
					if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == api.CodeGone {
						gone = refusal
					} else if a.close(); !pass(part, err) {
						return
					}
				}
				if gone == nil {
					return
				}
				before := q.After
				q.History = cmp.Or(q.History, present)
				a.out.say("no replica has what follows index %s, so it comes from the archive", count(before))
				for part, err := range a.keptBy(ctx, live, q) {
					if a.isAway(ctx, err) {
						pause(ctx, time.Second)
						err = &client.Error{Code: api.CodeGone, Message: "the archive cannot be read for now: " + err.Error(), Retryable: true}
					}
					if _, refused := errors.AsType[*client.Error](err); err != nil && !refused && gone.Retryable && !errors.Is(err, errOtherSide) {
						err = fmt.Errorf("%v, and %w", err, gone) // A replica that is away may have what the archive cannot give.
					}
					if !pass(part, err) {
						return
					}
				}
				if q.After == before {
					yield(client.FeedPart{}, fmt.Errorf("the archive ends at index %d, and %w", before, gone))
					return
				}
			}
		}
	}
}
