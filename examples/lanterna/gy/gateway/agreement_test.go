package gateway

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/internal/proof/cache"
	"example.com/rulebook/internal/release"
)

func refusesOtherTermsAfter(t *testing.T, rules string, outage time.Duration) {
	s := newSiteOn(t, rules, release.Highest, 0)
	must(t, s.gateway.CheckTerms(t.Context()))
	s.advance(outage)
	mistyped := charging.Config{Terms: charging.Terms{Home: []string{"010"}}}
	if err := charging.New(s.cluster, mistyped).CheckTerms(t.Context()); err == nil || !strings.Contains(err.Error(), "has another --home-mcc") {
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

func TestAGatewayDoesNotStartOnTheRulesOfRelease130(t *testing.T) {
	t.Parallel()
	g := newSiteOn(t, v1OfRelease130(t), release.Highest, 0).gateway
	if err := g.Check(t.Context()); err == nil || !strings.Contains(err.Error(), "first upgrade to the rules of release 1.4.0") {
		t.Errorf("it got %v", err)
	}
}
