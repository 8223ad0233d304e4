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

func (v Via) way(file *workload.File) load.Way {
	switch v.Protocol {
	case HTTP, GRPC:
		return &load.HTTP{GRPC: v.Protocol == GRPC, NoRetry: v.NoRetry, Lean: v.Lean, FirstTry: v.FirstTry}
	case Diameter:
		return &pgw.Way{People: file.Population(), Gateways: v.Gateways, Rest: load.HTTP{Lean: v.Lean, FirstTry: v.FirstTry}}
	}
	return new(load.GoClient)
}
