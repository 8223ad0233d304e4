package model

import (
	"fmt"
	"strings"
)

// Version names one edition of the rules.
type Version struct {
	Number int  // 1 to 5
	Bad    bool // the variant in which some commands fail
}

// ParseVersion reads a label such as "v3" or "v3-bad".
func ParseVersion(label string) (Version, error) {
	name, bad := strings.CutSuffix(label, "-bad")
	if len(name) != 2 || name[0] != 'v' || name[1] < '1' || name[1] > '5' {
		return Version{}, fmt.Errorf("unknown version %q: use v1 to v5, or v1-bad to v5-bad", label)
	}
	return Version{Number: int(name[1] - '0'), Bad: bad}, nil
}

// String returns the version's label.
func (v Version) String() string {
	if v.Bad {
		return fmt.Sprintf("v%d-bad", v.Number)
	}
	return fmt.Sprintf("v%d", v.Number)
}

// Layout returns the layout of the version's records, or 0 if there is no such version.
func (v Version) Layout() int {
	switch v.Number {
	case 1, 2:
		return 1
	case 3, 4:
		return 2
	case 5:
		return 3
	}
	return 0
}
