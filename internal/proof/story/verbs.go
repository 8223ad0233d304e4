package story

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/node/witness"
	"example.com/rulebook/internal/proof/crash"
)

// Patience bounds a wait for something that must happen. It is no measure of speed.
const Patience = 2 * time.Minute

var verbs = map[string]func(ts *testscript.TestScript, negated bool, args []string){
	"start": start, "signal": signal, "finish": finish, "await": await, "until": until, "in-time": inTime,
	"kill-replica": killReplica, "curl": curl, "fill": fill, "flip": flip, "flip-log": flipLog, "reformat": reformat, "repeat": repeat, "exhaust": exhaust, "lines": lines, "kill-after": killAfter,
	"traffic": traffic, "replace": replace, "await-url": awaitURL, "has-metrics": hasMetrics,
	"ledger": ledger, "join": join, "kill-leader-in": killLeaderIn,
	"dispute": dispute, "remember": remember, "no-alarm": noAlarm,
	"provision": provision, "load": load, "unload": unload, "roll": roll, "hold": hold, "hung-up": hungUp, "revoke-busy": revokeBusy,
	"build-release": buildRelease, "broker": broker, "delivered": delivered, "announced": announced,
	"shows": shows, "edit": edit, "pause": pause, "occupy": occupy, "archived": archived,
}

type processesKey struct{}

// processes are those that a script has started, by name.
type processes map[string]*exec.Cmd

func running(ts *testscript.TestScript) processes { return ts.Value(processesKey{}).(processes) }

func (p processes) killAll() {
	for _, cmd := range p {
		forgetWitness(cmd.Process.Pid)
		cmd.Process.Kill()
		cmd.Wait()
	}
}

