//go:build tools

package main

import "testing"

// TestTools puts the gateway before programs that we did not write. .ci/run installs them.
func TestTools(t *testing.T) { tell(t, "testdata/tools") }
