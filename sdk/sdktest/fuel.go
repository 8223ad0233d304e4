package sdktest

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

const leastShown = 10_000 // a hundredth of a command's fuel

// costs runs a failed call again, and lists what burned most of its fuel.
func (b *Book) costs(v *lifecycle.Version, caller, method string, args []byte) (string, error) {
	program, err := once(&profiled, v.Module, func() (*sandbox.Program, error) {
		return sandbox.Load(b.machine.Catalog().ModuleWithHash(v.Module), sandbox.Options{Interpreter: true, Profile: true})
	})
	if err != nil {
		return "", err
	}
	instance, err := program.NewInstance()
	if err != nil {
		return "", err
	}
	defer instance.Close()
	instance.SetLevel(b.machine.Catalog().Level)

	costs := map[string]int64{}
	position := slices.IndexFunc(v.Description.Methods, func(m schema.Method) bool { return m.Name == method })
	records := scratch{b, v.Description, map[place]written{}, map[place]int64{}}
	_, err = instance.Profile(position, []byte(caller), args, b.now.UnixNano(), records, func(stack []string, fuel int64) { costs[blame(stack)] += fuel })
	if err != nil || len(costs) == 0 {
		return "", err
	}
	text := "The fuel went to:\n"
	most := slices.SortedFunc(maps.Keys(costs), func(x, y string) int { return cmp.Or(cmp.Compare(costs[y], costs[x]), cmp.Compare(x, y)) })
	for _, name := range most {
		if costs[name] >= leastShown {
			text += fmt.Sprintf("%9d  %s\n", costs[name], name)
		}
	}
	return text, nil
}

// blame names the innermost function of a stack that is not Go's own, and what that had called.
func blame(stack []string) string {
	for i, name := range slices.Backward(stack) {
		host, _, nested := strings.Cut(name, "/")
		if ours := strings.HasPrefix(name, "main.") || nested && strings.Contains(host, "."); !ours {
			continue
		}
		if i+1 < len(stack) && stack[i+1] != "" {
			return stack[i+1] + ", from " + path.Base(name)
		}
		return path.Base(name)
	}
	return "Go's runtime, as when rules sleep, or reading the arguments"
}
