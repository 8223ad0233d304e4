package cluster

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/text"
)

// Step is one of the three steps that replace a cluster's authority. Whoever
// holds the credentials of one step and whoever holds those of the next accept
// each other, so members can move on one at a time.
type Step string

// The steps, in order.
const (
	Trust  Step = "trust"  // everyone trusts the new authority too
	Switch Step = "switch" // everyone is signed by it
	Retire Step = "retire" // nobody trusts the old one
)

// While an authority is being replaced, its folder holds the next one's, and
// from Switch on that holds a mark.
const (
	nextFolder = "next"
	signsMark  = "signs"
)

// lastStep returns the last step taken with an authority's folder. It is Retire
// if no rotation is under way.
func lastStep(folder string) Step {
	switch next := filepath.Join(folder, nextFolder); {
	case !exists(next, AuthorityFile):
		return Retire
	case exists(next, signsMark):
		return Switch
	}
	return Trust
}

// Rotating reports whether a cluster's folder is between the first step and the last.
func Rotating(dir string) bool { return lastStep(filepath.Join(dir, AuthorityFolder)) != Retire }

func exists(folder, name string) bool {
	_, err := os.Stat(filepath.Join(folder, name))
	return err == nil
}

// Rotate takes a step in a cluster's folder, and gives every credentials folder
// there a new key and new certificates. It returns whose they are. A step that
// was interrupted may be taken again.
func Rotate(dir string, step Step) ([]Member, error) {
	f, err := Load(filepath.Join(dir, FileName))
	if err != nil {
		return nil, err
	}
	holders, err := findHolders(dir, f)
	if err != nil {
		return nil, err
	}
	if err := checkGrants(dir, holders); err != nil {
		return nil, err
	}
	folder := filepath.Join(dir, AuthorityFolder)
	if err := advance(folder, f.ID, step); err != nil {
		return nil, err
	}
	authority, err := LoadAuthority(folder)
	if err != nil {
		return nil, err
	}
	var members []Member
	for _, h := range holders {
		c, err := authority.issue(h.file, h.Name, h.Role, h.grant, f.promotion(h.Member))
		if err != nil {
			return nil, err
		}
		if err := c.Save(h.folder); err != nil {
			return nil, err
		}
		members = append(members, h.Member)
	}
	return members, nil
}

func advance(folder, clusterID string, step Step) error {
	current, err := LoadAuthority(folder)
	if err != nil {
		return err
	}
	last, next := lastStep(folder), filepath.Join(folder, nextFolder)
	due := map[Step]Step{Retire: Trust, Trust: Switch, Switch: Retire}[last]
	switch {
	case step == last:
		return nil
	case step != due:
		return fmt.Errorf("the next step is %s, not %s, and nothing was changed", due, step)
	case step == Trust:
		successor, err := NewAuthority(clusterID, lineageOf(current.cert)...)
		if err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(next), successor.Save(next))
	case step == Switch:
		return durable.OS.WriteFile(filepath.Join(next, signsMark), nil, 0o600)
	}
	if err := current.listOthers(); err != nil {
		return err
	}
	if err := current.Save(folder); err != nil {
		return err
	}
	// The certificate goes first, since that alone ends the rotation.
	return errors.Join(durable.OS.Remove(filepath.Join(next, AuthorityFile)), durable.OS.Remove(next))
}

// holder is a credentials folder.
type holder struct {
	Member
	folder string
	file   File
	grant  Grant
}

// findHolders reads no key, so it also knows a folder that was left half written.
func findHolders(dir string, cluster File) (holders []holder, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		h := holder{folder: filepath.Join(dir, entry.Name())}
		if !exists(h.folder, CertificateFile) {
			continue
		}
		certificates, err := text.ReadCertificates(filepath.Join(h.folder, CertificateFile))
		if err != nil {
			return nil, err
		}
		if h.Member, err = (&Credentials{File: cluster}).holder(certificates[0]); err != nil {
			return nil, fmt.Errorf("%s: %w", h.folder, err)
		}
		if h.Role == Voter && cluster.Removed(h.Name) {
			continue // its key must end with the old authority
		}
		if h.file, err = Load(filepath.Join(h.folder, FileName)); h.Role == Voter && errors.Is(err, os.ErrNotExist) {
			h.file = cluster // An interrupted step was making the folder.
		} else if err != nil {
			return nil, err
		}
		h.grant = GrantOf(h.Role, certificates[0])
		holders = append(holders, h)
	}
	for _, r := range cluster.Present() {
		if !slices.ContainsFunc(holders, func(h holder) bool { return h.Name == r.Name }) {
			holders = append(holders, holder{Member: Member{r.Name, Voter}, folder: filepath.Join(dir, r.Name), file: cluster})
		}
	}
	return holders, nil
}

// OperatorFolders returns those in a cluster's folder.
func OperatorFolders(dir string) (folders []string, err error) {
	f, err := Load(filepath.Join(dir, FileName))
	if err != nil {
		return nil, err
	}
	holders, err := findHolders(dir, f)
	for _, h := range holders {
		if h.Role == Operator {
			folders = append(folders, h.folder)
		}
	}
	return folders, err
}

// Authorities returns short names for the authorities that the holder trusts.
// The first is the one that signed its certificate.
func (c *Credentials) Authorities() (names []string) {
	for _, cert := range c.authorities {
		names = append(names, fingerprint(cert))
	}
	return names
}

func fingerprint(cert *x509.Certificate) string {
	sum := sha256.Sum256(cert.Raw)
	return hex.EncodeToString(sum[:4])
}
