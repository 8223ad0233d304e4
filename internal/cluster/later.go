package cluster

import (
	"maps"
	"slices"

	"example.com/rulebook/api/voters"
)

// An old disk knows only the voters of its day. This file gathers the signs that they have changed since, for rule 19 of package consensus.
// A sign can make a replica wait or halt, and gives nobody a right. So it is kept even while the replica serves.

// Lists returns the replica's own list of voters, and then those of the peers that have a voter's rights. The caller must not change them.
// It leaves out any that has had no change.
func (b *Book) Lists() []voters.List {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lists
}

// KnowsOfChanges reports whether any list, the replica's own or a peer's, shows that the cluster has served.
func (b *Book) KnowsOfChanges() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.own.Changes > 0 || len(b.signs) > 0
}

// UnlistedPromotions returns the valid orders that peers have shown for members which the replica's own list has never had.
func (b *Book) UnlistedPromotions() []voters.Order {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.unlisted
}

func (b *Book) noteSigns(name string, w Word) {
	if delete(b.signs, name); w.Voters != nil && w.Voters.Changes > 0 && len(w.Voters.Members) <= voters.Most {
		b.signs[name] = w
	}
}

func (b *Book) weighSigns() {
	maps.DeleteFunc(b.signs, func(name string, _ Word) bool { return b.own.Removed(name) })
	b.lists, b.unlisted = nil, nil
	if b.own.Changes > 0 {
		b.lists = append(b.lists, b.ownList())
	}
	for _, name := range slices.Sorted(maps.Keys(b.signs)) {
		w := b.signs[name]
		list := *w.Voters
		list.Orders = w.standing()
		if b.entitled(name) || b.ordered(w, voters.Promote, name) {
			b.lists = append(b.lists, list)
		}
		for _, o := range list.Orders {
			if _, listed := b.own.Number(o.Name); !listed && o.Step == voters.Promote {
				b.unlisted = append(b.unlisted, o)
			}
		}
	}
}
