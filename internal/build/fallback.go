package build

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/rulebook/internal/sandbox/meter"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/text"
)

// withFallback adds to a module the fallback.json of its folder, if there is one.
func withFallback(module []byte, folder string) ([]byte, error) {
	path := filepath.Join(folder, "fallback.json")
	content, err := text.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return module, nil
	}
	if err == nil {
		_, err = schema.ParseFallback(content)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return meter.Custom{Name: schema.FallbackSection, Content: content}.AppendTo(module), nil
}
