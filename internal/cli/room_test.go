package cli

import (
	"regexp"
	"testing"

	"example.com/rulebook/api/voters"
)

func TestTheLastVotersOfEachLevelAreWarnedOf(t *testing.T) {
	for _, c := range []struct {
		level, members int
		want           string
	}{
		{5, 48, `^$`},
		{5, 49, `can have 63 voters .* room for 14 more.* From format level 6 it can have 255`},
		{5, 63, `room for 0 more`},
		{6, 63, `^$`},
		{6, 241, `can have 255 voters .* room for 14 more.* afresh\.$`},
	} {
		list := voters.List{Members: make([]voters.Member, c.members)}
		if got := roomWarning(list, c.level); !regexp.MustCompile(c.want).MatchString(got) {
			t.Errorf("with %d members at level %d, the warning is %q", c.members, c.level, got)
		}
	}
}
