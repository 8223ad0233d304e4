package client

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/schema"
)

type (
	// Description is a module's account of itself. It is shared, and must not be changed.
	Description = schema.Description
	// Method is one entry point of the rules.
	Method = schema.Method
)

// descriptions holds those of the versions that a client, one of its links or a feed has met.
type descriptions struct {
	mu    sync.Mutex                  // held to replace known
	known atomic.Pointer[[]described] // newest first
}

type described struct {
	version     uint32
	description *Description
}

func (d *descriptions) all() []described {
	if known := d.known.Load(); known != nil {
		return *known
	}
	return nil
}

func (d *descriptions) get(version uint32) *Description {
	for _, known := range d.all() {
		if known.version == version {
			return known.description
		}
	}
	return nil
}

func (d *descriptions) add(version uint32, encoded []byte) (*Description, error) {
	description, err := plain.read(version, encoded)
	if err == nil {
		d.put(version, description)
	}
	return description, err
}

func (d *descriptions) put(version uint32, description *Description) {
	d.mu.Lock()
	defer d.mu.Unlock()
	known := slices.DeleteFunc(slices.Clone(d.all()), func(k described) bool { return k.version == version })
	known = append(known, described{version, description})
	slices.SortFunc(known, func(a, b described) int { return int(b.version) - int(a.version) })
	d.known.Store(&known)
}

// learn keeps the descriptions that a link's stream has brought.
func (c *Client) learn(l *link, message *api.Answers) error {
	return cmp.Or(c.learnIn(l, plain, message.Descriptions), c.learnIn(l, deflated, message.DeflatedDescriptions))
}

func (c *Client) learnIn(l *link, f *form, versions map[uint32][]byte) error {
	for version, encoded := range versions {
		description, err := f.read(version, encoded)
		if err != nil {
			return err
		}
		l.descriptions.put(version, description)
		c.descriptions.put(version, description)
	}
	return nil
}

// enterHistory notes the history that a link's replica answers in. After an override or a restore, a version's number
// may stand for other rules. So the client keeps only what that link has described, and encodes its calls again.
func (c *Client) enterHistory(l *link, history string) {
	before := c.history
	if c.history = cmp.Or(history, before); before == "" || before == c.history {
		return
	}
	c.descriptions.mu.Lock()
	c.descriptions.known.Store(new(l.descriptions.all())) // a new pointer, so that start notices a change there and back
	c.descriptions.mu.Unlock()
	for _, k := range c.calls {
		if k.outdated = true; k.state != preparing && k.state != sent { // those, once that is over
			c.encodeAgain(k)
		}
	}
}

// sharesRules reports whether a link's stream has described the newest version that the client knows. Its replica has then
// released that version, and cannot serve in a history that has lost it.
func (c *Client) sharesRules(l *link) bool {
	known := c.descriptions.all()
	return len(known) == 0 || l.descriptions.get(known[0].version) == known[0].description
}

// encodeAgain starts an outdated call anew, with the id and the deadline that it has. One that is astray
// must stay the same command, so it fails unless the present rules encode it as it was sent.
func (c *Client) encodeAgain(k *call) {
	switch {
	case k.state == held:
		heap.Remove(&c.held, k.place)
	case k.link != nil:
		k.link.waiting--
	}
	k.state, k.link = preparing, nil
	go c.prepare(k)
}

// encode fills in a call's message, but for its tag and deadline. Any version
// that takes the arguments will do, since an argument never changes its number
// or its kind. If none does, the error is the newest one's.
// JSON that lacks what the newest requires is encoded, but fails as k.lacking.
func (d *descriptions) encode(k *call) *Error {
	var failure *Error
	var newest *Method
	for _, known := range d.all() {
		if method := known.description.Find(k.command.Method); method != nil {
			newest = cmp.Or(newest, method)
			err := k.encode(method, newest)
			if err == nil {
				return k.lacking
			}
			if failure == nil {
				failure = err
			}
		}
	}
	if failure != nil {
		return failure
	}
	message := fmt.Sprintf("the rules have no method %q; `rulebook describe` lists theirs", k.command.Method)
	return &Error{Code: protocol.UnknownMethod, Message: message}
}

func misfit(method *Method, err error) *Error {
	return &Error{Code: protocol.BadArguments, Message: fmt.Sprintf("the arguments do not fit %s, which takes %v: %v", method.Name, method.Args, err)}
}

