//go:build !linux

package durable

import "os/exec"

// SyncVolume syncs every volume, since only Linux can be asked for one.
func (system) SyncVolume(string) error { return exec.Command("sync").Run() }
