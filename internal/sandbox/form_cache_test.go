package sandbox

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tetratelabs/wazero"
)

// A replica does that when it starts on versions that differ only in their sheets.
// The module has so many types that the first loading is still preparing them when the others come.
func TestOneModuleIsLoadedFromTheCacheTwiceAtOnce(t *testing.T) {
	cache, err := wazero.NewCompilationCacheWithDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer KeepCode(keptCode)
	KeepCode(cache)

	const types = 5000
	section := func(id byte, body ...byte) []byte {
		return append(binary.AppendUvarint([]byte{id}, uint64(len(body))), body...)
	}
	wasm := slices.Concat([]byte("\x00asm\x01\x00\x00\x00"),
		section(1, append(binary.AppendUvarint(nil, types), slices.Repeat([]byte{0x60, 0, 0}, types)...)...),
		section(3, 1, 0), section(7, 1, 1, 'f', 0, 0), section(10, 1, 2, 0, 0x0b))
	use := func() (err error) {
		defer survive("engine", &err)
		f, err := newForm(wasm, nil, nil, Options{Workers: 1})
		if err != nil {
			return err
		}
		defer f.close()
		defer f.compiled.Close(t.Context())
		module, err := f.runtime.InstantiateModule(t.Context(), f.compiled, wazero.NewModuleConfig())
		if err == nil {
			_, err = module.ExportedFunction("f").Call(t.Context())
		}
		return err
	}
	if err := use(); err != nil {
		t.Fatal(err)
	}
	var all sync.WaitGroup
	for i := range 16 {
		all.Go(func() {
			time.Sleep(time.Duration(i) * time.Millisecond)
			if err := use(); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
}
