package machine

import (
	"bufio"
	"fmt"
	"strconv"
	"strings"

	"example.com/rulebook/internal/release"
)

// The format level is part of the state. So a log replays under the level of each index, as it does under its rules.

// A snapshot's first line names its level, so that any binary can tell whether it may read on.
const levelLine = "rulebook level "

func appendLevel(dst []byte, level int) []byte { return fmt.Appendf(dst, "%s%d\n", levelLine, level) }

func readLevel(r *bufio.Reader) (int, error) {
	line, err := r.ReadSlice('\n')
	if err != nil && err != bufio.ErrBufferFull {
		return 0, err
	}
	number, found := strings.CutPrefix(strings.TrimSuffix(string(line), "\n"), levelLine)
	level, err := strconv.Atoi(number)
	if !found || err != nil {
		return 0, fmt.Errorf("it begins with %.20q, and this binary reads only format %v", line, release.Levels())
	}
	if err := release.Check(level); err != nil {
		return 0, fmt.Errorf("it is at %w", err)
	}
	return level, nil
}
