// Package workloads holds the drill's example workloads. docs/drill.md describes their format.
package workloads

import _ "embed"

// Demo is the workload that the drill runs when it is given none.
//
//go:embed demo.json
var Demo []byte
