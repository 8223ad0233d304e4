package archive

import (
	"testing"

	"example.com/rulebook/internal/sandbox"
)

// Every replica, keeper, restore and verifier here loads the same rules.
func TestMain(m *testing.M) {
	sandbox.KeepCode()
	m.Run()
}
