package machine

import "slices"

// longestRun bounds the memory of a run's drafts, and keeps them in the processor's cache.
const longestRun = 1024

// An order is a command that has been parsed.
type order struct {
	Command
	encoded []byte
	task    *task // of a Call
}

// parseRun fills m.run with the first of some commands, and m.tasks with its calls.
// A run is some calls and pings, which all meet the same rules, or one other command.
func (m *Machine) parseRun(commands [][]byte) error {
	commands = commands[:min(len(commands), longestRun)]
	m.run, m.tasks = slices.Grow(m.run[:0], len(commands)), slices.Grow(m.tasks[:0], len(commands))
	for i, encoded := range commands {
		o := &m.run[:i+1][i]
		method, err := o.parse(encoded)
		alone := err != nil || o.Kind != Call && o.Kind != Ping
		if alone && i > 0 {
			return nil
		}
		m.run, o.encoded, o.task = m.run[:i+1], encoded, nil
		if alone {
			return err
		}
		if o.Kind == Call {
			m.tasks = append(m.tasks, task{key: guessKey(o.Args), method: method, args: o.Args})
			o.task = &m.tasks[len(m.tasks)-1]
		}
	}
	return nil
}

// guessKey returns a call's first argument, if that is a string. Only the rules know
// their keys, but that is usually one. A wrong guess costs time, and changes no result.
func guessKey(args []byte) []byte {
	const firstString = 1<<3 | 2 // the tag of field 1, if it has a length
	if d := (decoder{rest: args}); d.byte() == firstString {
		return d.bytes()
	}
	return nil
}
