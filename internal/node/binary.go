package node

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"os"
	"sync"
)

// Binary names the running program by the start of its file's SHA-256, which
// tells builds apart however they were made. Its first call reads the file, so
// it should come before anyone replaces that.
var Binary = sync.OnceValue(func() string {
	path, _ := os.Executable() // if it fails, so does Open
	file, err := os.Open(path)
	if err != nil {
		return "unknown"
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return "unknown"
	}
	return hex.EncodeToString(sum.Sum(nil)[:4])
})
