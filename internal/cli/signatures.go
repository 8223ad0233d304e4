package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node"
)

// askSignedWithin is how long a reader of an archive waits for a cluster that may be gone for good.
const askSignedWithin = 3 * time.Second

// unsignedFlag belongs to every command that reads an archive.
type unsignedFlag struct {
	// AllowUnsigned opens an archive that the credentials cannot check. It is off because whoever can write to the store could then forge any state.
	// Set it for another cluster's archive, or one that ended before format level 6. See journal/signed-archives.md.
	AllowUnsigned bool `help:"Read an archive without checking its signatures against the credentials, although it may then be forged."`
}

// archiveCredentials are the flags of a command that reads an archive, and needs no cluster.
type archiveCredentials struct {
	Credentials string `env:"RULEBOOK_CREDENTIALS" placeholder:"DIR" help:"A folder of the old cluster's credentials, against which the archive's signatures are checked. In a restore, an upgrade is cancelled if an operator's folder notes that its scheduler was revoked."`
	unsignedFlag
}

func (f archiveCredentials) checker(out *output) archiveChecker {
	return f.checkerFor(&target{Credentials: f.Credentials, Timeout: askSignedWithin}, out)
}

// An archiveChecker opens archives, and has their signatures checked. The zero value checks none.
// Credentials that were given are never ignored: if they cannot be read, it opens nothing.
type archiveChecker struct {
	credentials *cluster.Credentials
	signedFrom  archive.SignedFrom
	unreadable  error  // of the credentials
	notice      func() // says that nothing is checked, if nobody has asked for that
	// strict is for the first state of a production ledger. It refuses whatever is not shown to be signed, even from before format level 6.
	strict bool
}

const allowUnsignedAdvice = "If you trust all who could write to its store, --allow-unsigned checks nothing"

func (f unsignedFlag) checkerFor(t *target, out *output) archiveChecker {
	if f.AllowUnsigned {
		return archiveChecker{}
	} else if t.Credentials == "" {
		return archiveChecker{notice: sync.OnceFunc(func() {
			out.say("The archive's signatures are not checked. That takes its cluster's --credentials.")
		})}
	}
	reader := *t
	reader.conflict = nil // It acts on no cluster, so a dev cluster in this folder is no reason to check less.
	config, err := reader.listed()
	if err != nil {
		return archiveChecker{unreadable: fmt.Errorf("%w\nAn archive is checked against them. %s", err, allowUnsignedAdvice)}
	}
	config.Timeout = askSignedWithin
	return archiveChecker{credentials: config.Credentials, signedFrom: func(ctx context.Context) (from *protocol.Moment, err error) {
		live, err := client.New(config)
		if err == nil {
			defer live.Close()
			from, err = live.SignedFrom(ctx)
		}
		if from == nil {
			return nil, fmt.Errorf("part of the archive is unsigned, so it may be forged. Neither the credentials nor a replica say "+
				"from which index it must be signed: %w\n%s", cmp.Or(err, errNotRaised), allowUnsignedAdvice)
		}
		return from, nil
	}}
}

var errNotRaised = errors.New("the replicas that answer are below format level 6")

func (c archiveChecker) open(ctx context.Context, place string) (*archive.Archive, error) {
	if c.unreadable != nil {
		return nil, c.unreadable
	}
	s, err := store.Open(place)
	if err != nil {
		return nil, err
	}
	a, err := archive.Open(ctx, s)
	switch {
	case err != nil:
	case c.credentials != nil:
		a.CheckSignatures(c.credentials, c.signedFrom)
	case c.strict:
		return nil, errUnchecked(place)
	case c.notice != nil:
		c.notice()
	}
	return a, err
}

func errUnchecked(place string) error {
	return fmt.Errorf("nothing shows that %s is not forged. Give --credentials a folder of the old cluster's, so that its signatures are checked. %s",
		place, allowUnsignedAdvice)
}

// admit refuses a state that a strict checker may not give.
func (c archiveChecker) admit(state *archive.State) error {
	if c.strict && state.Unsigned() {
		return fmt.Errorf("that state rests on a part of the archive that is not signed, so it may be forged. %s", allowUnsignedAdvice)
	}
	return nil
}

// loadSnapshot is for a file that an archiver saved. It can be checked only where it lies, beside its signature.
// It returns nil if the file is to be read as it is.
func (c archiveChecker) loadSnapshot(ctx context.Context, path string) (*node.Replay, error) {
	if c.credentials == nil {
		if c.strict {
			return nil, errUnchecked(path)
		} else if c.notice != nil {
			c.notice()
		}
		return nil, c.unreadable
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	snapshot, named := archive.SnapshotAt(path)
	a, err := c.open(ctx, filepath.Dir(filepath.Dir(path)))
	if !named || err != nil {
		return nil, fmt.Errorf("%s is an archive's snapshot, and has been taken from beside its signature, so it may be forged. Name the archive itself. %s",
			path, allowUnsignedAdvice)
	}
	state, err := a.LoadSnapshot(ctx, snapshot)
	if err != nil {
		return nil, adviseOnUnsigned(err)
	}
	if c.strict = true; c.admit(state) != nil { // Only the log could show that it lies before the raise.
		state.Close()
		return nil, c.admit(state)
	}
	return state.Replay, nil
}

// lineage returns the authorities whose archives the credentials of a cluster that is restored from a place must be able to check.
func (c archiveChecker) lineage(ctx context.Context, place string) (cluster.Lineage, error) {
	if c.credentials != nil {
		return c.credentials.Lineage(), nil
	} else if !isArchive(place) {
		return nil, c.unreadable
	}
	a, err := c.open(ctx, place)
	if err != nil {
		return nil, err
	}
	return a.Lineage(ctx)
}

func isUnsigned(err error) bool {
	f, flawed := errors.AsType[*archive.Flaw](err)
	return flawed && f.Kind == archive.Unsigned
}

func adviseOnUnsigned(err error) error {
	if !isUnsigned(err) {
		return err
	}
	return fmt.Errorf("%w\nGive --credentials the latest folder of the archive's own cluster. %s", err, allowUnsignedAdvice)
}

// noteSignedFrom lets the operator's credentials refuse a forged archive even when the cluster is gone.
func (t *target) noteSignedFrom(ctx context.Context) error {
	if t.Credentials == "" {
		return nil
	}
	live, err := t.connectToCall(ctx)
	if err != nil {
		return err
	}
	defer live.Close()
	from, err := live.SignedFrom(ctx)
	if from == nil {
		return err
	}
	return cluster.NoteSignedFrom(t.Credentials, *from)
}
