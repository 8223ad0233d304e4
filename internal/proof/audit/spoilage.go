package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/rulebook/internal/proof/rig"
)

// taint asks replicas whose memory has just been spoilt for a backup, or an export. Each must be refused, or hold the true state.
func (a *audit) taint() {
	for round := range 6 {
		i, file := a.shuffled([][]int{voters, observers}[round%2])[0], filepath.Join(*dir, fmt.Sprint("tainted", round))
		alarmed := a.spoil([]string{"flip_bit", "flip_bit", "diverge"}[round%3], i)
		door := []string{"--addr", a.Address(i), "--timeout", "20s"}
		var err error
		if round >= 4 {
			_, err = a.tryExport(door...)
		} else if err = a.cli(nil, append([]string{"backup", file}, door...)...); err == nil {
			a.export("--from", file)
		} else if errorOf(os.Stat(file)) == nil {
			a.fail("backup", "it failed, and left a file: %v", err)
		}
		a.say("  from %s: %.200v", roster[i], err)
		check(os.RemoveAll(file))
		a.mustAlarm(alarmed, i)
		a.replaceHalted(i)
		a.mustRecover("a backup of spoilt memory")
	}
}

// mildew spoils one file in each of many copies of an archive. Then verify must name that file, and a restore must be exact or fail.
func (a *audit) mildew() {
	s, other := a.startArchive(), a.startArchive()
	a.upgrade(1)
	for _, folder := range []string{s.folder, other.folder} {
		eventually(patience, func() bool { return len(must(filepath.Glob(folder+"/snapshots/*"))) > 1 })
	}
	rig.Crash(other.archivers...)
	a.checkArchive(s)
	last, spoilt := a.export("--from", s.folder).Index, s.folder+".spoilt"
	for _, harm := range []string{"log flip", "log cut", "log remove", "log behead", "log swap", "log foreign", "snapshots flip", "snapshots cut", "snapshots swap", "snapshots foreign"} {
		check(os.CopyFS(spoilt, os.DirFS(s.folder)))
		kind, how, _ := strings.Cut(harm, " ")
		name := a.spoilFile(spoilt, other.folder, map[string]string{"log": "log/*/*", "snapshots": "snapshots/*"}[kind], how)
		a.did("archive: " + harm)
		if _, err := a.Run("verify", spoilt); err == nil || how != "behead" && !strings.Contains(err.Error(), name) {
			a.fail("verify", "%s of %s: %v", harm, name, err)
		}
		for _, index := range []uint64{s.from + a.random.Uint64N(last-s.from), last} {
			if x, err := a.tryExport("--from", spoilt, "--until-index", fmt.Sprint(index)); err == nil && x.Index != index {
				a.fail("export", "%s of %s: index %d was asked for, and %d was given", harm, name, index, x.Index)
			}
		}
		if x, err := a.tryExport("--from", spoilt); err == nil && x.Index != last && how != "behead" {
			a.fail("export", "%s of %s: the last index is %d, and %d was given", harm, name, last, x.Index)
		}
		check(os.RemoveAll(spoilt))
	}
}

// spoilFile harms one of an archive's files that match a pattern, and returns its name there. To behead is to remove the later half of them.
func (a *audit) spoilFile(archive, other, pattern, how string) string {
	paths := must(filepath.Glob(filepath.Join(archive, pattern)))
	at := a.random.IntN(len(paths))
	if strings.HasPrefix(pattern, "log") { // the first may precede every snapshot, and the last may have no mark yet
		at = len(paths)/4 + at/2
	}
	text := must(os.ReadFile(paths[at]))
	switch how {
	case "flip":
		text[a.random.IntN(len(text))] ^= 1 << a.random.IntN(8)
	case "cut":
		text = text[:a.random.IntN(len(text))]
	case "swap":
		text = must(os.ReadFile(paths[(at+1)%len(paths)]))
	case "foreign":
		foreign := must(filepath.Glob(filepath.Join(other, pattern)))
		text = unlike(text, foreign, min(at, len(foreign)-1))
	}
	check(os.WriteFile(paths[at], text, 0o600))
	for _, path := range map[string][]string{"remove": paths[at : at+1], "behead": paths[len(paths)/2:]}[how] {
		check(os.Remove(path))
	}
	return must(filepath.Rel(archive, paths[at]))
}

