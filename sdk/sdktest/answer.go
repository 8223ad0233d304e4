package sdktest

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"example.com/rulebook/internal/schema"
)

// An Answer is what became of a command. Its methods fail the test unless it is as they say.
type Answer struct {
	Outcome string // "ok", "declined", "failed" or "refused"
	Reason  string // the rules' reason if declined, and otherwise a fixed code
	Detail  string // a panic's message, where the fuel went, or the explanation of a refusal
	Version uint32
	Fuel    int64 // of the 1,000,000 that a command may burn
	Reply   Value
	Events  []Event // that the call itself emitted
}

// OK requires that the command succeeded, with the given reply unless that is nil.
func (a Answer) OK(reply any) Answer {
	a.Reply.t.Helper()
	a.require("ok", "")
	if reply != nil {
		a.Reply.Is(reply)
	}
	return a
}

// Declined requires that the rules returned an error with this text.
func (a Answer) Declined(reason string) Answer {
	a.Reply.t.Helper()
	return a.require("declined", reason)
}

// Failed requires that the command failed with this code, such as "trap" or "out_of_fuel".
func (a Answer) Failed(code string) Answer {
	a.Reply.t.Helper()
	return a.require("failed", code)
}

func (a Answer) require(outcome, reason string) Answer {
	a.Reply.t.Helper()
	if a.Outcome != outcome || a.Reason != reason {
		a.Reply.t.Fatalf("\nwant %s %s\n got %s %s %v %s", outcome, reason, a.Outcome, a.Reason, a.Reply, a.Detail)
	}
	return a
}

// A Record is a stored value and its layout.
type Record struct {
	Value
	Layout uint32
}

// A Value is a reply, a row or an event.
type Value struct {
	t    testing.TB
	typ  *schema.Type
	wire []byte
}

// Is requires that the whole value equals want. A field that want leaves out must be zero.
func (v Value) Is(want any) {
	v.t.Helper()
	wire, err := encode(v.typ, want)
	if err != nil {
		v.t.Fatalf("the wanted value: %v", err)
	}
	if !bytes.Equal(wire, v.wire) {
		v.t.Fatalf("\nwant %v\n got %v", Value{v.t, v.typ, wire}, v)
	}
}

// Decode sets the struct that into points to. It needs only the fields that the test cares about.
func (v Value) Decode(into any) {
	v.t.Helper()
	if err := v.typ.Unmarshal(v.wire, into); err != nil {
		v.t.Fatal(err)
	}
}

// String returns the value as JSON.
func (v Value) String() string {
	text, err := v.typ.ToJSON(nil, v.wire)
	if err != nil {
		return err.Error()
	}
	return string(text)
}

func encode(t *schema.Type, v any) ([]byte, error) {
	switch v := v.(type) {
	case nil:
		return nil, nil
	case string:
		return t.FromJSON(nil, []byte(v))
	}
	wire, err := t.Marshal(nil, v)
	if errors.Is(err, schema.ErrNotStruct) {
		err = fmt.Errorf("%w, or a string of JSON", err)
	}
	return wire, err
}
