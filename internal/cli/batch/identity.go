package batch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"slices"
	"strconv"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/schema"
)

// ErrAmbiguous is in the refusal of a file that may hold calls which have run as part of another.
var ErrAmbiguous = errors.New("take out any calls that have run, and give the rest a new --key")

// ErrAnotherName refuses a file that may have run under other credentials. How far it got there is private to those.
var ErrAnotherName = errors.New("another caller or operator has set out to run this file, or another form of it, so some or all of its calls may have run. " +
	"Repeat the command with its credentials. Or look for the calls in the feed, " + ErrAmbiguous.Error())

// textSum begins the hash of a file's lines as they are spelt. Releases before 1.4.0 ran the file under that id.
func (f *File) textSum() hash.Hash {
	sum := sha256.New()
	fmt.Fprintf(sum, "%q %q\n", f.method, f.key)
	return sum
}

func addLine(sum hash.Hash, line []byte) {
	sum.Write(line)
	sum.Write([]byte{'\n'})
}

func idOf(sum hash.Hash) client.ID { return client.ID(sum.Sum(nil)) }

// identify works out the file's id, which is of its key and its calls, however those are spelt.
// After each call, each hears the hashes of a file that would end there.
func (f *File) identify(ctx context.Context, rules *client.Description, each func(e entry, calls, text hash.Hash) error) (client.ID, error) {
	calls, text := sha256.New(), f.textSum()
	fmt.Fprintf(calls, "calls %q\n", f.key)
	var plain []byte
	for e, err := range f.after(ctx, 0) {
		if err != nil {
			return client.ID{}, err
		}
		plain = f.appendPlainly(plain[:0], e, rules)
		addLine(calls, plain)
		addLine(text, e.text)
		if err := each(e, calls, text); err != nil {
			return client.ID{}, err
		}
	}
	return idOf(calls), nil
}

// appendPlainly leaves a line that is no call as it is, for check to refuse.
func (f *File) appendPlainly(dst []byte, e entry, rules *client.Description) []byte {
	c, err := f.parse(e)
	name, args := c.method, c.args
	if args == nil {
		args = json.RawMessage("{}")
	}
	if err != nil || !json.Valid(args) {
		return append(append(dst, '?'), e.text...)
	}
	var takes *schema.Type
	if method := rules.Find(name); method != nil {
		takes = method.Args
	}
	return takes.AppendPlainly(strconv.AppendQuoteToASCII(dst, name), args)
}

// idUnder is identify's result alone.
func (f *File) idUnder(ctx context.Context, rules *client.Description) (client.ID, error) {
	return f.identify(ctx, rules, func(entry, hash.Hash, hash.Hash) error { return nil })
}

// locate sets the run's id, and returns how far the file has got.
func (r *Run) locate(ctx context.Context) (at client.Position, err error) {
	r.untyped, err = r.identify(ctx, nil, func(e entry, _, _ hash.Hash) error {
		if r.key != "" && (e.number == 1 || e.number == r.Calls) {
			r.ends = append(r.ends, claimID("end %q %s\n", r.key, r.appendPlainly(nil, e, nil)))
		}
		return nil
	})
	if err != nil {
		return at, err
	}
	typed, err := r.idUnder(ctx, r.rules)
	if err != nil {
		return at, err
	}
	first, err := r.firstID(ctx, typed)
	if err != nil {
		return at, err
	}
	for _, r.id = range slices.Compact([]client.ID{first, typed, r.untyped, r.TextID}) {
		if at, err = r.Cluster.Position(ctx, r.id); err != nil || at.Ran > 0 {
			return at, err
		}
	}
	r.id = first
	return at, nil
}

// An id can depend on the rules, since only a type tells "07" from 7. Such a file claims the number of the version
// that gave its id, so that it is known after an upgrade has changed or removed its methods.

func (r *Run) versionClaim() client.ID { return claimID("version %x\n", r.untyped[:]) }