// start NAME [VARIABLE=VALUE] PROGRAM ARGUMENTS... runs a program in the
// background, with its output in NAME.log.
func start(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(crashIn(ts.MkAbs(args[0] + ".log")))
	log, err := os.Create(ts.MkAbs(args[0] + ".log"))
	ts.Check(err)
	defer log.Close()
	cmd := exec.Command("env", args[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = ts.MkAbs("."), log, log
	cmd.Env = environment(ts, cmd)
	ts.Check(cmd.Start())
	running(ts)[args[0]] = cmd
}

// environment returns that of a program which a verb runs.
func environment(ts *testscript.TestScript, cmd *exec.Cmd) []string {
	env := cmd.Environ()
	for _, name := range []string{"PATH", "RULEBOOK_ADDR", "RULEBOOK_CREDENTIALS", "GORACE", crash.Variable} {
		env = append(env, name+"="+ts.Getenv(name))
	}
	return env
}

var signals = map[string]syscall.Signal{"HUP": syscall.SIGHUP, "INT": syscall.SIGINT, "TERM": syscall.SIGTERM, "KILL": syscall.SIGKILL}

// signal SIGNAL NAMES... ends programs. Unless they were killed, they must exit with 0.
// KILL stands for a power cut, and so a replica's witness goes too. They are to outlast HUP.
func signal(ts *testscript.TestScript, _ bool, args []string) {
	for _, name := range args[1:] {
		if args[0] == "KILL" {
			ts.Check(forgetWitness(running(ts)[name].Process.Pid))
		}
		ts.Check(running(ts)[name].Process.Signal(signals[args[0]]))
	}
	if args[0] != "HUP" {
		finish(ts, args[0] == "KILL", args[1:])
	}
}

// forgetWitness deletes what a process has open in the machine's memory.
func forgetWitness(pid int) error {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, file := range files {
		if path, _ := os.Readlink(file); strings.HasPrefix(path, witness.Folder()+"/") {
			return os.Remove(path)
		}
	}
	return nil
}

// [!] pause NAMES... freezes programs, or lets them go on.
func pause(ts *testscript.TestScript, negated bool, names []string) {
	signal := syscall.SIGSTOP
	if negated {
		signal = syscall.SIGCONT
	}
	for _, name := range names {
		process := running(ts)[name].Process
		if ts.Check(process.Signal(signal)); !negated {
			awaitStop(ts, process.Pid)
		}
	}
}

// awaitStop waits for all the threads of a process that was not paused already. On a busy machine they run on for a while after the signal.
func awaitStop(ts *testscript.TestScript, pid int) {
	var status syscall.WaitStatus
	_, err := syscall.Wait4(pid, &status, syscall.WUNTRACED, nil)
	if ts.Check(err); status.Exited() || status.Signaled() {
		ts.Fatalf("process %d had ended before it was paused", pid)
	}
}

// [!] finish NAMES... waits for programs to succeed, or to fail.
func finish(ts *testscript.TestScript, negated bool, names []string) {
	for _, name := range names {
		cmd := running(ts)[name]
		delete(running(ts), name)
		hung := time.AfterFunc(Patience, func() { cmd.Process.Kill() })
		if err := cmd.Wait(); !hung.Stop() || (err != nil) != negated {
			ts.Fatalf("%s ended with %v:\n%s", name, err, ts.ReadFile(name+".log"))
		}
	}
}

// await FILE PATTERN waits until a file matches.
func await(ts *testscript.TestScript, _ bool, args []string) {
	Eventually(ts, args[1], func() string {
		text, _ := os.ReadFile(ts.MkAbs(args[0])) // which may not be there yet
		return string(text)
	})
}

// until PATTERN PROGRAM ARGUMENTS... repeats a program until its output matches.
func until(ts *testscript.TestScript, _ bool, args []string) {
	Eventually(ts, args[0], func() string { return outputOf(ts, args[1], args[2:]...) })
}

func outputOf(ts *testscript.TestScript, program string, args ...string) string {
	cmd := exec.Command(filepath.Join(bin, program), args...)
	cmd.Dir = ts.MkAbs(".")
	cmd.Env = environment(ts, cmd)
	output, _ := cmd.CombinedOutput() // failing may be what is awaited
	return string(output)
}

// dispute METHOD ARGUMENTS... makes a call with a key, on whose result no majority can agree. It must get no answer.
// On a slow machine its short timeout may pass before it is sent, so it is repeated until a replica raises the alarm.
func dispute(ts *testscript.TestScript, _ bool, args []string) {
	for began := time.Now(); time.Since(began) < Patience; {
		if ts.Exec("rulebook", slices.Concat([]string{"call", "--timeout", "3s"}, args)...) == nil {
			ts.Fatalf("the call was answered")
		}
		for sent := time.Now(); time.Since(sent) < Patience/4; time.Sleep(100 * time.Millisecond) {
			if strings.Contains(outputOf(ts, "rulebook", "status"), "no majority gets the same results") {
				return
			}
		}
	}
	ts.Fatalf("no replica raised the alarm")
}

// in-time PROGRAM ARGUMENTS... is exec for an upgrade with --at. On a slow machine that time may pass first, which changes nothing. Only then is it repeated.
func inTime(ts *testscript.TestScript, _ bool, args []string) {
	for began := time.Now(); ; {
		err := ts.Exec(args[0], args[1:]...)
		if err == nil || time.Since(began) > Patience || !strings.Contains(ts.ReadFile("stdout")+ts.ReadFile("stderr"), "the upgrade was to be scheduled for") {
			ts.Check(err)
			return
		}
	}
}

// await-url ADDRESS/PATH PATTERN waits until a page matches.
func awaitURL(ts *testscript.TestScript, _ bool, args []string) {
	Eventually(ts, args[1], func() string {
		response, err := http.Get("http://" + args[0])
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	})
}

// no-alarm PATTERN checks that the status which was just printed has no match. On a busy machine
// one slow sync rightly raises an alarm for a few seconds, so that alarm need only end.
func noAlarm(ts *testscript.TestScript, _ bool, args []string) {
	const slowDisk = "ALARM: its disk is slow to sync"
	status := ts.ReadFile("stdout")
	if found := regexp.MustCompile(args[0]).FindString(strings.ReplaceAll(status, slowDisk, "")); found != "" {
		ts.Fatalf("the status has %q", found)
	}
	if strings.Contains(status, slowDisk) {
		Eventually(ts, "true", func() string {
			return fmt.Sprint(ts.Exec("rulebook", "status") == nil && !strings.Contains(ts.ReadFile("stdout"), slowDisk))
		})
	}
}

// has-metrics FILES... checks that the last output has every metric that they name.
func hasMetrics(ts *testscript.TestScript, _ bool, files []string) {
	for _, file := range files {
		for _, name := range regexp.MustCompile(`rulebook_\w+`).FindAllString(ts.ReadFile(file), -1) {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `\b`).MatchString(ts.ReadFile("stdout")) {
				ts.Fatalf("%s names %s, which a replica does not have", file, name)
			}
		}
	}
}

func Eventually(ts *testscript.TestScript, pattern string, look func() string) {
	want := regexp.MustCompile("(?m)" + pattern)
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		got := look()
		if want.MatchString(got) {
			fmt.Fprint(ts.Stdout(), got)
			return
		}
		if time.Since(began) > Patience {
			ts.Fatalf("never matched %#q; the last was:\n%s", pattern, got)
		}
	}
}

