package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig/clock"
)

// On other machines it is their operator who injects faults. The operator adds a line
// such as "isolate A" or "kill b1 c2" to a file just before, and "undo kill b1 c2"
// afterwards. The drill then times the fault, and excuses its replicas, as if it were its own.

const readDeclaredEvery = 20 * time.Millisecond

// openDeclared opens the file of declarations, past those of any earlier run.
func openDeclared(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o666)
	if err == nil {
		_, err = file.Seek(0, io.SeekEnd)
	}
	return file, err
}

// followDeclared reads declarations until the load ends. It adds the returns that it begins to follow to a group.
func (d *drill) followDeclared(ctx context.Context, returns *sync.WaitGroup) {
	lasting, unread := map[string]*strike{}, ""
	for d.now() < d.result.Duration && clock.Wait(ctx, readDeclaredEvery) == nil {
		more, err := io.ReadAll(d.declared)
		if err != nil {
			d.abort(fmt.Errorf("reading the declared faults: %w", err))
		}
		lines := strings.Split(unread+string(more), "\n")
		lines, unread = lines[:len(lines)-1], lines[len(lines)-1]
		for _, line := range lines {
			words, undo := strings.CutPrefix(strings.Join(strings.Fields(line), " "), "undo ")
			switch s := lasting[words]; {
			case words == "":
			case undo && s != nil:
				delete(lasting, words)
				returns.Go(func() {
					defer s.end()
					if err := s.awaitReturn(ctx); err != nil {
						d.violations.Addf("fault", "%v: %v", s, err)
					}
				})
			case undo || s != nil:
				d.ignore(line, errors.New("each fault is declared once, and undone by the same words after `undo`"))
			default:
				if s, err := d.declare(strings.Fields(words)); err != nil {
					d.ignore(line, err)
				} else {
					lasting[words] = s
				}
			}
		}
	}
	for _, s := range lasting {
		s.end()
	}
}

// declaredFaults returns the result's faults, unless the drill injected them itself.
func (d *drill) declaredFaults() []report.Fault {
	if d.declared == nil {
		return nil
	}
	return d.result.Faults
}

func (d *drill) ignore(line string, why error) {
	d.eventf("the declaration %q is ignored: %v", line, why)
	d.notef("the declaration %q was ignored: %v", line, why)
}

// declare begins the fault that the first word names, on the replicas or sites that the others do.
func (d *drill) declare(words []string) (*strike, error) {
	fault, targets := workload.Fault(words[0]), words[1:]
	if !slices.Contains(workload.Faults, fault) || len(targets) == 0 {
		return nil, fmt.Errorf("give one of %v, and then replicas, sites or `all`", workload.Faults)
	}
	s := &strike{drill: d, Event: workload.Event{Fault: fault, Target: workload.Target(strings.Join(targets, " "))}, before: d.watch.View()}
	for _, target := range targets {
		if isGateway(target) && len(targets) == 1 {
			s.outcome.Replicas = targets
			break
		}
		found := len(s.numbers)
		for i, r := range d.replicas() {
			if target == r.Name || target == r.Site || target == string(workload.All) {
				s.numbers = append(s.numbers, i)
			}
		}
		if len(s.numbers) == found {
			return nil, fmt.Errorf("the cluster has no replica or site %q", target)
		}
	}
	s.begin()
	d.mu.Lock()
	defer d.mu.Unlock()
	s.countStruck(1)
	return s, nil
}
