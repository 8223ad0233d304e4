package cluster

import (
	"fmt"
	"strings"

	"example.com/rulebook/api/protocol"
)

// A caller's name such as shop+2 succeeds shop. It is revoked, listed and shown to the rules as a name of its own,
// but it shares the idempotency keys of shop and of its other successors.

// IsSuccessor reports whether a name has that form.
func IsSuccessor(name string) bool { return strings.IndexByte(name, protocol.SuccessorMark) > 0 }

// SuccessorOf suggests a name to succeed another.
func SuccessorOf(name string) string {
	stem, suffix, _ := strings.Cut(name, string(protocol.SuccessorMark))
	number := 1
	fmt.Sscanf(suffix, "%d", &number) // any other suffix counts as the first
	return fmt.Sprintf("%s%c%d", stem, protocol.SuccessorMark, number+1)
}

// Developer is the name of everyone who calls a development cluster, which has no credentials.
const Developer = "dev"

// CheckCallersName is CheckName for a caller, which may be a successor.
func CheckCallersName(name string) error {
	stem, suffix, succeeds := strings.Cut(name, string(protocol.SuccessorMark))
	if succeeds && (len(name) > longestName || !plainName.MatchString(suffix)) {
		return fmt.Errorf("name %q: write letters or digits after the %c, as in shop%[2]c2, and at most %d characters in all", name, protocol.SuccessorMark, longestName)
	}
	return CheckName("name", stem)
}

const longestName = 63 // as in plainName

func checkHoldersName(name string, role Role) error {
	if role == Caller {
		return CheckCallersName(name)
	}
	return CheckName("name", name)
}

// schemeOf returns the scheme of the URIs that hold a caller's grant. A successor has its own, so that
// a replica of a release which would keep its keys apart finds no permission, and runs none of its calls.
func schemeOf(name string) string {
	if IsSuccessor(name) {
		return "rulebook-successor"
	}
	return "rulebook"
}
