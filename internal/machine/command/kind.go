package command

import (
	"fmt"

	"example.com/rulebook/internal/machine/codec"
)

// A Kind is the number that stands for a type of Body in the log.
type Kind uint8

// Logs hold these numbers. A host that meets any other halts.
const (
	KindCall Kind = iota + 1
	KindPing
	KindStage
	KindReady
	KindActivate
	KindSweep
	KindRollback
	KindCancel
	KindPause
	KindResume
	KindRevoke
	KindSetQuotas
	KindSetRelays
	KindRaiseLevel
	KindSetVoters
	KindSetPatience
	KindSetCeiling
	KindWake
	KindJob
	KindDropTable
	KindPauseTimers
	KindResumeTimers
	KindNoteOutlet
	KindTrust
	KindDistrust
)

// traits are what is known of a kind, without a command in hand.
type traits struct {
	name         string
	decode       func(*codec.Decoder) Body // nil for the drafted kinds, which an Envelope holds whole
	steers       bool
	needsEntries bool
}

var kinds = [kindBits + 1]traits{
	KindCall: {name: "call"},
	KindPing: {name: "ping"},
	KindWake: {name: "wake", needsEntries: true},

	KindStage:    {name: "stage", decode: decodeStage},
	KindReady:    {name: "ready", decode: decodeReady},
	KindActivate: {name: "activate", decode: decodeActivate, steers: true},
	KindRollback: {name: "rollback", decode: decodeRollback, steers: true},
	KindCancel:   {name: "cancel", decode: decodeEmpty[Cancel], steers: true},

	KindSweep:        {name: "sweep", decode: decodeSweep},
	KindPause:        {name: "pause", decode: decodeEmpty[Pause], steers: true},
	KindResume:       {name: "resume", decode: decodeEmpty[Resume], steers: true},
	KindJob:          {name: "job", decode: decodeJob, steers: true, needsEntries: true},
	KindDropTable:    {name: "drop", decode: decodeDropTable, steers: true, needsEntries: true},
	KindPauseTimers:  {name: "pause timers", decode: decodeEmpty[PauseTimers], steers: true, needsEntries: true},
	KindResumeTimers: {name: "resume timers", decode: decodeEmpty[ResumeTimers], steers: true, needsEntries: true},

	KindRevoke:      {name: "revoke", decode: decodeRevoke, steers: true},
	KindTrust:       {name: "trust", decode: decodeTrust, steers: true},
	KindDistrust:    {name: "distrust", decode: decodeDistrust, steers: true},
	KindSetQuotas:   {name: "quotas", decode: decodeSetQuotas, steers: true},
	KindSetCeiling:  {name: "ceiling", decode: decodeSetCeiling, steers: true},
	KindSetRelays:   {name: "relays", decode: decodeSetRelays, steers: true},
	KindRaiseLevel:  {name: "level", decode: decodeRaiseLevel, steers: true},
	KindSetVoters:   {name: "voters", decode: decodeSetVoters, steers: true},
	KindSetPatience: {name: "patience", decode: decodeSetPatience, steers: true},
	KindNoteOutlet:  {name: "outlet", decode: decodeNoteOutlet},
}

func decodeEmpty[B Body](*codec.Decoder) Body { return *new(B) }

func (k Kind) traits() *traits {
	if k > kindBits {
		k = 0
	}
	return &kinds[k]
}

// Steers reports whether commands of a kind are decisions on how the cluster runs. No quota of receipts keeps those out.
func (k Kind) Steers() bool { return k.traits().steers }

// Drafted reports whether commands of a kind are decided in blocks, on all workers.
func (k Kind) Drafted() bool { return k == KindCall || k == KindPing || k == KindWake }

func (k Kind) String() string {
	if name := k.traits().name; name != "" {
		return name
	}
	return fmt.Sprintf("kind %d", uint8(k))
}

// KindOf returns the kind that an encoded command claims to be.
func KindOf(encoded []byte) Kind {
	encoded = WithoutStamps(encoded)
	if len(encoded) == 0 {
		return KindCall
	}
	return Kind(encoded[0] & kindBits)
}
