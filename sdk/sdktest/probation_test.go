package sdktest

import (
	"strings"
	"testing"
)

func TestAnUpgradeWithNoWayBackIsRefusedAsInACluster(t *testing.T) {
	const reading = "../../internal/rehearsal/testdata/reading"
	book := Start(t, "../example")
	if err := book.Activate(reading); err == nil || !strings.HasPrefix(err.Error(), "cannot_roll_back") {
		t.Fatalf("got %v", err)
	}
	book.Upgrade(reading, NoProbation())
}

func TestAVersionFailsItsProbationAsInACluster(t *testing.T) {
	const jars = "../../cmd/rulebook/testdata/jars/"
	for want, options := range map[uint32][]Option{3: nil, 2: {ExpectRise("fill")}} {
		book := Start(t, jars+"v1")
		fill := func() (last Answer) {
			for range 200 {
				last = book.Call("fill", nil)
			}
			return last
		}
		fill()
		book.Upgrade(jars+"stingy", append(options, Force())...)
		if got := fill().Version; got != want {
			t.Errorf("version %d answers, and not %d", got, want)
		}
	}
}

func TestANamedCallerDecidesAProbationOnlyIfItIsTrusted(t *testing.T) {
	const jars = "../../cmd/rulebook/testdata/jars/"
	for trusted, want := range map[string]uint32{"shop": 3, "another": 2} {
		book := Start(t, jars+"v1")
		book.Trust(trusted)
		fill := func() (last Answer) {
			for range 200 {
				last = book.CallAs("shop", "fill", nil)
			}
			return last
		}
		fill()
		book.Upgrade(jars+"stingy", Force())
		if got := fill().Version; got != want {
			t.Errorf("with trust in %s, version %d answers, and not %d", trusted, got, want)
		}
	}
}