func claimID(format string, args ...any) client.ID {
	sum := sha256.Sum256(fmt.Appendf(nil, format, args...))
	return client.ID(sum[:])
}

// firstID returns the file's id under the version that it has claimed, or else the given one.
func (r *Run) firstID(ctx context.Context, typed client.ID) (client.ID, error) {
	claimed, err := r.Cluster.Position(ctx, r.versionClaim())
	if err != nil || claimed.Ran == 0 {
		return typed, err
	}
	r.version = uint32(claimed.Ran - 1)
	rules, _, err := r.Cluster.Describe(ctx, r.version)
	if err != nil {
		return typed, err
	}
	return r.idUnder(ctx, rules)
}

// refuseIfExtended fails if the file begins with all the calls of one that the cluster remembers under the same key, or under none, of any name.
func (r *Run) refuseIfExtended(ctx context.Context, rules *client.Description) error {
	var ids []client.ID
	var lines []uint64 // with which the file of each id ends
	_, err := r.identify(ctx, rules, func(e entry, calls, text hash.Hash) error {
		if e.number < r.Calls {
			ids, lines = append(ids, idOf(calls), idOf(text)), append(lines, e.line, e.line)
		}
		if len(ids) == 0 || len(ids) < api.MaxSequences && e.number < r.Calls {
			return nil
		}
		begun, err := r.Cluster.Begun(ctx, ids)
		if err != nil || len(begun) == 0 {
			ids, lines = ids[:0], lines[:0]
			return err
		}
		longest := begun[len(begun)-1]
		at, err := r.Cluster.Position(ctx, ids[longest])
		if err != nil || at.Ran == 0 {
			return cmp.Or(err, fmt.Errorf("through line %d, %w", lines[longest], ErrAnotherName))
		}
		return fmt.Errorf("through line %d, this is a file that the cluster remembers, and that has run through its call %d: %w", lines[longest], at.Ran, ErrAmbiguous)
	})
	return err
}

// claim ties the file's key to its calls, and tells other names that this one runs them. It fails if the key is tied to other calls,
// or another name has claimed these. Each claim is made before it is compared, so of two names that begin together, at least one is refused.
func (r *Run) claim(ctx context.Context) (refusal error) {
	for _, id := range slices.Compact([]client.ID{r.id, r.untyped}) { // Another name may come after an upgrade, with other types.
		holder := claimID("file %x\n", id[:])
		if r.key != "" && id == r.id {
			holder = claimID("key %q\n", r.key)
		}
		switch claim, err := r.Cluster.Stake(ctx, holder, binary.LittleEndian.Uint64(id[:])); {
		case err != nil:
			return err
		case !claim.Ours:
			return fmt.Errorf("the key %q belongs to a file with other calls until %s: %w", r.key, claim.Until.Format(time.DateOnly), ErrAmbiguous)
		case claim.Contested:
			refusal = ErrAnotherName
		}
	}
	// Two names may use one key for unrelated files. If their first or last calls are the same too, one is an edited form of the other.
	for _, end := range r.ends {
		claim, err := r.Cluster.Stake(ctx, end, binary.LittleEndian.Uint64(end[:]))
		if err != nil {
			return err
		} else if claim.Contested {
			refusal = ErrAnotherName
		}
	}
	return refusal
}

// admit refuses a file that has not begun, if it may be a changed form of one that has, or another name's.
func (r *Run) admit(ctx context.Context, at client.Position, rules *client.Description) error {
	if at.Ran == 0 {
		if err := r.refuseIfExtended(ctx, rules); err != nil {
			return err
		}
	}
	var err error
	if r.Calls > 0 {
		err = r.claim(ctx)
	}
	if (err == nil || at.Ran > 0) && r.id != r.untyped && r.id != r.TextID {
		_, _, err = r.Cluster.Claim(ctx, r.versionClaim(), uint64(r.version)+1) // since a claim is at least 2
	}
	if at.Ran > 0 { // It goes on in any case. It has prolonged its claims, or made one if it began before the raise.
		return nil
	}
	return err
}
