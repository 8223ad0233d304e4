package order

import "fmt"

// Unserved says why a command got no receipt here. It is always safe to send
// the command again under the same id, to this replica or another.
type Unserved struct {
	Code    string // one of the reasons for not serving, in package protocol
	Message string
	// Unknown is set if the command may have run, or may yet.
	Unknown bool
}

func (u *Unserved) Error() string { return u.Message }

// Refusal says what a named replica does, or lacks, that keeps it from answering.
func Refusal(replica, code, what string) *Unserved {
	return &Unserved{Code: code, Message: fmt.Sprintf("replica %s %s", replica, what)}
}
