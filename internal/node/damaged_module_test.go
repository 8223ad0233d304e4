package node

import (
	"errors"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/sandbox"
)

func TestAModuleThatWasDamagedInMemoryIsNotRefusedForGood(t *testing.T) {
	module, err := build.Module(t.Context(), "../server/servertest/testdata/v1")
	if err != nil {
		t.Fatal(err)
	}
	ps := newPrograms()
	defer ps.close()
	if _, err := ps.Load(protocol.HashOf(module), nil); !errors.Is(err, sandbox.ErrDamagedModule) {
		t.Errorf("without its bytes, got %v", err)
	}
	if _, err := ps.Load(protocol.HashOf(module), module); err != nil {
		t.Errorf("once the state is repaired, got %v", err)
	}
}
