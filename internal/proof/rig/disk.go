package rig

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"example.com/rulebook/internal/cluster"
)

// Data is a replica's disk.
func (p *Process) Data() string { return filepath.Join(p.Dir, cluster.DataFolder) }

// CopyDisk copies the disk as it is at one instant. A replica that runs is paused meanwhile.
func (p *Process) CopyDisk(to string) error {
	if p.Running() {
		defer p.Signal(syscall.SIGCONT)
		if err := p.Freeze(); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(p.Data())))
}

// ReplaceDisk gives a stopped replica a copy of another disk.
func (p *Process) ReplaceDisk(from string) error {
	return errors.Join(p.WipeDisk(), os.CopyFS(p.Data(), os.DirFS(from)))
}

// WipeDisk gives a stopped replica an empty disk.
func (p *Process) WipeDisk() error {
	return errors.Join(os.RemoveAll(p.Data()), os.Mkdir(p.Data(), 0o700))
}

// Damage flips a bit in, truncates or removes one file of a stopped replica, and says which.
func (p *Process) Damage(random *rand.Rand) (string, error) {
	patterns := []string{"log/*.log", "log/*.log", "log/*.sst", "log/MANIFEST*", "snapshots/*", "snapshots/*", "identity", "log", "log/floor.*"}
	pattern, pick, where, how := patterns[random.IntN(len(patterns))], random.Float64(), random.Float64(), random.IntN(5)
	paths, _ := filepath.Glob(filepath.Join(p.Data(), pattern))
	if len(paths) == 0 {
		return p.Damage(random)
	}
	path := paths[int(pick*float64(len(paths)))]
	data, _ := os.ReadFile(path) // a folder has none, and is removed
	at := int(where * float64(usedBytes(path, data)))
	switch {
	case len(data) == 0 || how == 0:
		return "removed " + path, os.RemoveAll(path)
	case how == 1:
		return fmt.Sprintf("cut %s at %d of %d", path, at, len(data)), os.Truncate(path, int64(at))
	}
	data[at] ^= 1 << (at % 8)
	return fmt.Sprintf("flipped %s at %d of %d", path, at, len(data)), os.WriteFile(path, data, 0o644)
}

// usedBytes leaves out the zeros that are written ahead of a write-ahead file's records, where harm would test nothing.
func usedBytes(path string, data []byte) int {
	if filepath.Ext(path) != ".log" {
		return len(data)
	}
	return len(bytes.TrimRight(data, "\x00"))
}

// DamageTail harms the last 20 kB of a stopped replica's newest write-ahead file, in one of these ways: "flip", "cut", "zero" or "remove".
func (p *Process) DamageTail(how string, random *rand.Rand) (string, error) {
	paths, _ := filepath.Glob(filepath.Join(p.Data(), "log/*.log"))
	for _, path := range slices.Backward(paths) {
		data, err := os.ReadFile(path)
		used := usedBytes(path, data)
		if used == 0 && err == nil {
			continue
		}
		if err != nil || how == "remove" {
			return "removed " + path, errors.Join(err, os.Remove(path))
		}
		at := used - 1 - random.IntN(min(used, 20_000))
		did := fmt.Sprintf("%s %s at %d of %d", how, path, at, len(data))
		switch how {
		case "flip":
			data[at] ^= 1 << (at % 8)
		case "cut":
			data = data[:at]
		case "zero":
			clear(data[at:])
		}
		return did, os.WriteFile(path, data, 0o644)
	}
	return "", errors.New("there is no write-ahead file in " + p.Data())
}
