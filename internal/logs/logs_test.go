package logs

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
)

func TestAStalledReaderCostsOnlyLinesThatAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 50_000
		collector, pipe := io.Pipe()
		log := newLog(pipe, true)
		for n := range lines {
			log.Info("routine", "n", n+1)
		}
		log.Flush() // must end, though nothing has been read

		go func() {
			log.Flush()
			pipe.Close()
		}()
		var read, dropped, last int
		for decoder := json.NewDecoder(collector); decoder.More(); {
			var line struct{ N, Lines int }
			if err := decoder.Decode(&line); err != nil {
				t.Fatal(err)
			}
			if dropped += line.Lines; line.Lines > 0 {
				continue
			}
			if line.N <= last {
				t.Fatalf("line %d came after %d", line.N, last)
			}
			read, last = read+1, line.N
		}
		if read == 0 || dropped == 0 || read+dropped != lines {
			t.Errorf("of %d lines, %d were read and %d were said to be dropped", lines, read, dropped)
		}
	})
}

func TestAProcessOutlivesTheReaderOfItsLog(t *testing.T) {
	const child = "LOGS_TEST_CHILD"
	if os.Getenv(child) != "" {
		log := ToStderr(false)
		log.Info("routine")
		log.Flush()
		return
	}
	collector, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	collector.Close()
	process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	process.Env, process.Stderr = append(os.Environ(), child+"=1"), pipe
	if err := process.Run(); err != nil {
		t.Error(err)
	}
}
