// Package feed holds what the feed is made of: writes, progress marks, and their lines of JSON.
// A replica, the Go client and the archive all write lines here, so the same write is the same text from each.
//
// A write is a call of a method that is not read-only, which ran: it succeeded, was declined, or failed.
// A resend, a refused command and a read take an index too, but are not in the feed.
// The exception is a command that ran steps, such as timers: it is given as a write without a method. docs/feed.md has more.
package feed

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"example.com/rulebook/internal/schema"
)

// Outcome says what the rules made of a write.
type Outcome string

// The outcomes. Only OK changed any record.
const (
	OK       Outcome = "ok"
	Declined Outcome = "declined"
	Failed   Outcome = "failed"
)

// Write is one call that ran, and its receipt.
// One without a Method is any other command that ran steps, and has only its Index, Time and Steps.
type Write struct {
	Index   uint64
	Version uint32 // of the rules that ran it
	Time    time.Time
	Caller  string // the name in its sender's credentials
	Method  string
	Keys    [][]byte // of the records that it read or wrote, in the order in which it first did
	Outcome Outcome
	Reason  string // why it was declined, or failed
	Args    Value  // if it failed, these may be malformed, since it can fail before they have all been read
	Reply   Value  // the zero Value if it failed

	Events []Event // that the method emitted, so none unless it was OK
	Steps  []Step  // each ran before the method saw its key, and stands whatever the outcome
}

// Value is a write's arguments, its reply or an event, in the types of the version that ran it.
type Value struct {
	Type *schema.Type
	Wire []byte
}

// Decode puts the value into a struct, by JSON names, or into a json.RawMessage. It takes a pointer to either.
func (v Value) Decode(into any) (err error) {
	if raw, ok := into.(*json.RawMessage); ok {
		*raw, err = v.AppendJSON(nil, false)
	} else if v.Type != nil {
		err = v.Type.Unmarshal(v.Wire, into)
	}
	return err
}

// AppendJSON appends an object with every field. If quoted is set, its 64-bit integers are strings.
func (v Value) AppendJSON(dst []byte, quoted bool) ([]byte, error) {
	switch {
	case v.Type == nil:
		return append(dst, "{}"...), nil
	case quoted:
		return v.Type.ToQuotedJSON(dst, v.Wire)
	}
	return v.Type.ToJSON(dst, v.Wire)
}

// AppendLine appends the write as one line of JSON. quoted is as in Value.AppendJSON.
func (w *Write) AppendLine(dst []byte, quoted bool) (_ []byte, err error) {
	dst = strconv.AppendUint(append(dst, `{"index":`...), w.Index, 10)
	if w.Method == "" && len(w.Steps) > 0 {
		dst = appendTime(dst, w.Time)
	} else if dst, err = w.appendCall(dst, quoted); err != nil {
		return nil, fmt.Errorf("the reply to command %d cannot be decoded: %w", w.Index, err)
	}
	if dst, err = w.appendEventsAndSteps(dst, quoted); err != nil {
		return nil, fmt.Errorf("command %d cannot be decoded: %w", w.Index, err)
	}
	return append(dst, "}\n"...), nil
}

func (w *Write) appendCall(dst []byte, quoted bool) ([]byte, error) {
	dst = strconv.AppendUint(append(dst, `,"version":`...), uint64(w.Version), 10)
	dst = schema.AppendString(append(appendTime(dst, w.Time), `,"caller":`...), w.Caller)
	dst = append(schema.AppendString(append(dst, `,"method":`...), w.Method), `,"keys":[`...)
	for i, key := range w.Keys {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = schema.AppendString(dst, key)
	}
	if dst = append(dst, ']'); slices.ContainsFunc(w.Keys, func(key []byte) bool { return !utf8.Valid(key) }) {
		exact, _ := json.Marshal(w.Keys) // which cannot fail for bytes
		dst = append(append(dst, `,"keys_base64":`...), exact...)
	}
	dst = append(dst, `,"args":`...)
	if decoded, malformed := w.Args.AppendJSON(dst, quoted); malformed == nil {
		dst = decoded
	} else {
		dst = append(base64.StdEncoding.AppendEncode(append(dst, `{},"args_base64":"`...), w.Args.Wire), '"')
	}
	dst = appendOutcome(dst, w.Outcome, w.Reason)
	return w.Reply.AppendJSON(append(dst, `,"reply":`...), quoted)
}

func appendTime(dst []byte, t time.Time) []byte {
	return append(t.AppendFormat(append(dst, `,"time":"`...), time.RFC3339Nano), '"')
}

func appendOutcome(dst []byte, outcome Outcome, reason string) []byte {
	dst = append(append(append(dst, `,"outcome":"`...), outcome...), '"')
	if reason != "" {
		dst = schema.AppendString(append(dst, `,"reason":`...), reason)
	}
	return dst
}

// Mark says that every write up to an index has been sent. A reader resumes from its last mark, or its last write.
type Mark struct {
	Through uint64 `json:"through"`
	History string `json:"history"` // in which the index counts
}

// AppendLine appends the mark as one line of JSON.
func (m Mark) AppendLine(dst []byte) []byte {
	dst = strconv.AppendUint(append(dst, `{"through":`...), m.Through, 10)
	return append(schema.AppendString(append(dst, `,"history":`...), m.History), "}\n"...)
}
