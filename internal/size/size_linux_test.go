package size

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

const groupVariable = "RULEBOOK_TEST_CGROUP"

// The test runs itself in a private namespace, where it makes up the control groups of a service that systemd limits.
func TestTheLimitOfAServiceCounts(t *testing.T) {
	const limit, service = 64 << 20, "/system.slice/rulebook.service"
	versions := map[string]struct{ group, mount, file string }{
		"1": {"4:memory:", "cgroup cgroup rw,memory", "memory.limit_in_bytes"},
		"2": {"0::", "cgroup2 cgroup2 rw", "memory.max"},
	}
	if v, inside := versions[os.Getenv(groupVariable)]; inside {
		if err := syscall.Mount("tmpfs", "/proc", "tmpfs", 0, ""); err != nil {
			t.Skip("no private mount is allowed:", err)
		}
		root := t.TempDir()
		write(t, "/proc/self/cgroup", v.group+service)
		write(t, "/proc/self/mountinfo", "36 27 0:32 / "+root+" rw - "+v.mount)
		write(t, filepath.Join(root, service, v.file), limit)
		if Memory() != limit {
			t.Errorf("the process may use %d bytes, not %d", Memory(), limit)
		}
		return
	}
	for version := range versions {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(cmd.Environ(), groupVariable+"="+version)
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		output, err := cmd.CombinedOutput()
		if cmd.ProcessState == nil {
			t.Skip("no private namespace is allowed:", err)
		}
		if err != nil {
			t.Errorf("version %s: %s", version, output)
		}
	}
}

func write(t *testing.T, path string, line any) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, fmt.Appendln(nil, line), 0o600); err != nil {
		t.Fatal(err)
	}
}
