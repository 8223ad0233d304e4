// Package fuzzing holds what fuzz tests share.
package fuzzing

import (
	"flag"
	"runtime/metrics"
	"testing"
)

// LimitMemory fails a test that allocates more than so many bytes of heap between now and its end.
// Go counts them for the whole process, so it judges only under -fuzz, where no other test runs.
func LimitMemory(t *testing.T, most int) {
	if flag.Lookup("test.fuzz").Value.String() == "" {
		return
	}
	before := allocated()
	t.Cleanup(func() {
		if used := allocated() - before; used > uint64(most) {
			t.Errorf("it allocated %d bytes, and may have %d", used, most)
		}
	})
}

func allocated() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
