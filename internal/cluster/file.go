// Package cluster owns who belongs to a cluster: the cluster file, the
// certificate authority, and the credentials that it issues.
//
// Each cluster has its own authority, and every certificate names its cluster,
// its holder and a role. Identity comes from the certificate alone, never from
// the address dialled, so proxies and new addresses change nothing, and a
// member of one cluster is a stranger to every other.
package cluster

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/text"
)

// FileName is the cluster file's name in every folder that holds one.
const FileName = "cluster.json"

// MaxVoters bounds the voters that a cluster has in its life.
const MaxVoters = voters.Most

// File lists a cluster's voters, with its learners and those that were removed. A voter's number is its position, from 1, so
// the order must never change. Addresses may, and may differ between copies.
type File struct {
	ID       string    `json:"id"`
	Replicas []Replica `json:"replicas"`
	// Once the voters have changed, Founded says how many there were at first, and Revision how late this copy is.
	Founded int `json:"founders,omitempty"`
	voters.Revision
	// Orders are those that its holder has released.
	Orders []voters.Order `json:"orders,omitempty"`
	// Observers are those that the holder of this copy knows of: an observer's
	// own entry, or a client's front doors. Voters need know of none.
	Observers []Replica `json:"observers,omitempty"`
	// EmptyVolumes says that the voters were given no first disks, and get the first state from an operator.
	EmptyVolumes bool `json:"empty_volumes,omitempty"`
	// SignedFrom, once its holder knows of it, is the moment from which the cluster's archives must be signed.
	SignedFrom *protocol.Moment `json:"signed_from,omitempty"`
	// StillAt is set for a dev cluster that shows a past state. Its logged time stands still there.
	StillAt time.Time `json:"still_at,omitzero"`
}

// Replica is one voter or observer, and where to reach it.
type Replica struct {
	Name   string       `json:"name"`
	Site   string       `json:"site"`
	Client string       `json:"client"` // host:port for callers and operators
	Peer   string       `json:"peer"`   // host:port for other replicas
	Stage  voters.Stage `json:"stage,omitempty"`
}

// New returns the file of a new cluster, with a fresh id.
func New(replicas []Replica) (File, error) {
	var id [16]byte
	rand.Read(id[:])
	f := File{ID: hex.EncodeToString(id[:]), Replicas: replicas}
	return f, f.Validate()
}

// RestoredSuffix ends the id of a cluster that carries on from another's state. Every member and archive has the id, and so knows that.
const RestoredSuffix = "-restored"

// IsRestored reports whether a cluster, by its id, may use indexes that another has used for other commands.
func IsRestored(id string) bool { return strings.HasSuffix(id, RestoredSuffix) }

