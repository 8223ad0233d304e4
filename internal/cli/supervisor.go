package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/node"
)

const (
	stopWithin = 5 * time.Second
	// explainAfter is how long dev waits for the replicas before it says why.
	explainAfter = 10 * time.Second
	logName      = "log"
)

// supervisor keeps the replicas of a dev cluster running.
type supervisor struct {
	dir          *folder
	file         cluster.File
	wanted       int // voters
	out          *output
	restartAfter time.Duration
	ready        atomic.Bool

	fail  context.CancelCauseFunc
	ended map[string]chan struct{} // by replica: closed once it is no longer kept running
}

// run returns once every replica has ended. One that dies before the cluster
// is ready is a failure. After that it is started again.
func (s *supervisor) run(interrupt context.Context) error {
	ctx, fail := context.WithCancelCause(interrupt)
	defer fail(nil)
	s.fail, s.ended = fail, map[string]chan struct{}{}
	s.startNew(ctx)
	if err := s.resize(ctx); err != nil {
		fail(err)
	} else if err := s.announce(ctx); err != nil {
		fail(err)
	}
	for _, ended := range s.ended {
		<-ended
	}
	if interrupt.Err() == nil {
		return context.Cause(ctx)
	}
	s.out.say("stopped; the cluster is kept in %s", s.dir.path)
	return nil
}

// startNew keeps each present replica running, unless it is kept already.
func (s *supervisor) startNew(ctx context.Context) {
	for _, r := range s.file.Present() {
		if s.ended[r.Name] != nil {
			continue
		}
		file, ended := s.file, make(chan struct{})
		s.ended[r.Name] = ended
		go func() {
			defer close(ended)
			if err := s.keep(ctx, file, r.Name); err != nil {
				s.fail(err)
			}
		}()
	}
}

// keep returns once ctx ends, or the replica has been removed.
func (s *supervisor) keep(ctx context.Context, file cluster.File, name string) error {
	for {
		err := s.runReplica(ctx, name)
		data := cluster.DataDir(s.dir.path, name)
		if latest, _ := node.LatestFile(file, data); ctx.Err() != nil || latest.Removed(name) || node.WasRemoved(data) {
			return nil
		}
		log := s.dir.join(name, logName)
		if !s.ready.Load() {
			return fmt.Errorf("replica %s did not start (%w). The end of %s:\n%s", name, err, log, lastWords(log))
		}
		s.out.say("replica %s ended (%v), and restarts in %v; its log is %s", name, err, s.restartAfter, log)
		if pause(ctx, s.restartAfter) != nil {
			return nil
		}
		s.out.say("restarting replica %s", name)
	}
}

// runReplica runs one child to its end, and says how it ended.
func (s *supervisor) runReplica(ctx context.Context, name string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if err := durable.OS.MakeFolder(s.dir.join(name)); err != nil {
		return err
	}
	log, err := os.OpenFile(s.dir.join(name, logName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	child := exec.CommandContext(ctx, self, "dev-replica", "--", s.dir.path, name)
	child.Args[0] = "rulebook"
	child.Stdout, child.Stderr = log, log
	child.ExtraFiles = []*os.File{s.dir.lock}               // the folder stays locked until the last child has gone
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for dev alone
	child.WaitDelay = stopWithin
	child.Cancel = func() error {
		return errors.Join(child.Process.Signal(syscall.SIGTERM), child.Process.Signal(syscall.SIGCONT))
	}
	if _, err := child.StdinPipe(); err != nil {
		return err
	}
	if err := child.Run(); err != nil {
		return err
	}
	return errors.New("stopped by a signal")
}

// announce waits until every replica serves, but for any that has halted, and says so.
func (s *supervisor) announce(ctx context.Context) error {
	config, err := client.Load(s.dir.join(cluster.FileName))
	if err != nil {
		return err
	}
	var members roster
	for began, explained := time.Now(), false; ; {
		if err := pause(ctx, pollEvery); err != nil {
			return err
		}
		if members, err = poll(ctx, config); err != nil {
			return err
		}
		awaited := members.where(func(m member) bool { return !m.is(status.Serving) && !m.is(status.Halted) })
		if len(awaited) == 0 && len(members.serving()) > 0 {
			break
		}
		if !explained && time.Since(began) > explainAfter {
			s.out.say("still waiting:\n%s", strings.Join(members.notes(), "\n"))
			explained = true
		}
	}
	s.ready.Store(true)

	first, version := s.file.Present()[0].Client, members.lead().Status.Version
	// The line is the same for scripts, which wait for its first word.
	fmt.Printf("ready: %d of %d replicas serve version %d, from http://%s\n", len(members.serving()), len(members), version, first)
	err = s.out.result(members.report(), func(w io.Writer) {
		for _, m := range members {
			if m.is(status.Serving) {
				fmt.Fprintf(w, "  %s\t%s\tpid %d\t%s\n", m.Name, m.Address, m.Status.PID, s.dir.join(m.Name, logName))
			} else {
				fmt.Fprintf(w, "  %s\n", m.trouble())
			}
		}
	})
	switch {
	case s.dir.path == devFolder:
		s.out.say("Run other commands in this folder, or give them --addr %s.", first)
	case isInUse(devFolder):
		s.out.say("Give other commands --addr %s.", first)
	default:
		s.out.say("Give other commands --addr %s, or set RULEBOOK_ADDR to that.", first)
	}
	if os.Getenv(credentialsVariable) != "" {
		s.out.say("First run `unset %s`, since that names another cluster.", credentialsVariable)
	}
	if at := s.file.StillAt; !at.IsZero() {
		s.out.say("Its clock stands still at %s, so nothing later falls due. Resume it with --clock running to bring it to the present.", at.Format(time.RFC3339Nano))
	}
	return err
}

// lastWords returns the last line of a log, or all of the trace that ends it.
func lastWords(path string) string {
	data, _ := os.ReadFile(path) // without a log, the error before it must do
	text := "\n" + strings.TrimSpace(string(data))
	logged := strings.LastIndex(text, "\ntime=")
	for _, start := range []string{"\npanic: ", "\nfatal error: "} {
		if at := strings.LastIndex(text, start); at > logged {
			return text[at+1:]
		}
	}
	return text[strings.LastIndexByte(text, '\n')+1:]
}
