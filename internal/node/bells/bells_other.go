//go:build !linux

package bells

import "example.com/rulebook/internal/machine/crew"

// Quickest returns nil, which leaves the waking to Go.
func Quickest() crew.Bells { return nil }
