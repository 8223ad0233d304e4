package cli

import (
	"context"
	"fmt"
	"os"
	"time"
)

// followPass shows a line of progress on standard error, as an upgrade does, until look says that a job or a drop is over.
func followPass(ctx context.Context, look func() (line string, over bool, err error)) error {
	terminal, shownAt := isTerminal(os.Stderr), time.Now()
	if terminal {
		defer fmt.Fprint(os.Stderr, redraw)
	}
	for {
		line, over, err := look()
		switch {
		case over || err != nil:
			return err
		case terminal:
			fmt.Fprint(os.Stderr, redraw, line)
		case time.Since(shownAt) >= logEvery:
			fmt.Fprintln(os.Stderr, line)
			shownAt = time.Now()
		}
		if err := pause(ctx, pollEvery); err != nil {
			return err
		}
	}
}
