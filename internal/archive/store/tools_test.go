//go:build tools

package store

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// TestToolsS3 needs versitygw, a real S3 server, which .ci/run installs.
func TestToolsS3(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	address, buckets := listener.Addr().String(), t.TempDir()
	listener.Close()
	must(t, os.Mkdir(filepath.Join(buckets, "ledger"), 0o700))
	server := exec.CommandContext(t.Context(), "versitygw", "--quiet", "--access", "key", "--secret", "a-long-secret", "--port", address, "posix", buckets)
	must(t, server.Start())
	t.Cleanup(func() { server.Wait() })

	isolate(t, "http://"+address)
	s, err := Open("s3://ledger/some/prefix/")
	must(t, err)
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if _, err = s.Has(t.Context(), "anything"); err == nil || time.Since(began) > 2*time.Minute {
			break
		}
	}
	must(t, err)
	conforms(t, s)
}
