//go:build !amd64

package storage

func splitQuickly[W word](words *[codes]W, src *[group]W, found *[group]uint16, left *[group]W) (known uint64) {
	return splitGroup(words, src, found, left)
}
