// Package history holds what clients sent and got back, and checks it against the promises.
// Its model shares no code with the rules or the system.
package history

import "time"

// History is everything seen from outside in one run. Times count from its start.
type History struct {
	Began     int64 // in Unix nanoseconds
	Commands  []*Command
	Versions  []Version
	Statuses  []Status
	Cuts      []Cut
	Knocks    []Attempt // at a charge that is always declined, under keys that may expire
	Readings  []Reading
	Exports   []Export
	Overrides []Span  // in which an operator vouched or resolved, until the cluster was whole again
	Skews     []Note  // of voters whose clocks the audit itself set wrong
	Remote    *Remote // nil unless someone else dealt the faults

	Partial bool // the list of versions may describe more than the commands do, as after a restore
}

// Args are those of every method.
type Args struct {
	Account string `json:"account"`
	To      string `json:"to"`
	Amount  int64  `json:"amount"`
	Token   uint64 `json:"token"` // names the command
}

// Reply is that of every method.
type Reply struct {
	Found   bool   `json:"found"`
	Balance int64  `json:"balance"`
	Held    int64  `json:"held"`
	Spent   int64  `json:"spent"`
	Layout  int64  `json:"layout"`
	Notes   int64  `json:"notes"`
	Chain   uint64 `json:"chain"`
	Fee     int64  `json:"fee"`
	Now     int64  `json:"now"`
	Calls   int64  `json:"calls"`
	Noise   uint64 `json:"noise"`

	// Only the rules of package steps give these.
	Region, Minutes, Trail, Bills, Renew, Expire int64 `json:",omitempty"`
}

// Answer is what a command that ran got back.
type Answer struct {
	Index   uint64
	Version uint32
	Time    int64
	Outcome string
	Reason  string `json:",omitempty"`
	Reply   Reply
}

// Attempt is one request. Without an Answer, it was refused, or its fate is Unknown.
type Attempt struct {
	Via, Replica       string
	Sent, Ended        time.Duration
	Answer             *Answer `json:",omitempty"`
	History            string  `json:",omitempty"` // that the answer names. A resend after an override names the new one
	KeptUntil          int64   `json:",omitempty"`
	Code, Message      string  `json:",omitempty"`
	Unknown, Retryable bool    `json:",omitempty"`
}

// Command is one command with all its attempts.
type Command struct {
	Method string
	Args   Args
	// Other, if it is set, is sent in place of Args, to other rules. Only CheckCalls can judge such a command.
	Other any `json:",omitempty"`
	Made  time.Duration
	// Caller, if it is set, is the name that the feed must show.
	Caller string `json:",omitempty"`
	// Loose is set for a top-up that is never resent. It has an account of its own,
	// so not knowing its fate leaves every other command checkable.
	Loose bool `json:",omitempty"`
	// Guest is set if it is sent with an id from the first, so that it may not be resent by HTTP, whose ids differ.
	Guest bool `json:",omitempty"`
	// Foreign is set if it was sent under another name or an id that we do not know, so that we cannot resend it.
	Foreign bool `json:",omitempty"`
	// OwnID is set if the Go client chose its id, so that its answer does not say how long that is kept.
	OwnID bool `json:",omitempty"`
	// Untrusted is set if its caller was, so that its failure alone may end no probation.
	Untrusted bool `json:",omitempty"`
	// Probe is set if it asks whether a replica serves, so that it must not wait behind the load for one of our own connections.
	Probe    bool `json:",omitempty"`
	Attempts []Attempt
}

// Sent returns the arguments to send.
func (c *Command) Sent() any {
	if c.Other != nil {
		return c.Other
	}
	return c.Args
}

// Answer returns the first answer, or nil.
func (c *Command) Answer() *Answer {
	for _, attempt := range c.Attempts {
		if attempt.Answer != nil {
			return attempt.Answer
		}
	}
	return nil
}

// InDoubt reports whether the command may have run without our seeing an answer.
func (c *Command) InDoubt() bool {
	for _, attempt := range c.Attempts {
		if attempt.Unknown {
			return c.Answer() == nil
		}
	}
	return false
}

// Reads reports whether the command changes nothing.
func (c *Command) Reads() bool { return c.Method == "read" || c.Method == "pry" || c.Method == "look" }

// Settings are what the audit wrote into a module.
type Settings struct {
	Fee, Layout int64
	Flaw        string
}

// Version is one entry of the cluster's list, with the settings of its module.
type Version struct {
	Settings
	Number    uint32
	First     uint64
	Activated int64
	// Migrated, Why, Verdict and Jump are the cluster's word. The rest is what the audit asked for.
	Migrated        uint64
	Why, Verdict    string
	Jump            Jump `json:",omitzero"`
	Window, Allowed uint32
	Due             int64
}

// Status is a replica's account of itself.
type Status struct {
	At                time.Duration
	Name, Role, State string
	History           string
	Parted            bool `json:",omitempty"`
	Index             uint64
	Version           uint32
	Digest            struct {
		Index uint64
		Value string
	}
	Snapshot struct {
		Index   uint64
		Version uint32
	} `json:",omitzero"`
	Reason    string `json:",omitempty"`
	PID       int
	Forks     uint64 `json:",omitempty"`
	Layouts   map[string]uint64
	Migration Migration `json:",omitzero"`
	Alarms    []string
	Feeds     []struct{ Name string } `json:",omitempty"`
}

// Migration is the progress of a change of layout. It is zero when there is none.
type Migration struct {
	Total, Converted, Stuck uint64
	Paused                  bool
}

// Cut is a time in which a replica must not answer a new request.
type Cut struct {
	Replica  string
	From, To time.Duration
}
