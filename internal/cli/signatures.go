package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/cluster"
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
type archiveChecker struct {
	credentials *cluster.Credentials
	signedFrom  archive.SignedFrom
}

// checkerFor goes on without credentials that cannot be read, and without a cluster that does not answer, since both may have been lost.
func (f unsignedFlag) checkerFor(t *target, out *output) archiveChecker {
	if f.AllowUnsigned || t.Credentials == "" {
		return archiveChecker{}
	}
	reader := *t
	reader.conflict = nil // It acts on no cluster, so a dev cluster in this folder is no reason to check less.
	config, err := reader.listed()
	if err != nil {
		out.say("Warning: no signature of an archive is checked: %v", err)
		return archiveChecker{}
	}
	ask := sync.OnceValue(func() *protocol.Moment {
		config.Timeout = askSignedWithin
		var from *protocol.Moment
		live, err := client.New(config)
		if err == nil {
			defer live.Close()
			from, err = live.SignedFrom(context.Background())
		}
		if err != nil {
			out.say("Warning: part of the archive is unsigned, and neither the credentials nor a replica say " +
				"whether the cluster has reached format level 6. If it has, that part may be forged.")
		}
		return from
	})
	return archiveChecker{config.Credentials, func(context.Context) (*protocol.Moment, error) { return ask(), nil }}
}

func (c archiveChecker) open(ctx context.Context, place string) (*archive.Archive, error) {
	s, err := store.Open(place)
	if err != nil {
		return nil, err
	}
	a, err := archive.Open(ctx, s)
	if err == nil && c.credentials != nil {
		a.CheckSignatures(c.credentials, c.signedFrom)
	}
	return a, err
}

// lineage returns the authorities whose archives the credentials of a cluster that is restored from a place must be able to check.
func (c archiveChecker) lineage(ctx context.Context, place string) (cluster.Lineage, error) {
	if c.credentials != nil {
		return c.credentials.Lineage(), nil
	} else if !isArchive(place) {
		return nil, nil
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
	return fmt.Errorf("%w\nGive --credentials the latest folder of the archive's own cluster. "+
		"If you trust all who could write to its store, --allow-unsigned checks nothing", err)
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
