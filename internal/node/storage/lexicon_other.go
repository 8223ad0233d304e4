//go:build !amd64

package storage

func splitQuickly[W word](words *[codes]W, src *[group]W, found *[group]uint16, left *[group]W) (known uint64) {
	return splitGroup(words, src, found, left)
}

func joinQuickly[W word](words *[codes]W, dst *[group]W, found []uint16, left []W, known uint64) {
	joinGroup(words, dst, found, left, known)
}
