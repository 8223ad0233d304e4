package meter

import (
	"runtime"
	"testing"
)

// A bug in the meter must panic on its caller's goroutine, or no host could survive it.
func TestAPanicInAShareReachesTheCaller(t *testing.T) {
	defer func() {
		if _, ok := recover().(runtime.Error); !ok {
			t.Error("the caller did not get the panic")
		}
	}()
	withoutItsType := &source{bodies: [][]byte{{0, opEnd}}}
	newRewriter(withoutItsType).rewriteBodies(new(Module))
}
