//go:build !linux

package main

import (
	"errors"
	"math/rand/v2"

	"example.com/rulebook/internal/proof/rig"
)

type volume struct{ idle bool }

func newVolume(*rig.Process) *volume {
	check(errors.New("-volumes needs Linux"))
	return nil
}

func (*volume) remove()             {}
func (*volume) sync()               {}
func (*volume) cut(*rand.Rand) bool { return false }