func (k *call) encode(method, newest *Method) *Error {
	var arguments []byte
	var err, lacking error
	switch args := k.command.Args.(type) {
	case nil:
		lacking = newest.Args.CheckRequired(nil)
	case json.RawMessage:
		arguments, err = method.Args.FromJSON(nil, args)
		if errors.Is(err, schema.ErrRequired) || err == nil && method != newest {
			err, lacking = nil, newest.Args.CheckRequired(args)
		}
	default:
		arguments, err = method.Args.Marshal(k.room(), args)
	}
	if errors.Is(err, schema.ErrNotStruct) {
		err = fmt.Errorf("%w, or a json.RawMessage", err)
	}
	if err != nil {
		return misfit(method, err)
	}
	if len(arguments) > maxCommandBytes {
		return &Error{Code: api.CodeTooLarge, Message: fmt.Sprintf("the arguments take %d bytes: send less at a time", len(arguments))}
	}
	needsID := k.command.ID != (ID{}) || !method.ReadOnly || k.command.Lifetime > 0 || !k.command.Deadline.IsZero()
	if k.astray {
		if bytes.Equal(arguments, k.message.Arguments) && needsID == (k.message.Id != nil) {
			return nil
		}
		message := fmt.Sprintf("%s was sent before an override or a restore, and the present rules would misread it, so it was not sent again", method.Name)
		return &Error{Code: api.CodeOtherHistory, Message: message}
	}
	k.message.Method, k.message.Arguments, k.lacking = method.Name, arguments, nil
	if lacking != nil {
		k.lacking = misfit(newest, lacking)
	}
	if needsID {
		k.message.Id = k.command.ID[:] // which launch fills in, if it is zero
	}
	return nil
}

// learnAndEncode encodes a call that the descriptions at hand do not fit. It may
// be meant for a newer version, or be a resend of one that an older version ran.
func (c *Client) learnAndEncode(k *call) *Error {
	ctx, cancel := context.WithDeadline(c.ctx, k.expires)
	defer cancel()
	if err := c.Connect(ctx); err != nil {
		return err.(*Error)
	}
	overtaken := false // by a change of history, which discards what was learned since the last try
	encode := func() *Error {
		c.mu.Lock()
		defer c.mu.Unlock()
		if k.state == finished {
			return nil // Its arguments are the caller's again.
		}
		overtaken, k.outdated = k.outdated, false
		return c.descriptions.encode(k)
	}
	failure := encode()
	if failure == nil || failure.Code == api.CodeOtherHistory {
		return failure
	}
	err := c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		version, err := c.ping(ctx, rpc)
		for err == nil {
			switch failure = encode(); {
			case failure != nil && overtaken:
				version, err = c.ping(ctx, rpc)
			case failure == k.lacking && k.command.ID != (ID{}): // It may be a resend.
				failure = nil
				return nil
			case failure == nil || k.command.ID == (ID{}) || version == 1:
				return nil
			default:
				version--
				err = c.fetch(ctx, rpc, version)
			}
		}
		return err
	})
	if err != nil {
		return err.(*Error)
	}
	return failure
}

// fetch makes sure that the client holds the description of a version.
func (c *Client) fetch(ctx context.Context, rpc api.RulebookClient, version uint32) error {
	if c.descriptions.get(version) != nil {
		return nil
	}
	_, _, err := c.askForDescription(ctx, rpc, &api.DescribeRequest{Version: version})
	return err
}

// askForDescription keeps the reply. It asks again if the history has changed meanwhile, since that may describe lost rules.
// The same replica will do, since it first orders a ping, which it cannot in a lost history.
func (c *Client) askForDescription(ctx context.Context, rpc api.RulebookClient, request *api.DescribeRequest) (*Description, uint32, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		history := c.history
		c.mu.Unlock()
		reply, err := rpc.Describe(ctx, request)
		c.mu.Lock()
		if err != nil {
			return nil, 0, err
		}
		if history == c.history {
			version := cmp.Or(request.Version, reply.Version)
			description, err := c.descriptions.add(version, reply.Encoded)
			return description, version, err
		}
	}
}

// Describe returns the description of a version, and its number. Version 0 means the active one.
func (c *Client) Describe(ctx context.Context, version uint32) (*Description, uint32, error) {
	if description := c.descriptions.get(version); description != nil {
		return description, version, nil
	}
	return c.describe(ctx, &api.DescribeRequest{Version: version})
}

// DescribeAt returns the description and number of the version that ruled an index.
func (c *Client) DescribeAt(ctx context.Context, index uint64) (*Description, uint32, error) {
	return c.describe(ctx, &api.DescribeRequest{Index: max(index, 1)})
}

func (c *Client) describe(ctx context.Context, request *api.DescribeRequest) (description *Description, version uint32, err error) {
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		var err error
		description, version, err = c.askForDescription(ctx, rpc, request)
		return err
	})
	return description, version, err
}
