package cli

import (
	"strings"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cli/batch"
)

// Below level 5 a successor is refused, and cannot see how far its predecessor got.
func TestANameThatHasRunNothingIsNotToldToGiveANewKey(t *testing.T) {
	run := &batch.Run{File: &batch.File{Calls: 100}, Sent: 16}
	advice := new(callCommand).advise(t.Context(), &client.Error{Code: api.CodeForbidden}, run, 0).Error()
	if strings.Contains(advice, "The first 0") || strings.Contains(advice, "give the rest a new --key") || !strings.Contains(advice, "repeat this command unchanged") {
		t.Error(advice)
	}
}
