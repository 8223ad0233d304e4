package cluster

import (
	"os"
	"path/filepath"
	"testing"
)

func TestNeighbouringStepsAcceptEachOther(t *testing.T) {
	dir, load := initCluster(t)
	callers, voters := []*Credentials{load("caller")}, []*Credentials{load("a1")}
	for _, step := range []Step{Trust, Switch, Retire} {
		_, err := Rotate(dir, step)
		check(t, err)
		callers, voters = append(callers, load("caller")), append(voters, load("a1"))
	}
	for i, caller := range callers {
		for j, voter := range voters {
			if _, err := shake(t, caller.ClientTLS("a1"), voter.ServerTLS()); (err == nil) != (max(i-j, j-i) <= 1) {
				t.Errorf("a caller after %d steps and a voter after %d: %v", i, j, err)
			}
		}
	}
}

func TestAnInterruptedStepIsTakenAgain(t *testing.T) {
	dir, load := initCluster(t)
	check(t, os.RemoveAll(filepath.Join(dir, "b1"))) // it has moved to its machine
	for _, step := range []Step{Trust, Switch} {
		_, err := Rotate(dir, step)
		check(t, err)
	}
	next := load("b1").Authorities()[0]

	// Keys are written first, so a crash can leave one that does not match its certificate.
	authority := filepath.Join(dir, AuthorityFolder)
	key, err := os.ReadFile(filepath.Join(authority, nextFolder, KeyFile))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(authority, KeyFile), key, 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "caller", KeyFile), key, 0o600))
	for range 2 {
		_, err = Rotate(dir, Retire)
		check(t, err)
		if got := load("caller").Authorities(); len(got) != 1 || got[0] != next {
			t.Errorf("the caller trusts %v, want only %s", got, next)
		}
	}
	_, err = Rotate(dir, Switch)
	mustMention(t, err, "the next step is trust")
}

func TestAFolderThatIsBeingRewrittenIsReadWhole(t *testing.T) {
	dir, _ := initCluster(t)
	rotated := make(chan error, 1)
	go func() {
		var err error
		for _, step := range []Step{Trust, Switch, Retire} {
			if err == nil {
				_, err = Rotate(dir, step)
			}
		}
		rotated <- err
	}()
	var torn error
	for len(rotated) == 0 && torn == nil {
		_, torn = LoadCredentials(filepath.Join(dir, "a1"))
	}
	check(t, <-rotated)
	check(t, torn)
}

// Release 1.4.0 makes a next authority that lists none before it.
func TestSignaturesOutlastARotationThatRelease140Began(t *testing.T) {
	dir, load := initCluster(t)
	operator := load("operator")
	signature, err := operator.SignArchived("segment")
	check(t, err)
	next, err := NewAuthority(operator.File.ID)
	check(t, err)
	check(t, next.Save(filepath.Join(dir, AuthorityFolder, nextFolder)))
	_, err = Rotate(dir, Switch)
	check(t, err)
	caller, voter := load("caller"), load("a1")
	_, err = Rotate(dir, Retire)
	check(t, err)
	if !load("operator").Lineage().Signed(operator.File.ID, signature, "segment") {
		t.Error("what the old authority's archiver signed is refused")
	}
	_, err = shake(t, caller.ClientTLS("a1"), load("a1").ServerTLS())
	check(t, err)
	_, err = shake(t, load("caller").ClientTLS("a1"), voter.ServerTLS())
	check(t, err)
}
