package server

import (
	"errors"
	"reflect"
	"slices"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/schema"
	plaintext "example.com/rulebook/internal/text"
)

// fromJSON encodes arguments by the active version's description, or else by an earlier one's. So a caller may go on sending
// zero for an argument that has gone. A resend may even be for a method that has gone, or have a value for such an argument,
// if it has an id, and that version's receipts may still be kept.
//
// Arguments that lack what the active version requires are encoded too, and lacking says so. They must not run, but may be a resend's.
func (s *Server) fromJSON(c *api.Command, catalog *lifecycle.Catalog) (args []byte, lacking, refusal *api.Refusal) {
	var tried *schema.Type // most versions repeat it, and one parse is enough
	arguments := []byte(c.Json)
	longest := command.Command{Life: catalog.Limits.LongLife, Sequence: c.Sequence}
	active, mayBeResend := catalog.Active().Description.Find(c.Method), true
	for _, v := range slices.Backward(catalog.Versions) {
		if method := v.Description.Find(c.Method); method != nil && (tried == nil || !reflect.DeepEqual(method.Args, tried)) {
			tried = method.Args
			args, err := method.Args.FromJSONWithin(make([]byte, 0, usualBytes), arguments, int(catalog.Limits.ArgsBytes))
			if err == nil && method == active {
				return args, nil, nil
			}
			if fits := err == nil || errors.Is(err, schema.ErrRequired); fits && (mayBeResend || takes(active, args)) {
				return args, lacks(active, arguments), nil
			}
			if errors.Is(err, schema.ErrTooLarge) {
				return nil, nil, refuse(api.CodeTooLarge, "the arguments take more than the limit of %d bytes", catalog.Limits.ArgsBytes)
			}
			if refusal == nil {
				refusal = misfit(method, arguments, err)
			}
		}
		if _, forgotten := longest.Remembered(v.ActivatedAt); len(c.Id) == 0 || forgotten < s.backend.Now().UnixNano() {
			if mayBeResend = false; active == nil {
				break
			}
		}
	}
	if refusal == nil {
		refusal = unknownMethod(catalog.Active(), c.Method)
	}
	return nil, nil, refusal
}

func takes(method *schema.Method, args []byte) bool {
	_, err := method.Args.Canonical(nil, args)
	return err == nil
}

// lacks refuses well-formed JSON that lacks an argument which a method requires. There may be no such method.
func lacks(method *schema.Method, arguments []byte) *api.Refusal {
	if method == nil {
		return nil
	}
	if err := method.Args.CheckRequired(arguments); err != nil {
		return misfit(method, arguments, err)
	}
	return nil
}

// misfit says why arguments could not be read. JSON on a network is UTF-8 with no mark (RFC 8259), and their sender may not see that they are not.
func misfit(method *schema.Method, arguments []byte, err error) *api.Refusal {
	if cause := plaintext.Check(arguments); cause != nil {
		return refuse(protocol.BadArguments, "the JSON %v", cause)
	}
	return refuse(protocol.BadArguments, "%s takes %v: %v", method.Name, method.Args, err)
}
