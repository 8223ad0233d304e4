// Package api holds the gRPC service that every replica offers, generated from
// rulebook.proto, and the few facts that both of its ends must share. Go
// programs will find package client easier to use.
package api

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate

import (
	"crypto/sha256"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/rulebook/api/protocol"
)

const (
	// DefaultLife is how far ahead a deadline lies when the caller sets none.
	DefaultLife = time.Minute
	// KeyLife is how long the receipt of a command is kept, if its caller chose the key or id and asks for nothing else.
	KeyLife = 5 * time.Minute
	// MarkEvery is how often a replica tells an idle reader of the feed how far it has got.
	MarkEvery = 200 * time.Millisecond
	// MaxMessageBytes bounds a gRPC message or an HTTP body that a replica accepts.
	MaxMessageBytes = 1 << 20
	// MaxMessageCommands bounds the commands in one message of a stream.
	MaxMessageCommands = 8192
	// MaxPings bounds the unanswered pings on a stream.
	MaxPings = 64
	// WindowBytes is the flow-control window of both ends. A static window turns
	// off bandwidth probing, which follows nearly every message with a ping.
	WindowBytes = 1 << 20
)

// The codes of refusals that a replica makes before a command is ordered.
// The state machine's own are in package protocol.
const (
	CodeBadRequest     = "bad_request"
	CodeCannot         = "cannot" // an operator asked for what the replica's state rules out
	CodeForbidden      = "forbidden"
	CodeGone           = "gone" // the replica no longer has that part of the feed
	CodeNotFound       = "not_found"
	CodeOtherHistory   = "other_history" // a reader's index, or a call's encoding, belongs to another history
	CodeTooLarge       = protocol.TooLarge
	CodeUnknownVersion = "unknown_version"

	// These are retryable.
	CodeHalted     = protocol.Halted
	CodeJoining    = protocol.Joining
	CodeNoMajority = protocol.NoMajority
	CodeOverloaded = protocol.Overloaded
	CodeRemembered = "remembered" // it does not serve, and tells an archiver only that it knows of an archive in that place
	CodeStopping   = protocol.Stopping
	CodeTimeout    = "timeout"
)

// Time converts a time in a message. An absent one becomes the zero time.
func Time(nanoseconds int64) time.Time {
	if nanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanoseconds).UTC()
}

// KeyID returns the command id that an idempotency key stands for.
func KeyID(key string) [16]byte {
	sum := sha256.Sum256([]byte(key))
	return [16]byte(sum[:])
}

// Padded reports whether a key has a space or a tab at either end. HTTP/1.1 drops those, so such a key would have two ids.
func Padded(key string) bool { return strings.Trim(key, " \t") != key }

// Plain returns the version as it appears in JSON.
func (v *Version) Plain() protocol.Version {
	p := v.Probation
	return protocol.Version{
		Number: v.Number, Name: v.Name, Label: v.Label, Layout: v.Layout, Module: v.Module, Size: v.Size,
		First: v.FirstIndex, Last: v.LastIndex, ActivatedAt: Time(v.ActivatedAt), By: v.By,
		Repair: v.Repair, Migrated: v.MigratedIndex, Rehearsal: v.Rehearsal, Why: v.Why, Restores: v.Restores, Unproven: v.GetUnproven(),
		Probation: protocol.Probation{
			Verdict:       protocol.Verdict(p.GetVerdict()),
			Terms:         protocol.Terms{Window: p.GetWindow(), Allowed: p.GetAllowed()},
			Tally:         protocol.Tally{Calls: p.GetCalls(), Failures: p.GetFailures()},
			ExpectedRises: p.GetExpectedRises(),
			Jump:          p.GetJump().Plain(),
			Inconclusive:  p.GetInconclusive(),
			TrippedBy:     p.GetTrippedBy(),
		},
	}
}

// Plain returns the jump as it appears in JSON. It is zero if j is nil.
func (j *Jump) Plain() protocol.Jump {
	return protocol.Jump{Method: j.GetMethod(), Outcome: j.GetOutcome(), Before: j.GetBefore().plain(), Now: j.GetNow().plain()}
}

func (o *OutcomeCounts) plain() protocol.Outcomes {
	return protocol.Outcomes{Calls: o.GetCalls(), Declined: o.GetDeclined(), Failed: o.GetFailed()}
}

func (r *Refusal) Error() string { return r.GetMessage() }

// Status returns the refusal as a gRPC error with the given code.
func (r *Refusal) Status(code codes.Code) error {
	plain := status.New(code, r.Code+": "+r.Message)
	if detailed, err := plain.WithDetails(r); err == nil {
		return detailed.Err()
	}
	return plain.Err()
}

// RefusalOf returns the refusal in a gRPC error, or nil if the error is the transport's.
func RefusalOf(err error) *Refusal {
	for _, detail := range status.Convert(err).Details() {
		if r, ok := detail.(*Refusal); ok {
			return r
		}
	}
	return nil
}
