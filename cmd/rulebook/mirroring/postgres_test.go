//go:build tools && linux

package mirroring

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/proof/story"
)

// A server is a PostgreSQL of the test's own, in a temporary folder. The role "mirror" owns its database "ledger", and needs a password.
type server struct {
	bin, dir string
	port     string
	settings []string
	owner    *syscall.Credential // since it refuses to run as root
	process  *exec.Cmd
}

var serversIn = flag.String("postgres", "/tmp", "where servers keep their data. Unlike $TMPDIR, it must be open to the user postgres")

const password = "open-sesame"

func newServer(port string, settings ...string) (s *server, err error) {
	s = &server{port: port, settings: settings}
	if s.bin, err = rig.PostgresPrograms(); err != nil {
		return nil, err
	}
	if s.dir, err = os.MkdirTemp(*serversIn, "rulebook-postgres-"); err != nil {
		return nil, err
	}
	for _, step := range []func() error{s.dropRoot, s.initialise, s.start, s.makeLedger} {
		if err := step(); err != nil {
			s.close()
			return nil, err
		}
	}
	return s, nil
}

func (s *server) dropRoot() (err error) {
	s.owner, err = rig.GiveToPostgres(s.dir)
	return err
}

func (s *server) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.bin, program), append([]string{"-D", filepath.Join(s.dir, "data")}, args...)...)
	cmd.Dir, cmd.SysProcAttr = s.dir, &syscall.SysProcAttr{Credential: s.owner, Pdeathsig: syscall.SIGQUIT}
	return cmd
}

func (s *server) initialise() error {
	if text, err := s.command("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync").CombinedOutput(); err != nil {
		return fmt.Errorf("initdb: %w\n%s", err, text)
	}
	return os.WriteFile(filepath.Join(s.dir, "data", "pg_hba.conf"), []byte("host all mirror 127.0.0.1/32 scram-sha-256\nhost all all 127.0.0.1/32 trust\n"), 0o600)
}

func (s *server) url(role, database string) string {
	return fmt.Sprintf("postgres://%s@127.0.0.1:%s/%s?sslmode=disable", role, s.port, database)
}

func (s *server) ledger() string { return s.url("mirror:"+password, "ledger") }

func (s *server) start() error {
	args := []string{"-p", s.port, "-h", "127.0.0.1", "-k", ""}
	for _, setting := range s.settings {
		args = append(args, "-c", setting)
	}
	log, err := os.OpenFile(filepath.Join(s.dir, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := s.command("postgres", args...)
	cmd.Stderr = log
	if err := cmd.Start(); err != nil {
		return err
	}
	s.process = cmd
	if err := eventually(func() error { return s.exec("SELECT") }); err != nil {
		text, _ := os.ReadFile(log.Name())
		return fmt.Errorf("%w\n%s", err, text)
	}
	return nil
}

func (s *server) exec(statements ...string) error {
	conn, err := pgx.Connect(context.Background(), s.url("postgres", "postgres"))
	if err != nil {
		return err
	}
	defer conn.Close(context.Background())
	for _, sql := range statements {
		if _, err := conn.Exec(context.Background(), sql); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) makeLedger() error {
	return s.exec("CREATE ROLE mirror LOGIN PASSWORD '"+password+"'", "CREATE DATABASE ledger OWNER mirror")
}

// crash ends the server with no checkpoint. It loses what it has not written, and must recover.
func (s *server) crash() {
	if s.process != nil {
		s.process.Process.Signal(syscall.SIGQUIT)
		s.process.Wait()
		s.process = nil
	}
}

// save takes a copy of the data, in a crash.
func (s *server) save() error { return s.whileDown("rm -rf saved && cp -a data saved") }

// goBack is a restore of that copy, or a failover to a standby that had got no further.
func (s *server) goBack() error { return s.whileDown("rm -rf data && mv saved data") }

func (s *server) whileDown(script string) error {
	s.crash()
	cmd := exec.Command("sh", "-c", script)
	cmd.Dir = s.dir
	if text, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, text)
	}
	return s.start()
}

func (s *server) close() {
	s.crash()
	os.RemoveAll(s.dir)
}

// eventually repeats a check until it passes.
func eventually(check func() error) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := check(); err == nil || time.Since(began) > story.Patience {
			return err
		}
	}
}
