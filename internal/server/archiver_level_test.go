package server

import (
	"strings"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/console"
)

func TestALevelIsNotRaisedAboveAnArchivers(t *testing.T) {
	for level, want := range map[int]bool{0: true, release.Highest - 1: true, release.Highest: false} {
		own := &status.Status{Levels: release.Levels(), Archives: []status.Archive{{Name: "vault", Level: level}}}
		var voter console.Member
		voter.Status = own
		if refusal := checkSupport(release.Highest, []console.Member{voter}); strings.Contains(refusal.GetMessage(), "vault") != want {
			t.Errorf("with an archiver of level %d, got %v", level, refusal)
		}
	}
}

func TestARaiseWaitsForAnArchiverThatIsOnlyHeardOf(t *testing.T) {
	var voter console.Member
	voter.Status = &status.Status{Levels: release.Levels(), HeardArchives: []status.Archive{{Name: "vault"}}}
	if refusal := checkSupport(release.Highest, []console.Member{voter}); !strings.Contains(refusal.GetMessage(), "vault") {
		t.Errorf("it got %v", refusal)
	}
}
