//go:build tools

package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server/servertest"
)

// A spoiler answers a request in the server's place. It may ask the server first.
type spoiler func(w http.ResponseWriter, ask func() reply)

type reply struct {
	status int
	header http.Header
	body   []byte
}

func (r reply) send(w http.ResponseWriter) {
	maps.Copy(w.Header(), r.header)
	w.WriteHeader(r.status)
	w.Write(r.body)
}

// ownPage is a proxy's, which passes nothing on.
func ownPage(status int, body string) spoiler {
	return func(w http.ResponseWriter, _ func() reply) {
		reply{status, http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}, []byte(body)}.send(w)
	}
}

// otherBody keeps the server's status and headers, and gives the new body's length.
func otherBody(change func([]byte) []byte) spoiler {
	return func(w http.ResponseWriter, ask func() reply) {
		r := ask()
		if len(r.body) > 0 {
			r.body = change(r.body)
			r.header.Set("Content-Length", strconv.Itoa(len(r.body)))
		}
		r.send(w)
	}
}

const (
	errorPage       = `<?xml version="1.0" encoding="UTF-8"?><Error><Code>InternalError</Code><Message>Try again.</Message></Error>`
	maintenancePage = "<html><body><p>Back soon.</p></body></html>"
)

var spoilers = map[string]spoiler{
	"an error with status 200": ownPage(http.StatusOK, errorPage),
	"a page with status 200":   ownPage(http.StatusOK, maintenancePage),
	"text with status 200":     ownPage(http.StatusOK, "Back soon."),
	"nothing with status 200":  ownPage(http.StatusOK, ""),
	"a page with status 403":   ownPage(http.StatusForbidden, maintenancePage),
	"a page with status 404":   ownPage(http.StatusNotFound, maintenancePage),
	"no such bucket":           ownPage(http.StatusNotFound, "<Error><Code>NoSuchBucket</Code></Error>"),
	"status 503":               ownPage(http.StatusServiceUnavailable, ""),
	"an error for a body":      otherBody(func([]byte) []byte { return []byte(errorPage) }),
	"half a body":              otherBody(func(body []byte) []byte { return body[:len(body)/2] }),
	"a listing of nothing": otherBody(func(body []byte) []byte {
		if bytes.Contains(body, []byte("snapshots/")) { // With no snapshot, nothing can be restored.
			return body
		}
		return regexp.MustCompile(`(?s)<Contents>.*</Contents>|<KeyCount>\d+</KeyCount>`).ReplaceAll(body, nil)
	}),
	"a connection that breaks": func(w http.ResponseWriter, ask func() reply) {
		r := ask()
		r.body = r.body[:len(r.body)/2]
		if len(r.body) > 0 {
			r.send(w)
			w.(http.Flusher).Flush()
		}
		panic(http.ErrAbortHandler)
	},
}

// bucketServer is versitygw, a real S3 server, whose buckets are folders.
type bucketServer struct{ address, dir string }

func startBucketServer(t *testing.T) bucketServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	b := bucketServer{listener.Addr().String(), filepath.Join(t.TempDir(), "ledger")}
	listener.Close()
	must(t, os.Mkdir(b.dir, 0o700))
	server := exec.CommandContext(t.Context(), "versitygw", "--quiet", "--access", "key", "--secret", "secret", "--port", b.address, "posix", filepath.Dir(b.dir))
	must(t, server.Start())
	t.Cleanup(func() { server.Wait() })
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1"} {
		t.Setenv(name, value)
	}
	s := b.open(t, "", nil, func(*http.Request) bool { return false })
	servertest.Eventually(t, "the server answers", func() bool { _, err := s.Has(t.Context(), "anything"); return err == nil })
	return b
}

// open returns a store behind a relay, which spoils the replies to the chosen requests.
func (b bucketServer) open(t *testing.T, prefix string, spoil spoiler, chosen func(*http.Request) bool) store.Store {
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ask := func() reply {
			passed := r.Clone(r.Context())
			passed.RequestURI, passed.URL.Scheme, passed.URL.Host = "", "http", b.address
			answer, err := http.DefaultTransport.RoundTrip(passed)
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			defer answer.Body.Close()
			body, _ := io.ReadAll(answer.Body)
			return reply{answer.StatusCode, answer.Header, body}
		}
		if chosen(r) {
			spoil(w, ask)
		} else {
			ask().send(w)
		}
	}))
	t.Cleanup(relay.Close)
	t.Setenv("AWS_ENDPOINT_URL_S3", relay.URL)
	return folder(t, "s3://ledger/"+prefix)
}

