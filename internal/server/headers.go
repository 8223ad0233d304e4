package server

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"example.com/rulebook/api"
)

// headers looks up a request's header by its name in lower case.
type headers func(name string) (value string, sent bool)

// readKey gives a command the id, lifetime and times that its request's headers ask for.
func readKey(command *api.Command, header headers) *api.Refusal {
	if key, sent := header("idempotency-key"); sent {
		if api.Padded(key) {
			return refuse(api.CodeBadRequest, "the idempotency key begins or ends with white space, which HTTP/1.1 would drop; leave that out")
		}
		id := api.KeyID(key) // identify refuses that of an empty key
		command.Id = id[:]
	}
	keyed := command.Id != nil
	if lifetime, _ := header("idempotency-lifetime"); lifetime != "" {
		seconds, err := strconv.ParseUint(lifetime, 10, 32)
		if err != nil || seconds == 0 || !keyed {
			return refuse(api.CodeBadRequest, "Idempotency-Lifetime is a whole number of seconds, above 0, and goes with an Idempotency-Key")
		}
		command.LifetimeSeconds = uint32(seconds)
	}
	if text, sent := header("idempotency-first-sent"); sent {
		command.FirstSent = parseTime(text)
		if command.FirstSent == 0 || !keyed {
			return badTime("Idempotency-First-Sent")
		}
	}
	if text, sent := header("idempotency-deadline"); sent {
		command.Deadline, command.LifetimeSeconds = parseTime(text), cmp.Or(command.LifetimeSeconds, keyLifeSeconds)
		if command.Deadline == 0 || !keyed {
			return badTime("Idempotency-Deadline")
		}
	}
	return nil
}

// mayBeMistakenForRead reports whether a caller takes a method for read-only, and this replica does not know it to be.
// Such a caller resends with no key. A method that is read-only stays so, so the check cannot be overtaken by an upgrade.
func (s *Server) mayBeMistakenForRead(method string, header headers) bool {
	_, sent := header("rulebook-read-only")
	return sent && !s.onlyReads(method)
}

// confirmRead refuses a method unless it is read-only in the cluster's active version, which this replica may not have reached yet.
func (s *Server) confirmRead(ctx context.Context, name string) *api.Refusal {
	_, catalog, refusal := s.ping(ctx)
	if refusal != nil {
		return refusal
	}
	active := catalog.Active()
	switch method := active.Description.Find(name); {
	case method == nil:
		return unknownMethod(active, name)
	case !method.ReadOnly:
		return refuse(api.CodeBadRequest, "the call was sent as read-only, but %s writes in version %d: generate the client for the active rules",
			name, active.Number)
	}
	return nil
}

// parseTime returns nanoseconds, or 0 if the text is no time that a message can hold.
func parseTime(text string) int64 {
	at, err := time.Parse(time.RFC3339, text)
	if err != nil || at.Unix() <= 0 || !api.Time(at.UnixNano()).Equal(at) {
		return 0
	}
	return at.UnixNano()
}

func badTime(header string) *api.Refusal {
	return refuse(api.CodeBadRequest, "%s is a time such as 2027-01-04T15:31:00Z, and goes with an Idempotency-Key", header)
}