// unlike reads the first of the files, from a place on and around, that differs from a text.
// Two archives may begin with copies of one snapshot, and to exchange those would spoil nothing.
func unlike(text []byte, paths []string, from int) []byte {
	for _, path := range slices.Concat(paths[from:], paths[:from]) {
		if other := must(os.ReadFile(path)); !bytes.Equal(other, text) {
			return other
		}
	}
	check(fmt.Errorf("none of %v differs from the file that it should replace", paths))
	return nil
}

// bucket keeps an archive in a real S3 server, behind a proxy that spoils one request in five, while archivers and replicas die.
// The archive must end up whole. An export through that proxy must be exact, or fail.
func (a *audit) bucket() {
	folder, address := must(os.MkdirTemp(*dir, "s3-")), fmt.Sprint("127.0.0.1:", must(a.Ports(1))[0])
	check(os.Mkdir(folder+"/ledger", 0o755))
	server := a.Program(folder+".server", "versitygw", "--quiet", "--access", "key", "--secret", "secret", "--port", address, "posix", folder)
	check(server.Start(2))
	defer rig.Crash(server)
	var stormy atomic.Bool
	proxy := httptest.NewServer(a.fickle(&url.URL{Scheme: "http", Host: address}, &stormy))
	defer proxy.Close()
	for name, value := range map[string]string{"AWS_ENDPOINT_URL": proxy.URL, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1"} {
		check(os.Setenv(name, value))
	}
	s := a.startArchiveAt("s3://ledger/" + filepath.Base(folder))
	stormy.Store(true)
	var waits []func() error
	for round := range 6 {
		a.sweeping(&waits)
		a.rage(voters, nil, 3)
		a.mustRecover("faults beside a bucket")
		a.bounce("archive", s.archivers[round%2])
		time.Sleep(5 * time.Second)
	}
	a.mustAllSucceed(waits)
	stormy.Store(false)
	a.checkArchive(s)
	last := a.export("--from", s.folder).Index
	stormy.Store(true)
	for range 10 {
		if x, err := a.tryExport("--from", s.folder); err == nil && x.Index != last {
			a.fail("export", "the bucket holds index %d, and %d was given as its last", last, x.Index)
		}
	}
}

// fickle passes requests to a server. While it is stormy, it refuses some, delivers some after their sender has been cut off,
// loses the replies to some, and cuts some replies short.
func (a *audit) fickle(server *url.URL, stormy *atomic.Bool) http.HandlerFunc {
	proxy := httputil.NewSingleHostReverseProxy(server)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	return func(w http.ResponseWriter, r *http.Request) {
		fault, reply := rand.IntN(20), httptest.NewRecorder()
		if fault > 3 || !stormy.Load() {
			proxy.ServeHTTP(w, r)
			return
		}
		a.did(fmt.Sprint("S3 ", []string{"refuses", "is late", "loses a reply", "cuts a reply"}[fault]))
		switch fault {
		case 0:
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		case 1:
			late := r.Clone(context.Background())
			body, _ := io.ReadAll(r.Body) // if it is cut short, the server refuses it
			late.Body = io.NopCloser(bytes.NewReader(body))
			time.AfterFunc(time.Duration(rand.IntN(20_000))*time.Millisecond, func() { proxy.ServeHTTP(reply, late) })
		case 2:
			proxy.ServeHTTP(reply, r)
		case 3:
			proxy.ServeHTTP(reply, r)
			maps.Copy(w.Header(), reply.Header())
			w.WriteHeader(reply.Code)
			w.Write(reply.Body.Bytes()[:reply.Body.Len()/2])
			w.(http.Flusher).Flush()
		}
		panic(http.ErrAbortHandler)
	}
}
