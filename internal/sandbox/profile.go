package sandbox

import (
	"bytes"
	"context"
	"debug/gosym"
	"regexp"

	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
)

// A profile follows one call from function to function. It is for authors, and no replica makes one.
type profile struct {
	names []string // by the function's index
	stack []string
	left  int64 // the fuel, when it was last accounted for
	spent func(stack []string, fuel int64)
}

// Profile is Call, and tells spent which functions were running, outermost first, while each bit of
// fuel was burned. It tells nothing unless the module is Go's, and was loaded with Options.Profile.
func (in *Instance) Profile(method int, caller, args []byte, now int64, r Records, spent func(stack []string, fuel int64)) (Result, error) {
	if names := goFunctions(in.program.image.memory); names != nil {
		in.profile = &profile{names: append(make([]string, len(in.program.module.Imports)), names...), left: callFuel, spent: spent}
		defer func() { in.profile = nil }()
	}
	return in.Call(method, caller, args, now, r)
}

// goFunctions reads the table that Go keeps for its tracebacks. It has the order of the module's code.
func goFunctions(memory []byte) (names []string) {
	at := bytes.Index(memory, []byte("\xf1\xff\xff\xff\x00\x00\x01\x08"))
	if at < 0 {
		return nil
	}
	table, err := gosym.NewTable(nil, gosym.NewLineTable(memory[at:], 0))
	if err != nil {
		return nil
	}
	for _, f := range table.Funcs {
		names = append(names, typeArguments.ReplaceAllString(f.Name, ""))
	}
	return names
}

var typeArguments = regexp.MustCompile(`\[.*\]`)

// follower is how the engine tells a profile of each call and return.
type follower struct{}

func (f follower) NewFunctionListener(api.FunctionDefinition) experimental.FunctionListener { return f }

func (follower) Before(ctx context.Context, _ api.Module, f api.FunctionDefinition, _ []uint64, _ experimental.StackIterator) {
	if p := account(ctx); p != nil {
		name := "" // an import, or one of the meter's
		if i := int(f.Index()); i < len(p.names) {
			name = p.names[i]
		}
		p.stack = append(p.stack, name)
	}
}

func (follower) After(ctx context.Context, _ api.Module, _ api.FunctionDefinition, _ []uint64) {
	if p := account(ctx); p != nil {
		p.stack = p.stack[:len(p.stack)-1]
	}
}

func (follower) Abort(ctx context.Context, _ api.Module, _ api.FunctionDefinition, _ error) {
	account(ctx)
}

// account reports the fuel that has gone since it last did, and returns the call's profile, if it has one.
func account(ctx context.Context) *profile {
	in := ctx.(*callContext).instance
	p := in.profile
	if p != nil {
		left := max(int64(in.whole.fuel.Get()), 0)
		p.spent(p.stack, p.left-left)
		p.left = left
	}
	return p
}
