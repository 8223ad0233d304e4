package cli

import (
	"os"
	"strings"
	"testing"
)

func TestHalfASurrogatePairIsRefusedOnStandardInput(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer func(usual *os.File) { os.Stdin = usual; r.Close() }(os.Stdin)
	os.Stdin = r
	w.WriteString("\xff\xfe{\x00\"\x00\x3d\xd8\"\x00:\x001\x00}\x00")
	w.Close()
	if got, err := jsonArguments("-"); err == nil || !strings.Contains(err.Error(), "surrogate") {
		t.Errorf("got %s, and %v", got, err)
	}
}
