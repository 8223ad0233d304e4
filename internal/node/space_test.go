package node

import (
	"testing"

	"example.com/rulebook/api/status"
)

func TestAVolumeThatFillsQuicklyIsOneMeasurementBehind(t *testing.T) {
	const step = 50 << 20
	last := status.Disk{Total: 20 * step, Free: 20 * step}
	for last.Free > 0 {
		measured := status.Disk{Total: last.Total, Free: last.Free - step}
		if got := confirmed(measured, last); got != last {
			t.Fatalf("with %d bytes free, and %d before, it reports %d", measured.Free, last.Free, got.Free)
		}
		last = measured
	}
	if got := confirmed(last, last); !got.Exhausted() {
		t.Errorf("in the end it reports %+v", got)
	}
}
