package machine

import (
	"errors"
	"fmt"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/sandbox"
)

// Outcome says what became of a command.
type Outcome uint8

// The outcomes.
const (
	OK       Outcome = iota
	Declined         // the rules said no; their writes were discarded
	Failed           // the rules trapped or met a limit; their writes were discarded
	Refused          // it was ordered but had no effect, and no receipt is kept; only a skipped call moves its sequence on
	Expired          // it was ordered after its deadline; an earlier copy may have run
)

var outcomeNames = [...]string{"ok", "declined", "failed", "refused", "expired"}

func (o Outcome) String() string {
	if o > Expired {
		return fmt.Sprintf("outcome %d", uint8(o))
	}
	return outcomeNames[o]
}

// Receipt is the answer to a command. A resend takes an index of its own, but
// gets the first receipt, with the first index, version and time.
type Receipt struct {
	Index uint64
	// Version was active at Index. An activation names the version that it replaced.
	Version uint32
	Time    int64
	// KeptUntil is the logged time before which a resend gets this receipt. It covers
	// the first copy's deadline and life, and is 0 if the receipt is not kept.
	KeptUntil int64
	// Graceless is set if the command has a life, and its receipt ends at KeptUntil, as those from before level 3 do. It is in no hash.
	Graceless bool
	Outcome   Outcome
	Reason    string // the rules' reason, or a fixed code
	Detail    string // for people, when Refused or Expired
	Retryable bool   // the same command may succeed later
	Reply     []byte
}

// SendUntil returns the time before which a copy may be sent, and is still sure to find this receipt or be too late.
func (r *Receipt) SendUntil() int64 {
	if r.Graceless {
		return max(r.Time, r.KeptUntil-int64(protocol.Grace))
	}
	return r.KeptUntil
}

func (r *Receipt) refuse(reason, format string, args ...any) {
	r.Outcome, r.Reason, r.Detail = Refused, reason, fmt.Sprintf(format, args...)
}

func (r *Receipt) refuseForNow(reason, format string, args ...any) {
	r.refuse(reason, format, args...)
	r.Retryable = true
}

// Halt says that this host cannot apply a command. The commands before Index
// are applied, and nothing from Index on.
type Halt struct {
	Index uint64
	Cause error
}

func (h *Halt) Error() string { return fmt.Sprintf("halted before index %d: %v", h.Index, h.Cause) }

func (h *Halt) Unwrap() error { return h.Cause }

// Damaged reports whether the trouble lies in this copy of the state, so that a sound copy would get past it.
func (h *Halt) Damaged() bool {
	return errors.Is(h.Cause, sandbox.ErrDamagedRecord) || errors.Is(h.Cause, sandbox.ErrDamagedModule)
}

// answer makes the receipt a refusal if err is one. It returns any other error, which is the host's trouble.
func (r *Receipt) answer(err error) error {
	refused, ok := errors.AsType[*refusal.Error](err)
	if !ok {
		return err
	}
	r.Outcome, r.Reason, r.Detail, r.Retryable = Refused, refused.Reason, refused.Detail, refused.Retryable
	return nil
}