// readers each give the last state that they find in an archive.
var readers = map[string]func(context.Context, *Archive) (Point, error){
	"a restore": func(ctx context.Context, a *Archive) (Point, error) {
		state, err := a.Load(ctx, node.End)
		if err != nil {
			return Point{}, err
		}
		defer state.Close()
		_, err = state.Advance(ctx, node.End, nil)
		return PointOf(state.Replay), err
	},
	"verify": func(ctx context.Context, a *Archive) (Point, error) {
		v, err := a.Verify(ctx, 1<<62)
		if err != nil {
			return Point{}, err
		} else if len(v.Flaws) > 0 {
			return Point{}, v.Flaws[0]
		}
		return v.Stretches[0].Last, nil
	},
}

// One bad reply must change nothing. If they go on, a reader must fail as for a store that is away, and call nothing flawed.
func TestToolsEachBadReplyToEachRequestOfAReader(t *testing.T) {
	server, l := startBucketServer(t), newLedger(t, "a")
	stop := l.archive(t, server.open(t, "prod", nil, func(*http.Request) bool { return false }), time.Hour, time.Hour)
	l.addAndAwait(t)
	index := l.addAndAwait(t)
	stop()
	want := wantSound(t, filepath.Join(server.dir, "prod"), index).Stretches[0].Last

	var all sync.WaitGroup
	for kind, spoil := range spoilers {
		for reader, read := range readers {
			for _, lasts := range []bool{false, true} {
				var turn, asked atomic.Int64
				s := server.open(t, "prod", spoil, func(*http.Request) bool {
					n := asked.Add(1)
					return n == turn.Load() || lasts && n > turn.Load()
				})
				all.Go(func() {
					for asked.Store(1); asked.Load() > turn.Load(); {
						turn.Add(1)
						asked.Store(0)
						var got Point
						a, err := Open(t.Context(), s)
						if err == nil {
							got, err = read(t.Context(), a)
						}
						isAway := store.IsAway(err) || errors.Is(err, ErrIllegible)
						if isExact := err == nil && got == want; !isExact && !(lasts && isAway) {
							t.Errorf("with %s at request %d, lasting %v, %s gave index %d of %d, and %v", kind, turn.Load(), lasts, reader, got.Index, want.Index, err)
						}
					}
				})
			}
		}
	}
	all.Wait()
}

// Every second reply to each request is bad, while the archiver begins, ships, saves snapshots and prunes, and again after a restart.
func TestToolsEachBadReplyToEachRequestOfAnArchiver(t *testing.T) {
	server := startBucketServer(t)
	stores := map[string]store.Store{}
	prefixOf := func(kind string) string { return strings.ReplaceAll(kind, " ", "-") }
	for kind, spoil := range spoilers {
		var mu sync.Mutex
		tries := map[string]int{}
		stores[kind] = server.open(t, prefixOf(kind), spoil, func(r *http.Request) bool {
			mu.Lock()
			defer mu.Unlock()
			request := r.Method + r.URL.String()
			// A HEAD that is refused is not repeated, so the archiver begins that step again, with a new name for any upload.
			if r.Method == http.MethodHead {
				request = r.Method + path.Dir(r.URL.Path)
				tries[request]++
				return tries[request] == 1
			}
			tries[request]++
			return tries[request]%2 == 1
		})
	}
	var all sync.WaitGroup
	for kind, s := range stores {
		all.Go(func() {
			t.Run(kind, func(t *testing.T) {
				l, dir := newLedger(t, "a"), filepath.Join(server.dir, prefixOf(kind))
				var adds int
				for range 2 {
					stop := l.archive(t, s, time.Nanosecond, 0)
					first := firstOf(t, dir)
					servertest.Eventually(t, "it has pruned", func() bool {
						l.addAndAwait(t)
						adds++
						return firstOf(t, dir) > first
					})
					if alarms := strings.Join(l.Replicas[0].Node.Status().Alarms, "\n"); strings.Contains(alarms, "rulebook verify") {
						t.Errorf("it has found a flaw: %s", alarms)
					}
					stop()
				}
				wantSound(t, dir, uint64(adds))
				state, err := stateAt(t, dir, node.End)
				if must(t, err); balance(t, state) != fmt.Sprintf(`{"balance":%d}`, adds) {
					t.Errorf("after %d calls, the account is %s", adds, balance(t, state))
				}
			})
		})
	}
	all.Wait()
}

// firstOf returns the number of an archive's first segment.
func firstOf(t *testing.T, dir string) (number uint64) {
	for name, err := range folder(t, dir).List(t.Context(), logFolder, "") {
		must(t, err)
		number, _ = parseSegmentName(name)
		break
	}
	return number
}
