// Package rulebook is a replicated ledger whose rules can be replaced while it runs.
// Rules import package sdk, callers import package client, and cmd/rulebook is the program.
package rulebook

import "embed"

// Sources holds what rules, their tests and their callers import, so that `rulebook new` can put it in a
// project. It is declared here because a package can embed only what lies below it.
//
//go:embed go.mod go.sum api/protocol/*.go sdk/*.go sdk/sdktest/*.go sdk/example/*.go
//go:embed internal/schema/*.go internal/schema/snake/*.go internal/sandbox/*.go internal/sandbox/meter/*.go internal/build/*.go internal/sheet/*.go internal/rehearsal/*.go internal/rehearsal/past/*.go
//go:embed internal/machine/*.go internal/machine/crew/*.go internal/machine/entry/*.go internal/machine/kept/*.go internal/machine/outcomes/*.go internal/machine/pages/*.go internal/machine/pages/*.s internal/machine/table/*.go
//go:embed internal/machine/codec/*.go internal/machine/command/*.go internal/machine/level5/*.go internal/machine/lifecycle/*.go internal/machine/refusal/*.go internal/machine/settings/*.go
//go:embed client/*.go api/*.go api/*.proto api/feed/*.go api/plan/*.go api/status/*.go api/voters/*.go internal/framed/*.go internal/cluster/*.go internal/dial/*.go internal/durable/*.go internal/release/*.go internal/text/*.go internal/words/*.go
var Sources embed.FS
