package cluster

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"example.com/rulebook/api/voters"
)

// Voters returns the file's list of them, with the addresses that this copy has.
func (f File) Voters() voters.List {
	l := voters.List{Revision: f.Revision}
	for _, r := range f.Replicas {
		l.Members = append(l.Members, voters.Member(r))
	}
	return l
}

// FirstVoters returns the list that the cluster began with.
func (f File) FirstVoters() voters.List {
	l := voters.List{Members: f.Voters().Members[:f.Founders()]}
	for i := range l.Members {
		l.Members[i].Stage = voters.Voter
	}
	return l
}

// Following returns the file with a list of voters, if that is later than its own. A member
// never changes its addresses, so the file keeps those that it has, which may lead through a proxy.
func (f File) Following(l voters.List) File {
	if !l.After(f.Revision) {
		return f
	}
	f.Founded, f.Revision, f.Replicas = f.Founders(), l.Revision, slices.Clone(f.Replicas)
	for i := len(l.Members); i < len(f.Replicas); i++ {
		f.Replicas[i].Stage = voters.Removed // an override has lost its admission
	}
	for i, m := range l.Members {
		switch {
		case i == len(f.Replicas):
			f.Replicas = append(f.Replicas, Replica(m))
		case f.Replicas[i].Name != m.Name:
			f.Replicas[i] = Replica(m)
		default:
			f.Replicas[i].Stage = m.Stage
		}
	}
	return f
}

// FollowSaved brings the cluster file at path up to date with a list of voters, if there is one there.
func FollowSaved(path, id string, l voters.List) error {
	f, err := Load(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (f.ID != id || !l.After(f.Revision)) {
		return nil
	} else if err != nil {
		return err
	}
	return f.Following(l).Save(path)
}

// Book is a replica's cluster file, as it follows the changes of voters. It says whom to talk to, and where.
// It may lag or run ahead of the log, so no quorum is ever counted by it. Any goroutine may use it.
type Book struct {
	mu      sync.Mutex
	file    File
	current context.Context
	outdate context.CancelFunc
}

// NewBook starts from a file.
func NewBook(f File) *Book {
	b := &Book{file: f}
	b.current, b.outdate = context.WithCancel(context.Background())
	return b
}

// File returns the latest.
func (b *Book) File() File {
	f, _ := b.Watch()
	return f
}

// Watch returns the latest file, and a context that ends when there is a later one.
func (b *Book) Watch() (File, context.Context) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.file, b.current
}

// Follow takes a list of voters that some replica has released, unless the book is as late already.
func (b *Book) Follow(l voters.List) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if l.After(b.file.Revision) && len(l.Members) <= voters.Most {
		b.outdate()
		b.file = b.file.Following(l)
		b.current, b.outdate = context.WithCancel(context.Background())
	}
}

// Each calls f with the latest file, at once and after every change, until ctx ends.
func (b *Book) Each(ctx context.Context, f func(File)) {
	for ctx.Err() == nil {
		file, current := b.Watch()
		f(file)
		select {
		case <-current.Done():
		case <-ctx.Done():
		}
	}
}
