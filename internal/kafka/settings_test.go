package kafka

import (
	"strings"
	"testing"
)

func TestTheCursorOfAnExporterWithOtherFlagsIsRefused(t *testing.T) {
	b := newRig(t)
	methods := func(names ...string) func(*Exporter) { return func(e *Exporter) { e.Query.Methods = names } }
	same := methods("charge", "topup")
	must(t, b.runThrough(3, same))
	for name, change := range map[string]func(*Exporter){
		"no filter": methods(), "fewer methods": methods("topup"),
		"a key":    func(e *Exporter) { e.Query.Keys = []string{"ann"} },
		"an event": func(e *Exporter) { e.Query.Events = []string{"*"} },
		"quoted":   func(e *Exporter) { e.Quoted = true },
	} {
		if err := b.runThrough(6, same, change); err == nil || !strings.Contains(err.Error(), "--reset --after 3 --history h") || b.through.Load() != 3 {
			t.Fatalf("with %s it sent through %d, and ended with %v", name, b.through.Load(), err)
		}
	}
	must(t, b.runThrough(6, methods("topup", "charge", "topup")))
	must(t, b.runThrough(9, resetTo(6)))
	must(t, b.runThrough(12))
	b.wantWrites(12)
}
