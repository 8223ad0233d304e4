package machine

import (
	"bytes"
	"encoding/json"
	"errors"
	goflag "flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
)

var rewrite = goflag.Bool("rewrite", false, "replace the scenarios' expected output with the actual output")

// TestScenarios plays the stories in testdata/scenarios. Each paragraph has
// commands, a line of four dashes, and their output. See story.do for the commands.
//
// Beside what a story shows, every batch is checked to rewind exactly, and after
// every paragraph the story goes on with a machine restored from a snapshot.
func TestScenarios(t *testing.T) {
	paths, _ := filepath.Glob("testdata/scenarios/*.txt")
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			s := &story{t: t, loader: loader{cannot: map[protocol.Hash]bool{}}, names: map[protocol.Hash]string{}}
			defer func() { s.m.Close() }()
			paragraphs := strings.Split(strings.TrimSpace(string(text)), "\n\n")
			for i, paragraph := range paragraphs {
				input, want, ok := strings.Cut(paragraph, "\n----")
				if !ok {
					continue
				}
				got := s.play(input)
				if paragraphs[i] = input + "\n----" + got; got != want && !*rewrite {
					t.Fatalf("%s\n---- got:%s\n---- want:%s", input, got, want)
				}
			}
			if *rewrite {
				if err := os.WriteFile(path, []byte(strings.Join(paragraphs, "\n\n")+"\n"), 0o644); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

type story struct {
	t      *testing.T
	m      *Machine
	loader loader
	now    int64
	names  map[protocol.Hash]string
	out    strings.Builder
	quiet  bool // say nothing of commands that succeed

	keptUntil int64 // of the latest receipt
}

func (s *story) play(input string) string {
	s.out.Reset()
	for line := range strings.Lines(input) {
		if words := strings.Fields(line); words[0][0] != '#' {
			s.do(parseLine(words))
		}
	}
	if !testing.Short() {
		restored := restore(s.t, save(s.t, s.m.Snapshot()), s.options())
		s.expectSame("restoring", observe(restored), observe(s.m))
		s.m.Close()
		s.m = restored
	}
	return s.out.String()
}

func (s *story) options() Options {
	return Options{Loader: &s.loader, Workers: 3, Grain: 1, OnFailure: func(_ uint64, method, reason string, printed []byte) {
		if first, _, _ := bytes.Cut(printed, []byte("\n")); !s.quiet {
			s.say("(operator: %s: %s)", method, strings.TrimSpace(reason+" "+string(first)))
		}
	}}
}

func (s *story) say(format string, args ...any) { fmt.Fprintf(&s.out, "\n"+format, args...) }

func (s *story) check(err error) {
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *story) expectSame(after string, got, want outside) {
	if got != want {
		s.t.Fatalf("after %s the machine is\n%+v\nand should be\n%+v", after, got, want)
	}
}

// line is a verb, perhaps a subject, and options. An option without "=" is "true".
type line struct {
	verb, subject string
	options       map[string]string
}

func parseLine(words []string) line {
	l := line{verb: words[0], options: map[string]string{}}
	for i, word := range words[1:] {
		if name, value, ok := strings.Cut(word, "="); ok {
			l.options[name] = strings.ReplaceAll(value, "~", " ")
		} else if i == 0 {
			l.subject = word
		} else {
			l.options[word] = "true"
		}
	}
	return l
}

// take removes an option and returns it.
func (l line) take(name, otherwise string) string {
	value, ok := l.options[name]
	if delete(l.options, name); !ok {
		return otherwise
	}
	return value
}

func (l line) number(name string, otherwise uint32) uint32 {
	n, _ := strconv.Atoi(l.take(name, fmt.Sprint(otherwise)))
	return uint32(n)
}

// json returns the remaining options as an object.
func (l line) json() []byte {
	object := map[string]any{}
	for name, value := range l.options {
		if n, err := strconv.ParseInt(value, 10, 64); err == nil {
			object[name] = n
		} else {
			object[name] = value
		}
	}
	b, _ := json.Marshal(object)
	return b
}

func (s *story) do(l line) {
	c := command.Command{By: l.take("by", "")}
	if id := l.take("id", ""); id != "" {
		copy(c.ID[:], id)
		c.Deadline, c.Life = s.now+s.duration(l.take("deadline", "1m")), s.duration(l.take("life", "0s"))
		c.Sequence = uint64(l.number("sequence", 0))
	}
	var stamps []byte
	for _, observer := range strings.FieldsFunc(l.take("via", ""), func(r rune) bool { return r == ',' }) {
		stamps = command.AppendStamp(stamps, observer)
	}
	switch l.verb {
	case "start": // start VARIANT [voters=3] [level=N] [LIMIT=N ...]
		g := Genesis{Seed: 1, Level: int(l.number("level", 0)), Voters: int(l.number("voters", 3)), Module: s.module(l.subject)}
		s.check(json.Unmarshal(l.json(), &g.Limits))
		m, err := New(g, s.options())
		s.check(err)
		s.m = m
	case "wait": // wait DURATION, which may be negative
		s.now += s.duration(l.subject)
	case "host": // host cannot=VARIANT, or can=VARIANT
		s.loader.cannot[s.hash(l.take("cannot", "none"))] = true
		delete(s.loader.cannot, s.hash(l.take("can", "none")))
	case "show": // show versions, trail, schedule, staged, migration, usage, quotas, kept or checkpoint
		s.show(l.subject)
	case "raw": // raw BYTES, with escapes
		raw, err := strconv.Unquote(`"` + l.subject + `"`)
		s.check(err)
		s.apply([]byte(raw))
	case "ping":
		c.Body = command.Ping{}
		s.apply(c.Append(stamps))
	case "call": // call METHOD [via=OBSERVER,...] [FIELD=VALUE ...], or raw=BYTES
		c.Body = command.Call{Method: l.subject, Args: s.arguments(l)}
		s.apply(c.Append(stamps))
	case "stage": // stage VARIANT [chunks=all|backwards|first|rest|none|spoiled] [size=N] [offset=N]
		s.stage(l)
	case "ready": // ready VARIANT voter=N [refusal=TEXT] [incapable]
		c.Body = command.Ready{
			Module: s.hash(l.subject), Voter: uint8(l.number("voter", 0)), Refusal: l.take("refusal", ""), Incapable: l.take("incapable", "") != "",
		}
		s.apply(c.Append(nil))
	case "upgrade": // as activate, but first it stages the module and has every voter say that it is ready
		s.stage(line{subject: l.subject})
		s.quietly(func() {
			for voter := range s.m.Catalog().Founders {
				s.apply(command.Encode(command.Ready{Module: s.hash(l.subject), Voter: uint8(voter + 1)}))
			}
		})
		fallthrough
	case "activate": // activate VARIANT [replaces=N] [repair] [by=NAME] [window=N allowed=N] [at=TIME]
		c.Body = command.Activate{
			Module: s.hash(l.subject), Replaces: l.number("replaces", s.m.Catalog().Active().Number), Repair: l.take("repair", "") != "",
			Probation: protocol.Terms{Window: l.number("window", 0), Allowed: l.number("allowed", 0)}, At: s.duration(l.take("at", "0s")),
		}
		s.apply(c.Append(nil))
	case "rollback": // rollback [replaces=N] [by=NAME]
		c.Body = command.Rollback{Replaces: l.number("replaces", s.m.Catalog().Active().Number)}
		s.apply(c.Append(nil))
	case "cancel", "pause", "resume":
		c.Body = bare[l.verb]
		s.apply(c.Append(nil))
	case "revoke": // revoke NAME by=NAME
		c.Body = command.Revoke{Name: l.subject}
		s.apply(c.Append(nil))
	case "relays": // relays ENTRY,...
		c.Body = command.SetRelays{Relays: strings.Split(l.subject, ",")}
		s.apply(c.Append(nil))
	case "quotas": // quotas [records=N] [receipts=N] [longreceipts=N]
		var set command.SetQuotas
		s.check(json.Unmarshal(l.json(), &set.Quotas))
		c.Body = set
		s.apply(c.Append(nil))
	case "sweep": // sweep [records=N]
		c.Body = command.Sweep{Records: l.number("records", 0)}
		s.apply(c.Append(nil))
	default:
		s.t.Fatalf("unknown verb %q", l.verb)
	}
}

func (s *story) duration(text string) int64 {
	d, err := time.ParseDuration(text)
	s.check(err)
	return int64(d)
}

// module returns a variant, padded with a custom section to a fixed number of
// chunks, so that the stories' indexes do not depend on the version of Go.
func (s *story) module(name string) []byte {
	const size = 60*protocol.ChunkSize + 1000
	wasm := variant(s.t, name)
	n := size - len(wasm) - 5
	if n < 2 {
		s.t.Fatalf("the module has grown to %d bytes; raise size, and rewrite the scenarios", len(wasm))
	}
	wasm = append(wasm, 0, byte(n)|0x80, byte(n>>7)|0x80, byte(n>>14)|0x80, byte(n>>21), 1, 'x')
	wasm = append(wasm, make([]byte, n-2)...)
	s.names[protocol.HashOf(wasm)] = name
	return wasm
}

func (s *story) hash(name string) protocol.Hash {
	for hash, known := range s.names {
		if known == name {
			return hash
		}
	}
	return protocol.HashOf(s.module(name))
}

// arguments encodes a call for the latest version that has its method.
func (s *story) arguments(l line) []byte {
	if raw := l.take("raw", ""); raw != "" {
		return []byte(raw)
	}
	for _, v := range slices.Backward(s.m.Catalog().Versions) {
		if i, ok := v.Description.Method(l.subject); ok {
			args, err := v.Description.Methods[i].Args.FromJSON(nil, l.json())
			s.check(err)
			return args
		}
	}
	return nil
}

func (s *story) stage(l line) {
	chunks := chunksOf(s.module(l.subject))
	switch l.take("chunks", "all") {
	case "backwards":
		slices.Reverse(chunks)
	case "first":
		chunks = chunks[:1]
	case "rest":
		chunks = chunks[1:]
	case "none":
		chunks = chunks[:1]
		amend(&chunks[0], func(c *command.Stage) { c.Chunk = nil })
	case "spoiled":
		amend(&chunks[0], func(c *command.Stage) { c.Chunk = make([]byte, protocol.ChunkSize) })
	}
	amend(&chunks[0], func(c *command.Stage) { c.Size, c.Offset = l.number("size", c.Size), l.number("offset", c.Offset) })
	var batch [][]byte
	for _, c := range chunks {
		batch = append(batch, c.Append(nil))
	}
	s.quietly(func() { s.apply(batch...) })
}

func (s *story) quietly(f func()) {
	was := s.quiet
	s.quiet = true
	f()
	s.quiet = was
}

// apply applies a batch, rewinds it and applies it again.
func (s *story) apply(batch ...[]byte) {
	before := observe(s.m)
	s.quietly(func() { _ = s.m.Apply(s.now, batch, nil) })
	after := observe(s.m)
	s.m.Rewind(before.Index)
	s.expectSame("rewinding", observe(s.m), before)

	err := s.m.Apply(s.now, batch, func(i int, r *Receipt) { s.sayReceipt(batch[i], r) })
	s.expectSame("applying a batch again", observe(s.m), after)
	s.m.Settle(s.m.Index())
	if halt, ok := errors.AsType[*Halt](err); ok {
		s.expectSame("halting", observe(s.m), before)
		s.say("%v", halt)
	}
}

func (s *story) sayReceipt(cmd []byte, r *Receipt) {
	if s.keptUntil = r.KeptUntil; s.quiet && r.Outcome == OK {
		return
	}
	text := fmt.Sprintf("index=%d version=%d", r.Index, r.Version)
	if r.Time != 0 {
		text += fmt.Sprintf(" time=%v", time.Duration(r.Time))
	}
	text += " " + strings.TrimSpace(r.Outcome.String()+" "+r.Reason)
	var c command.Command
	if s.check(c.Parse(cmd)); c.Kind() == command.KindPing && c.Sequence > 0 {
		position, err := ParsePosition(r.Reply)
		s.check(err)
		text += strings.Replace(fmt.Sprintf(" %+v", position), " Skipped:0", "", 1)
	} else if c.Kind() == command.KindCall && r.Outcome <= Declined {
		d := s.m.Catalog().Versions[r.Version-1].Description
		i, _ := d.Method(methodOf(c))
		reply, err := d.Methods[i].Reply.ToJSON(nil, r.Reply)
		s.check(err)
		text += " " + string(reply)
	}
	if r.Retryable {
		text += " (retryable)"
	}
	if g := s.m.Catalog().Migration; g != nil {
		text += fmt.Sprintf(" unconverted=%d", s.m.Usage().Unconverted)
	}
	s.say("%s", text)
	if detail := r.Detail; detail != "" {
		for hash, name := range s.names {
			detail = strings.ReplaceAll(detail, hash.String(), "<"+name+">")
		}
		s.say("  %s", detail)
	}
}

func (s *story) show(what string) {
	c := s.m.Catalog()
	switch what {
	case "versions":
		for _, v := range c.Versions {
			if protocol.HashOf(s.m.Catalog().ModuleWithHash(v.Module)) != v.Module {
				s.t.Fatalf("the module of version %d is not retained", v.Number)
			}
			s.say("version %d: %s layout=%d indexes=%d-%d by=%q repair=%v migrated_at=%d",
				v.Number, s.names[v.Module], v.Description.Layout, v.First, v.Last, v.By, v.Repair, v.MigratedAt)
		}
	case "trail":
		for _, v := range c.Versions {
			text := fmt.Sprintf("version %d: %s indexes=%d-%d %s", v.Number, s.names[v.Module], v.First, v.Last, v.Why)
			if v.Restores != 0 {
				text += fmt.Sprintf(" restores=%d", v.Restores)
			}
			if p := v.Probation; p.Verdict != "" {
				if p.Verdict == protocol.ProbationRunning {
					p.Tally = s.m.Usage().Probation
				}
				text += fmt.Sprintf(", probation %s: %d of %d failed", p.Verdict, p.Failures, p.Calls)
			}
			s.say("%s", text)
		}
	case "schedule":
		if p := c.Schedule; p == nil {
			s.say("nothing is scheduled")
		} else {
			s.say("%s at %v, after version %d, lapsed=%q", s.names[p.Module], time.Duration(p.At), p.Replaces, p.Lapsed)
		}
	case "staged":
		for _, m := range c.Staged {
			s.say("%s: %d of %d bytes, complete=%v votes=%v", s.names[m.Module], m.Received, m.Size, m.Complete, m.Votes)
		}
		s.say("%d staged", len(c.Staged))
	case "migration":
		usual := strings.NewReplacer("&{Kind:0 ", "{", " AwaitsRoom:false", "", " Tables:[0] KeepOld:false Dropped:0 Failed:0", "") // a conversion of the records alone
		shown := regexp.MustCompile(`(?s) Cursor:.*`).ReplaceAllString(usual.Replace(fmt.Sprintf("%+v", c.Migration)), "}")
		s.say("%s", strings.Replace(shown, " Paused:", fmt.Sprint(" Swept:", c.Migration != nil && c.Migration.Swept(), " Paused:"), 1))
	case "usage":
		u := s.m.Usage()
		s.say("records=%v bytes=%d receipts=%d", u.Layouts(), u.Bytes, u.Receipts)
	case "quotas":
		s.say("%v", s.m.Usage().Quotas(&c.Limits))
	case "kept":
		s.say("kept until %v", time.Duration(s.keptUntil))
	case "checkpoint":
		s.say("index=%d current=%v", s.m.Checkpoint().Index, s.m.Checkpoint().Digest == s.m.Digest())
	default:
		s.t.Fatalf("cannot show %q", what)
	}
}
