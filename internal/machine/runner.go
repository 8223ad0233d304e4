package machine

import (
	"fmt"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/sandbox"
)

// runner is a worker's instance of one module, made when it is first needed. The rules
// and the converter have one each, since a conversion runs in the middle of a call.
type runner struct {
	module   protocol.Hash
	instance *sandbox.Instance // nil while closed
	methods  map[string]int
}

// load asks the Loader for a version's program.
func (m *Machine) load(u *upgrades, number uint32) (*sandbox.Program, error) {
	m.loading.Lock()
	defer m.loading.Unlock()
	program, err := m.options.Loader.Load(u.versions[number-1].Module, u.modules[number-1].code.bytes())
	if err != nil {
		return nil, fmt.Errorf("this host cannot run version %d: %w", number, err)
	}
	return program, nil
}

// open makes sure that r can run a version.
func (w *worker) open(r *runner, number uint32) error {
	if r.instance != nil {
		return nil
	}
	program, err := w.m.load(w.upgrades, number)
	if err != nil {
		return err
	}
	instance, err := program.NewInstance()
	if err != nil {
		return fmt.Errorf("starting version %d: %w", number, err)
	}
	*r = runner{w.upgrades.versions[number-1].Module, instance, map[string]int{}}
	for i, method := range program.Description().Methods {
		r.methods[method.Name] = i
	}
	return nil
}

func (r *runner) close() {
	if r.instance != nil {
		r.instance.Close()
		*r = runner{}
	}
}

// closeIdleRunners follows every run and rewind, so a runner that is open when a run begins is the right one.
func (m *Machine) closeIdleRunners() {
	u := m.upgrades
	for _, w := range m.workers {
		if w.rules.module != u.active().Module {
			w.rules.close()
		}
		if u.migration == nil || w.converter.module != u.versions[u.migration.Version-1].Module {
			w.converter.close()
		}
	}
}
