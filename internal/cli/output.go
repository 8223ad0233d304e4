package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"text/tabwriter"
	"unicode"

	"github.com/mattn/go-isatty"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/logs"
	"example.com/rulebook/internal/words"
)

// output is how a command speaks, to a person or to a script.
type output struct {
	json    bool
	printed bool      // a result has gone out, and a script expects no second object
	log     *logs.Log // nil unless the command is a service
}

// logger makes the command a service, which never waits for the reader of its standard error.
func (o *output) logger() *slog.Logger {
	if o.log == nil {
		o.log = logs.ToStderr(o.json)
	}
	return o.log.Logger
}

func (o *output) stderr() io.Writer {
	if o.log != nil {
		return o.log
	}
	return os.Stderr
}

func (o *output) flush() {
	if o.log != nil {
		o.log.Flush()
	}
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
	fmt.Fprintf(harmless{o.stderr()}, format+"\n", args...)
}

func (o *output) warn(warnings []string) {
	for _, warning := range warnings {
		o.say("Warning: %s.", warning)
	}
}

// partlyDone is the error of a command that may have changed something, even if its last request did not.
type partlyDone struct{ error }

func (p partlyDone) Unwrap() error { return p.error }

func (o *output) fail(err error) {
	o.say("rulebook: %v", err)
	if !o.json || o.printed {
		return
	}
	failure := client.Error{Code: "error"}
	if known, ok := errors.AsType[*client.Error](err); ok {
		failure = *known
	}
	if _, partly := errors.AsType[partlyDone](err); partly {
		failure.Unknown = true
	}
	failure.Message = err.Error()
	o.result(failure, nil)
}

func isTerminal(f *os.File) bool { return isatty.IsTerminal(f.Fd()) }

// count writes a number with its thousands apart.
func count(n uint64) string { return words.Count(n) }

// counted writes a number of things.
func counted(n uint64, thing string) string { return words.Counted(n, thing) }
