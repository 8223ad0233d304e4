package witness

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
)

const machineID = "/etc/machine-id"

// Machine names this user's place on this machine, for a disk to remember where it has a witness.
// The name outlasts a reboot only if the machine has an id. Without one, a reboot cannot be told from a move.
func Machine() string {
	host, _ := os.Hostname()
	id, _ := os.ReadFile(machineID)
	boot, _ := os.ReadFile(bootID)
	return machine(host, id, boot)
}

func machine(host string, id, boot []byte) string {
	const idDigits = 32
	if id = bytes.TrimSpace(id); len(id) != idDigits { // an image may have it empty, or "uninitialized"
		id = boot
	}
	// The id is confidential, and this name is shown to callers.
	return fmt.Sprintf("%s (%.6x, user %d)", host, sha256.Sum256(id), os.Getuid())
}
