package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/text"
)

type callCommand struct {
	Method    string        `arg:"" optional:"" help:"One of the methods that rulebook describe lists."`
	Arguments string        `arg:"" optional:"" name:"json" default:"{}" help:"Its arguments as a JSON object, or - to read them from standard input."`
	Key       givenKey      `placeholder:"KEY" help:"An idempotency key. While it is kept, a call with the same key gets the first answer, and does not run again."`
	Lifetime  time.Duration `default:"24h" help:"How long the key is kept, at least. A file of calls is always kept for thirty days."`
	Batch     string        `placeholder:"FILE" help:"Run a file of calls, one on each line, in order and exactly once."`
	Answers   string        `placeholder:"FILE" help:"With --batch, add each answer to this file, as a line of JSON."`

	KeptThrough uint64 `placeholder:"I" help:"With --batch, also run the refunds that were worked out in another history, through this index at most. It is the last that the restore, the override or the imported export kept."`
	target
}

// givenKey is one that means the same over HTTP.
type givenKey string

func (k *givenKey) UnmarshalText(text []byte) error {
	if *k = givenKey(text); api.Padded(string(text)) {
		return errors.New("it begins or ends with white space, which HTTP would drop: leave that out")
	}
	return nil
}

// Validate implements kong's check of a command line.
func (c *callCommand) Validate() error {
	switch {
	case c.Batch == "" && c.Method == "":
		return errors.New("name a method, or a file of calls with --batch")
	case c.Batch == "" && c.Answers != "":
		return errors.New("--answers goes with --batch")
	case c.Batch == "" && c.KeptThrough != 0:
		return errors.New("--kept-through goes with --batch")
	case c.Batch != "" && c.Arguments != "{}":
		return errors.New("with --batch, the arguments are in the file")
	case c.Lifetime <= 0:
		return errors.New("--lifetime must be above zero")
	case c.Batch != "" && c.Lifetime > time.Duration(kept.SequenceLife):
		return errors.New("a file of calls is remembered for thirty days after its latest call, and --lifetime cannot make that longer")
	}
	return nil
}

func (*callCommand) Help() string {
	return `It exits with 0 if the outcome is ok or declined, and with 1 if the rules failed or there is no answer.

Each line of a batch is {"method": "topup", "args": {...}}, or only the arguments if you name the method. The cluster remembers for thirty days how far each file has got. So after any interruption, repeat the command with the same credentials: no call runs twice. A file is known by its calls, however they are spelt, and by its --key. A key that other calls have had is refused, and so is a file that adds to a remembered one. A new --key runs any file.

	rulebook call open '{"account": "alice"}'
	rulebook call topup '{"account": "alice", "amount": 5000000}' --key order-81
	rulebook call --batch accounts.jsonl --answers answers.jsonl`
}

// answerReport has the shape of an answer over HTTP.
type answerReport struct {
	Index     uint64          `json:"index"`
	History   string          `json:"history"`
	Version   uint32          `json:"version"`
	Time      time.Time       `json:"time"`
	KeptUntil time.Time       `json:"kept_until,omitzero"`
	Outcome   client.Outcome  `json:"outcome"`
	Reason    string          `json:"reason,omitempty"`
	Reply     json.RawMessage `json:"reply"`
}

func reportOf(a client.Answer) (answerReport, error) {
	reply, err := a.JSON()
	return answerReport{a.Index, a.History, a.Version, a.Time, a.KeptUntil, a.Outcome, a.Reason, reply}, err
}

func (c *callCommand) Run(ctx context.Context, out *output) error {
	if c.Batch != "" {
		return c.runBatch(ctx, out)
	}
	arguments, err := jsonArguments(c.Arguments)
	if err != nil {
		return err
	}
	command := client.Command{Method: c.Method, Args: arguments}
	if c.Key != "" {
		command.ID, command.Lifetime = client.KeyID(string(c.Key)), c.Lifetime
	}
	answer, err := c.do(ctx, command)
	switch {
	case client.Unknown(err) && c.Key != "":
		return fmt.Errorf("%w\nRepeat the call with the same --key and credentials to learn whether it ran. Under another name it could run twice", err)
	case client.Unknown(err):
		return fmt.Errorf("%w\nCheck whether it ran before you repeat it. With --key, a call is safe to repeat", err)
	case err != nil:
		return err
	}
	report, err := reportOf(answer)
	if err != nil {
		return err
	}
	if err := out.result(report, report.show); err != nil || answer.Outcome != client.Failed {
		return err
	}
	return fmt.Errorf("the rules failed with %s, and no record changed. `go doc example.com/rulebook/sdk` explains the code.\n%s", answer.Reason, lead(answer.Reason))
}

// lead says where to learn more of a failure.
func lead(code string) string {
	if code == sandbox.OutOfFuel {
		return "Make the same call in a test, with package sdktest, to see which functions took the fuel"
	}
	return "Each replica logs what they printed, such as a panic: under dev, in " + filepath.Join(devFolder, "r1", logName)
}

// jsonArguments checks an object from the command line, or reads one from standard input.
func jsonArguments(given string) (json.RawMessage, error) {
	arguments, encoding := []byte(given), ""
	if given == "-" {
		var raw bytes.Buffer
		var err error
		if arguments, err = io.ReadAll(text.NewReader(io.TeeReader(os.Stdin, &raw))); err != nil {
			return nil, err
		}
		encoding, _ = text.Encoding(bytes.NewReader(raw.Bytes())) // memory cannot fail
	}
	if err := cmp.Or(text.Check(arguments), text.CheckPairs(encoding, arguments)); err != nil {
		return nil, fmt.Errorf("the text of the arguments %w", err)
	}
	var fields map[string]json.RawMessage
	if err := cmp.Or(text.Syntax(arguments), json.Unmarshal(arguments, &fields)); err != nil {
		return nil, fmt.Errorf(`the arguments are not a JSON object (%w): quote them for the shell, as in '{"name": "value"}'`, err)
	}
	if fields == nil {
		return nil, errors.New("the arguments are null, as when a script has not found them: give a JSON object, which may be {}")
	}
	return arguments, nil
}

func (a answerReport) show(w io.Writer) {
	fmt.Fprintf(w, "%s at index %s, under version %d", a.Outcome, count(a.Index), a.Version)
	if a.Reason != "" {
		fmt.Fprintf(w, ": %s", a.Reason)
	}
	fmt.Fprintln(w)
	var reply bytes.Buffer
	if a.Outcome != client.Failed && json.Indent(&reply, a.Reply, "", "  ") == nil {
		fmt.Fprintln(w, &reply)
	}
}
