package model

import (
	"fmt"
	"reflect"
)

// The outcomes of a command.
const (
	OK       = "ok"
	Declined = "declined"
	Failed   = "failed"
	Refused  = "refused" // by the host, because the active version has no such method
)

// Answer is what a command came to.
type Answer struct {
	Outcome string
	Reason  string // why it was declined or refused
	Reply   any    // a pointer to the method's Reply struct; nil if it failed or was refused
}

// Equal reports whether two answers say the same. Any two failures do, since their reason is
// the host's to choose. An empty list equals a nil one.
func (a Answer) Equal(b Answer) bool {
	if a.Outcome != b.Outcome {
		return false
	}
	return a.Outcome == Failed || a.Reason == b.Reason && sameReply(a.Reply, b.Reply)
}

// String shows the answer with its reply's fields.
func (a Answer) String() string {
	s := a.Outcome
	if a.Reason != "" {
		s += " " + a.Reason
	}
	if a.Reply != nil {
		s += fmt.Sprintf(" %+v", reflect.Indirect(reflect.ValueOf(a.Reply)))
	}
	return s
}

func sameReply(a, b any) bool {
	x, y := reflect.Indirect(reflect.ValueOf(a)), reflect.Indirect(reflect.ValueOf(b))
	if !x.IsValid() || !y.IsValid() {
		return x.IsValid() == y.IsValid()
	}
	return x.Type() == y.Type() && sameValue(x, y)
}

// sameValue walks the fields by reflection, so that none can be forgotten.
func sameValue(x, y reflect.Value) bool {
	switch x.Kind() {
	case reflect.Struct:
		for i := range x.NumField() {
			if !sameValue(x.Field(i), y.Field(i)) {
				return false
			}
		}
		return true
	case reflect.Slice:
		if x.Len() != y.Len() {
			return false
		}
		for i := range x.Len() {
			if !sameValue(x.Index(i), y.Index(i)) {
				return false
			}
		}
		return true
	}
	return x.Equal(y)
}
