package sandbox

import (
	"context"
	"errors"
	"slices"

	"github.com/tetratelabs/wazero/api"

	"example.com/rulebook/internal/sandbox/meter"
)

// This file has the meter's own machine code stand in for the engine. It is a prototype, for amd64 only.

var errTrap = errors.New("trap")

type nativeWord struct {
	api.MutableGlobal
	at *uint64
}

func (w *nativeWord) Get() uint64  { return *w.at }
func (w *nativeWord) Set(v uint64) { *w.at = v }

func (in *Instance) nativeGlobal(name string) api.MutableGlobal {
	if i := slices.Index(in.program.module.Globals, name); i >= 0 {
		return &nativeWord{at: in.native.Global(i)}
	}
	fuel, stack, denied := in.native.Counters()
	return &nativeWord{at: map[string]*uint64{meter.ExportFuel: fuel, meter.ExportStack: stack, meter.ExportDenied: denied}[name]}
}

type nativeGate struct {
	api.Function
	in                      *Instance
	export, params, results int
}

func (g *nativeGate) CallWithStack(_ context.Context, stack []uint64) error {
	returned := false
	g.in.host(func() { returned = g.in.native.Call(g.export, g.params, g.results, stack) })
	if !returned {
		return errTrap
	}
	return nil
}

type nativeHost struct {
	*Instance
	imports []func(*Instance, []uint64)
}

func newNativeHost(in *Instance) *nativeHost {
	h := &nativeHost{Instance: in}
	for _, im := range in.program.module.Imports {
		f, _ := findImport(im.Module, im.Name)
		h.imports = append(h.imports, f.call)
	}
	return h
}

func (h *nativeHost) Import(number int, stack []uint64) {
	fuel, _, _ := h.native.Counters()
	h.guest.Fuel = int64(*fuel)
	h.charge(hostCallFuel)
	h.imports[number](h.Instance, stack)
	*fuel = uint64(h.guest.Fuel)
}

func (h *nativeHost) Resize(bytes int) { h.memory.Reallocate(uint64(h.memory.base + bytes)) }
