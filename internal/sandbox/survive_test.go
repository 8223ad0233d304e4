package sandbox

import "testing"

// A bug in the host's own steps is an error, before which a replica halts, and never the end of its process.
func TestAPanicOfTheHostIsAnError(t *testing.T) {
	in := new(Instance)
	in.begin(callFuel)
	in.host(func() { panic("a bug") })
	if end, err := in.finish(callFuel); err == nil {
		t.Errorf("the call ended as %+v", end)
	}
}
