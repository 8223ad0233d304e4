//go:build mutants

package machine

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestSettlingCatchesPlantedMistakes(t *testing.T) {
	for _, m := range mistakes {
		t.Run(m.name, func(t *testing.T) {
			dir := t.TempDir()
			planted, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
			replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{m.file: planted}})
			if err := errors.Join(os.WriteFile(planted, []byte(m.plant(t)), 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
				t.Fatal(err)
			}
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-failfast", "-run", "^TestSettlingNever", ".").CombinedOutput()
			if !bytes.Contains(out, []byte("and the model")) && !bytes.Contains(out, []byte("and the entry itself")) {
				t.Errorf("no history differed:\n%s", out)
			}
		})
	}
}
