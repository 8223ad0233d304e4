package client_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// The voters refuse a module whose frames could outgrow the engine's stack, though no tool has looked at it first.
func TestVotersScreenAModule(t *testing.T) {
	sized := func(parts ...string) string {
		s := strings.Join(parts, "")
		return string(binary.AppendUvarint(nil, uint64(len(s)))) + s
	}
	// The first function calls the second a thousand times, with 128 values in and out.
	values := sized(strings.Repeat("\x7e", 128))
	module := "\x00asm\x01\x00\x00\x00" +
		"\x01" + sized("\x02", "\x60\x00\x00", "\x60", values, values) +
		"\x03" + sized("\x02\x00\x01") +
		"\x05" + sized("\x01\x00\x01") +
		"\x07" + sized("\x01", sized("rulebook_level_1"), "\x00\x00") +
		"\x0a" + sized("\x02", sized("\x00", strings.Repeat("\x42\x01", 128), strings.Repeat("\x10\x01", 1000), strings.Repeat("\x1a", 128), "\x0b"), sized("\x00\x00\x0b"))

	c := connect(t, servertest.Start(t, true, "a", "b", "c"), "a")
	_, err := c.Upgrade(t.Context(), []byte(module), client.UpgradeOptions{}, nil)
	if wantError(t, err, "module_refused", false); !strings.Contains(err.Error(), "too many values") {
		t.Errorf("the module was compiled, and then refused: %v", err)
	}
}