// kill-replica ADDRESS sends SIGKILL to one of dev's children.
func killReplica(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(ts.Exec("rulebook", "status", "--json", "--addr", args[0]))
	var status struct{ PID int }
	if err := json.Unmarshal([]byte(ts.ReadFile("stdout")), &status); err != nil || status.PID <= 0 {
		ts.Fatalf("the status has no pid: %v", err)
	}
	ts.Check(forgetWitness(status.PID))
	ts.Check(syscall.Kill(status.PID, syscall.SIGKILL))
}

// fill fills 20,000 jars.
func fill(ts *testscript.TestScript, _ bool, _ []string) {
	for first := 1; first <= 20_000; first += 25 {
		response, err := http.Post("http://"+ts.Getenv("RULEBOOK_ADDR")+"/v1/call/fill", "", strings.NewReader(fmt.Sprintf(`{"first": %d, "last": %d}`, first, first+24)))
		ts.Check(err)
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			ts.Fatalf("fill got %s", response.Status)
		}
	}
}

// repeat N METHOD [JSON] calls a method N times, with no arguments.
// Each # in the arguments becomes the number of the call, from 1.
func repeat(ts *testscript.TestScript, _ bool, args []string) {
	n, err := strconv.Atoi(args[0])
	ts.Check(err)
	for i := range n {
		body := strings.ReplaceAll(strings.Join(args[2:], " "), "#", strconv.Itoa(i+1))
		response, err := http.Post("http://"+ts.Getenv("RULEBOOK_ADDR")+"/v1/call/"+args[1], "", strings.NewReader(body))
		ts.Check(err)
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			ts.Fatalf("%s got %s", args[1], response.Status)
		}
	}
}

// exhaust METHOD SECONDS calls a method under new keys with that lifetime, until their quota is full.
func exhaust(ts *testscript.TestScript, _ bool, args []string) {
	Eventually(ts, `^503 1 .*"receipts_full"`, func() string {
		request, err := http.NewRequest(http.MethodPost, "http://"+ts.Getenv("RULEBOOK_ADDR")+"/v1/call/"+args[0], nil)
		ts.Check(err)
		request.Header = http.Header{"Idempotency-Key": {client.NewID().String()}, "Idempotency-Lifetime": {args[1]}}
		response, err := http.DefaultClient.Do(request)
		ts.Check(err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return fmt.Sprintf("%d %s %s", response.StatusCode, response.Header.Get("Retry-After"), body)
	})
}

// traffic METHOD JSON keeps calling a method, as fast as the cluster answers, until the script ends. Each # in
// the arguments becomes a number that goes round from 1 to 20,000. It returns once that many are answered.
func traffic(ts *testscript.TestScript, _ bool, args []string) {
	const round, callers = 20_000, 4096 // so many, that long waits on a busy machine leave the rate high
	c, err := client.New(client.Addresses(ts.Getenv("RULEBOOK_ADDR")))
	ts.Check(err)
	ctx, cancel := context.WithCancel(context.Background())
	ts.Defer(func() { cancel(); c.Close() })
	var sent, answered atomic.Int64
	for range callers {
		go func() {
			for ctx.Err() == nil {
				arguments := strings.ReplaceAll(args[1], "#", fmt.Sprint(sent.Add(1)%round+1))
				if _, err := c.Call(ctx, args[0], json.RawMessage(arguments), nil); err == nil {
					answered.Add(1)
				}
			}
		}()
	}
	Eventually(ts, "true", func() string { return fmt.Sprint(answered.Load() >= round) })
}

// remember VARIABLE PATTERN [stderr] keeps the pattern's group, from the last output.
func remember(ts *testscript.TestScript, _ bool, args []string) {
	found := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile(append(args, "stdout")[2]))
	if found == nil {
		ts.Fatalf("nothing matches %#q", args[1])
	}
	ts.Setenv(args[0], found[1])
}

