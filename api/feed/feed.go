// Package feed holds what the feed is made of: writes, progress marks, and their lines of JSON.
// A replica, the Go client and the archive all write lines here, so the same write is the same text from each.
//
// A write is a call of a method that is not read-only, which ran: it succeeded, was declined, or failed.
// A resend, a refused command and a read take an index too, but are not in the feed. docs/feed.md has more.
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
}

// Value is a write's arguments or its reply, in the types of the version that ran it.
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
	dst = strconv.AppendUint(append(dst, `,"version":`...), uint64(w.Version), 10)
	dst = w.Time.AppendFormat(append(dst, `,"time":"`...), time.RFC3339Nano)
	dst = schema.AppendString(append(dst, `","caller":`...), w.Caller)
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
	dst = append(append(append(dst, `,"outcome":"`...), w.Outcome...), '"')
	if w.Reason != "" {
		dst = schema.AppendString(append(dst, `,"reason":`...), w.Reason)
	}
	if dst, err = w.Reply.AppendJSON(append(dst, `,"reply":`...), quoted); err != nil {
		return nil, fmt.Errorf("the reply to command %d cannot be decoded: %w", w.Index, err)
	}
	return append(dst, "}\n"...), nil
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

// Filter chooses the writes that have one of its methods, and touched one of its keys. An empty list allows any.
type Filter struct {
	Methods, Keys []string
}

// Match reports whether the filter chooses a write.
func (f *Filter) Match(w *Write) bool {
	if len(f.Methods) > 0 && !slices.Contains(f.Methods, w.Method) {
		return false
	}
	for _, wanted := range f.Keys {
		if slices.ContainsFunc(w.Keys, func(key []byte) bool { return string(key) == wanted }) {
			return true
		}
	}
	return len(f.Keys) == 0
}
