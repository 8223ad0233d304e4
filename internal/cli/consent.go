package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
)

// consent is the flag of a command that asks before it acts.
type consent struct {
	// Yes lets a script run a command that would ask first. It is off so that a person sees what will happen.
	// Set it where there is no terminal. Its gain was not measured. See journal/command-line.md.
	Yes bool `short:"y" help:"Go ahead without asking."`
}

func (c consent) confirm(ctx context.Context, question string) error {
	if c.Yes {
		return nil
	}
	answer := strings.ToLower(ask(ctx, question+" [y/N]"))
	if answer != "y" && answer != "yes" {
		return errors.New("nothing was changed. Answer y, or pass --yes, to go ahead")
	}
	return nil
}

// ask returns the line that answers a question, or nothing if none comes.
func ask(ctx context.Context, question string) string {
	fmt.Fprintf(os.Stderr, "%s ", question)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- line
	}()
	var answer string
	select {
	case answer = <-answers:
	case <-ctx.Done():
	}
	if answer == "" || !isTerminal(os.Stdin) {
		fmt.Fprintln(os.Stderr)
	}
	return strings.TrimSpace(answer)
}

// confirmAtTerminal asks only a person. It is for a command whose arguments already spell out all that it does.
func (c consent) confirmAtTerminal(ctx context.Context, question string) error {
	if !isTerminal(os.Stdin) {
		return nil
	}
	return c.confirm(ctx, question)
}
