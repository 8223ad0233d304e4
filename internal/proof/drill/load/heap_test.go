package load

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func collectorIsOff() bool {
	percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(percent)
	return int64(percent[0].Value.Uint64()) < 0
}

var garbage []byte

func TestTheCollectorIsOffOnlyUntilTheHeapIsFull(t *testing.T) {
	if collectorIsOff() {
		t.Skip("GOGC is off")
	}
	ballast := make([]byte, 64<<20)
	runtime.GC()
	defer collectOnlyWhenFull()()
	if !collectorIsOff() {
		t.Fatal("the runtime may still collect every two minutes")
	}
	for made := 0; collectorIsOff(); made++ {
		if made == 4096 {
			t.Fatal("4 GiB of garbage has not brought the collector back")
		}
		garbage = make([]byte, 1<<20)
		time.Sleep(time.Millisecond)
	}
	runtime.KeepAlive(ballast)
}
