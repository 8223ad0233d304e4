package drill

import (
	"time"

	"example.com/rulebook/internal/proof/drill/load"
	"example.com/rulebook/internal/proof/drill/pgw"
	"example.com/rulebook/internal/proof/drill/workload"
)

// The protocols in which a load can be sent, beside the Go client's.
const (
	HTTP     = "http"
	GRPC     = "grpc"
	Diameter = "gy"
	Nchf     = "chf"
)

// Via says how a load is sent. The zero value is through the Go client.
type Via struct {
	Protocol string
	// These are load.HTTP's.
	NoRetry, Lean bool
	FirstTry      time.Duration
	// Gateways are pgw.Way's. Run starts its own.
	Gateways map[string][]string
}

// ByGateway reports whether usage and charges go through gateways. The protocol is then the name of their program.
func (v Via) ByGateway() bool { return v.Protocol == Diameter || v.Protocol == Nchf }

func (v Via) way(file *workload.File) load.Way {
	switch v.Protocol {
	case HTTP, GRPC:
		return &load.HTTP{GRPC: v.Protocol == GRPC, NoRetry: v.NoRetry, Lean: v.Lean, FirstTry: v.FirstTry}
	case Diameter, Nchf:
		return &pgw.Way{Nchf: v.Protocol == Nchf, People: file.Population(), Gateways: v.Gateways, Rest: load.HTTP{Lean: v.Lean, FirstTry: v.FirstTry}}
	}
	return new(load.GoClient)
}