// replace FILE OLD NEW changes a file's text.
func replace(ts *testscript.TestScript, _ bool, args []string) {
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), []byte(strings.ReplaceAll(ts.ReadFile(args[0]), args[1], args[2])), 0o600))
}

// flip FILE changes one bit in the middle of a file.
func flip(ts *testscript.TestScript, _ bool, args []string) {
	data := []byte(ts.ReadFile(args[0]))
	data[len(data)/2] ^= 1
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), data, 0o600))
}

// [!] curl URL FLAGS... is as much of curl as the scripts and the README use,
// so that the tests need only Go. The status code goes to standard error.
func curl(ts *testscript.TestScript, negated bool, args []string) {
	flags := flag.NewFlagSet("curl", flag.ContinueOnError)
	data, headers := flags.String("d", "", ""), http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	flags.Func("H", "", func(header string) error {
		name, value, _ := strings.Cut(header, ": ")
		headers.Set(name, value)
		return nil
	})
	authority, certificate, key := flags.String("cacert", "", ""), flags.String("cert", "", ""), flags.String("key", "", "")
	http2, showHeaders := flags.Bool("http2-prior-knowledge", false, ""), flags.Bool("i", false, "")
	ts.Check(flags.Parse(args[1:]))
	if file, named := strings.CutPrefix(*data, "@"); named {
		*data = ts.ReadFile(file)
	}

	url, method := args[0], http.MethodGet
	if !strings.Contains(url, "://") {
		url = "http://" + url
	}
	if *data != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequest(method, url, strings.NewReader(*data))
	ts.Check(err)
	request.Header, request.Host = headers, headers.Get("Host")
	security := &tls.Config{RootCAs: x509.NewCertPool()}
	if *authority != "" {
		security.RootCAs.AppendCertsFromPEM([]byte(ts.ReadFile(*authority)))
	}
	if *certificate != "" {
		pair, err := tls.LoadX509KeyPair(ts.MkAbs(*certificate), ts.MkAbs(cmp.Or(*key, *certificate)))
		ts.Check(err)
		security.Certificates = []tls.Certificate{pair}
	}
	transport := &http.Transport{TLSClientConfig: security, DisableKeepAlives: true}
	if *http2 {
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	client := http.Client{Transport: transport, Timeout: Patience}
	response, err := client.Do(request)
	if (err != nil) != negated {
		ts.Fatalf("curl ended with %v", err)
	}
	if err == nil {
		defer response.Body.Close()
		fmt.Fprintln(ts.Stderr(), response.StatusCode)
		if *showHeaders {
			fmt.Fprintln(ts.Stdout(), strings.TrimSuffix(response.Proto, ".0"), response.StatusCode)
			for _, name := range slices.Sorted(maps.Keys(response.Header)) {
				fmt.Fprintf(ts.Stdout(), "%s: %s\n", strings.ToLower(name), response.Header.Get(name))
			}
		}
		_, err = io.Copy(ts.Stdout(), response.Body)
		ts.Check(err)
	}
}
