package build

import (
	"slices"

	"example.com/rulebook/internal/sandbox/meter"
)

var importsOfLevel1 = []string{"describe", "refuse", "get", "put", "delete", "caller"}

// markLevel has a module state host level 2 if it imports a function of that level. It changes the bytes in place.
// Go's linker drops the imports that rules do not use, but no export, so the SDK cannot do this itself.
func markLevel(module []byte) error {
	imports, err := meter.ImportNames(module, "rulebook")
	if err != nil {
		return err
	}
	for _, name := range imports {
		if !slices.Contains(importsOfLevel1, name) {
			return meter.RenameExport(module, "rulebook_level_1", "rulebook_level_2")
		}
	}
	return nil
}