// Load reads and validates a cluster file. It ignores the fields that later releases add.
func Load(path string) (File, error) {
	data, err := text.ReadFile(path)
	if err != nil {
		return File{}, fmt.Errorf("read the cluster file: %w", err)
	}
	var f File
	if err := cmp.Or(text.CheckJSON(data), json.Unmarshal(data, &f), checkSpelling(data)); err != nil {
		return File{}, fmt.Errorf("%s is not a cluster file: %w", path, err)
	}
	if err := f.Validate(); err != nil {
		return File{}, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

// Save validates the file, and replaces path with it atomically.
func (f File) Save(path string) error { return f.saveAs(path, f) }

func (f File) saveAs(path string, contents any) error {
	if err := f.Validate(); err != nil {
		return err
	}
	data, err := json.MarshalIndent(contents, "", "  ")
	if err != nil {
		return err
	}
	return durable.OS.WriteFile(path, append(data, '\n'), 0o644)
}

// Number returns the voter number of the named replica, or 0.
func (f File) Number(name string) (number int, ok bool) {
	i := slices.IndexFunc(f.Replicas, func(r Replica) bool { return r.Name == name })
	return i + 1, i >= 0
}

// Voter returns the replica with a voter number, which must exist.
func (f File) Voter(number int) Replica { return f.Replicas[number-1] }

// Founders returns how many voters the cluster began with.
func (f File) Founders() int { return cmp.Or(f.Founded, len(f.Replicas)) }

// Removed reports whether a name is that of a voter that was removed.
func (f File) Removed(name string) bool {
	number, ok := f.Number(name)
	return ok && f.Voter(number).Stage == voters.Removed
}

// Lists reports whether a voter number, which must exist, belongs to the named member, and that has not been removed.
func (f File) Lists(number int, name string) bool {
	return f.Voter(number).Name == name && f.Voter(number).Stage != voters.Removed
}

// Present returns the voters and learners that have not been removed.
func (f File) Present() []Replica {
	return slices.DeleteFunc(slices.Clone(f.Replicas), func(r Replica) bool { return r.Stage == voters.Removed })
}

// All returns those who are present, and then the observers.
func (f File) All() []Replica { return slices.Concat(f.Present(), f.Observers) }

// With returns a copy that lists an observer, in place of any of that name.
func (f File) With(observer Replica) File {
	f.Observers = slices.DeleteFunc(slices.Clone(f.Observers), func(r Replica) bool { return r.Name == observer.Name })
	f.Observers = append(f.Observers, observer)
	return f
}

// Find returns the named voter or observer.
func (f File) Find(name string) (r Replica, ok bool) {
	all := f.All()
	if i := slices.IndexFunc(all, func(r Replica) bool { return r.Name == name }); i >= 0 {
		return all[i], true
	}
	return r, false
}

// Validate reports the first thing wrong with the file.
func (f File) Validate() error {
	if err := CheckName("cluster id", f.ID); err != nil {
		return err
	}
	if n := len(f.Replicas); n == 0 || n > MaxVoters {
		return fmt.Errorf("a cluster needs 1 to %d replicas, and this one has %d", MaxVoters, n)
	}
	names := map[string]bool{}
	users := map[string]string{} // by address
	if f.Founded < 0 || f.Founded > len(f.Replicas) {
		return fmt.Errorf("the cluster cannot have had %d founders", f.Founded)
	}
	for _, r := range slices.Concat(f.Replicas, f.Observers) {
		if err := r.Validate(); err != nil {
			return err
		}
		// Each name becomes a folder, and some file systems ignore case.
		folder := strings.ToLower(r.Name)
		if names[folder] {
			return fmt.Errorf("two replicas are named %s: give each its own name", r.Name)
		}
		if names[folder] = true; r.Stage == voters.Removed {
			continue // another may have its ports
		}
		for _, address := range []string{r.Client, r.Peer} {
			if other, taken := users[address]; taken {
				return fmt.Errorf("%s is used by %s and again by %s: each replica needs two ports of its own", address, other, r.Name)
			}
			users[address] = r.Name
		}
	}
	return nil
}

// ParseReplica reads a replica written as NAME@SITE=HOST:CLIENTPORT:PEERPORT.
func ParseReplica(s string) (Replica, error) {
	who, where, hasWhere := strings.Cut(s, "=")
	name, site, hasSite := strings.Cut(who, "@")
	last := strings.LastIndexByte(where, ':')
	host, _, err := net.SplitHostPort(where[:max(last, 0)])
	if !hasWhere || !hasSite || err != nil {
		return Replica{}, fmt.Errorf("replica %q: write NAME@SITE=HOST:CLIENTPORT:PEERPORT, such as a1@A=10.0.0.1:7100:7200", s)
	}
	r := Replica{Name: name, Site: site, Client: where[:last], Peer: net.JoinHostPort(host, where[last+1:])}
	return r, r.Validate()
}

// Validate reports the first thing wrong with a name, a site or an address.
func (r Replica) Validate() error {
	if err := CheckName("replica name", r.Name); err != nil {
		return err
	}
	if slices.Contains([]string{AuthorityFolder, string(Operator), string(Caller), FileName}, strings.ToLower(r.Name)) {
		return fmt.Errorf("the name %s is reserved: give the replica another", r.Name)
	}
	if err := errors.Join(CheckName("site", r.Site), checkAddress(r.Client), checkAddress(r.Peer)); err != nil {
		return fmt.Errorf("replica %s: %w", r.Name, err)
	}
	return nil
}

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName says what is wrong with the name of a member or a site.
func CheckName(what, name string) error {
	if !plainName.MatchString(name) {
		return fmt.Errorf("%s %q: use 1 to 63 letters, digits, dots, dashes and underscores, starting with a letter or digit", what, name)
	}
	return nil
}

func checkAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	if err != nil || portErr != nil || host == "" || !utf8.ValidString(host) || number == 0 {
		return fmt.Errorf("address %q: write HOST:PORT, with a port from 1 to 65535", address)
	}
	return nil
}
