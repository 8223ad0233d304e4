package cli

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"example.com/rulebook/client"
)

// output is how a command speaks, to a person or to a script.
type output struct {
	json    bool
	printed bool // a result has gone out, and a script expects no second object
}

// result prints value as JSON, or lets show write it for people. Tabs line up.
func (o *output) result(value any, show func(w io.Writer)) error {
	o.printed = true
	if o.json {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(value)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	show(harmless{table})
	return table.Flush()
}

// harmless keeps what modules and other members say from steering the terminal.
type harmless struct{ io.Writer }

func (h harmless) Write(text []byte) (int, error) {
	_, err := h.Writer.Write(bytes.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' && r != '\t' {
			return unicode.ReplacementChar
		}
		return r
	}, text))
	return len(text), err
}

// say writes a line that is not part of the result.
func (o *output) say(format string, args ...any) {
	fmt.Fprintf(harmless{os.Stderr}, format+"\n", args...)
}

func (o *output) warn(warnings []string) {
	for _, warning := range warnings {
		o.say("Warning: %s.", warning)
	}
}

func (o *output) fail(err error) {
	o.say("rulebook: %v", err)
	if !o.json || o.printed {
		return
	}
	failure := client.Error{Code: "error"}
	if known, ok := errors.AsType[*client.Error](err); ok {
		failure = *known
	}
	failure.Message = err.Error()
	o.result(failure, nil)
}

// consent is the flag of a command that asks before it acts.
type consent struct {
	Yes bool `short:"y" help:"Go ahead without asking."`
}

func (c consent) confirm(ctx context.Context, question string) error {
	if c.Yes {
		return nil
	}
	fmt.Fprintf(os.Stderr, "%s [y/N] ", question)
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
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
		return errors.New("nothing was changed. Answer y, or pass --yes, to go ahead")
	}
	return nil
}

func isTerminal(f *os.File) bool {
	info, err := f.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// count writes a number with its thousands apart.
func count(n uint64) string {
	digits := strconv.FormatUint(n, 10)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}

// counted writes a number of things.
func counted(n uint64, thing string) string {
	if n != 1 {
		thing += "s"
	}
	return count(n) + " " + thing
}
