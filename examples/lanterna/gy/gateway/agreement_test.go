package gateway

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/cache"
	"example.com/rulebook/internal/release"
)

func refusesOtherTermsAfter(t *testing.T, rules string, outage time.Duration) {
	s := newSiteOn(t, rules, release.Highest, 0)
	must(t, s.gateway.CheckTerms(t.Context()))
	s.advance(outage)
	mistyped := s.gateway.config
	mistyped.Terms.Home = []string{"010"}
	if err := New(s.cluster, mistyped).CheckTerms(t.Context()); !errors.Is(err, errOtherTerms) {
		t.Errorf("a gateway with other terms got %v", err)
	}
	must(t, s.gateway.CheckTerms(t.Context()))
}

func TestTheTermsOutlastAnOutage(t *testing.T) {
	t.Parallel()
	refusesOtherTermsAfter(t, "../../v1", 30*time.Hour)
}

func v1OfRelease130(t *testing.T) string {
	source, err := cache.Source("../../../..", "5160a79d0a5a4880a15c4a32f5046b0933c022da")
	if err != nil {
		t.Skip("this copy of the source lacks that commit:", err)
	}
	return filepath.Join(source, "examples", "lanterna", "v1")
}

func TestTheTermsOutlastAShortOutageUnderRelease130sRules(t *testing.T) {
	t.Parallel()
	refusesOtherTermsAfter(t, v1OfRelease130(t), 4*time.Minute)
}

// Two ledgers stand for one, under the earlier rules and after the return from them.
func TestTermsThatChangedDuringARollbackReplaceTheStoredOnesOnce(t *testing.T) {
	t.Parallel()
	during, after := newSiteOn(t, v1OfRelease130(t), release.Highest, 0), newSite(t, release.Highest, 0)
	must(t, after.gateway.CheckTerms(t.Context()))
	changed := during.gateway
	must(t, changed.CheckTerms(t.Context()))
	changed.config.Terms.Home, changed.config.NewTerms = []string{"310"}, true
	must(t, changed.CheckTerms(t.Context()))
	if err := changed.compareTerms(t.Context(), false); err != errOtherTerms {
		t.Errorf("while the claims of the old terms last, the gateway got %v", err)
	}

	changed.cluster = after.cluster
	must(t, changed.compareTerms(t.Context(), false))
	if err := after.gateway.CheckTerms(t.Context()); !errors.Is(err, errOtherTerms) {
		t.Errorf("the replaced terms got %v", err)
	}
	must(t, after.gateway.compareTerms(t.Context(), true))
	if err := changed.compareTerms(t.Context(), false); err != errOtherTerms {
		t.Errorf("after another change, the gateway got %v", err)
	}
}
