// Package refusal is how the parts of the state machine say no to a command.
//
// A refusal depends only on the state and the command, so every replica gives the same one, and it becomes the command's receipt.
// Any other error is the trouble of one host, which halts.
package refusal

import "fmt"

// An Error says why a command had no effect.
type Error struct {
	Reason    string // a fixed code, which is hashed
	Detail    string // for people
	Retryable bool   // the same command may succeed later
}

func (e *Error) Error() string { return e.Detail }

// New returns a refusal that a retry would meet again.
func New(reason, format string, args ...any) error {
	return &Error{reason, fmt.Sprintf(format, args...), false}
}

// ForNow returns a refusal that is worth retrying.
func ForNow(reason, format string, args ...any) error {
	return &Error{reason, fmt.Sprintf(format, args...), true}
}
