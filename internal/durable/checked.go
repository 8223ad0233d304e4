package durable

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
)

// WriteChecked writes a private file whose first line is a checksum of the text that follows.
func WriteChecked(path string, text []byte) error {
	return OS.WriteFile(path, append([]byte(Checksum(text)+"\n"), text...), 0o600)
}

// ReadChecked returns the text that WriteChecked wrote, unless it is damaged.
func ReadChecked(path string) ([]byte, error) {
	whole, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	sum, text, _ := bytes.Cut(whole, []byte("\n"))
	if string(sum) != Checksum(text) {
		return nil, fmt.Errorf("%s is damaged", path)
	}
	return text, nil
}

// Checksum returns that of a small file, in hexadecimal.
func Checksum(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }
