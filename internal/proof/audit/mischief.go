package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// flood sends commands that stay out of the history, so they must be reads or go to an annex. It returns how many were answered.
func flood(through *client.Client, count int, command func(n int) client.Command) int {
	answered, _ := floodKeys(through, count, command)
	return answered
}

// floodKeys is flood, and also counts the commands that were refused as key_collides.
func floodKeys(through *client.Client, count int, command func(n int) client.Command) (answered, collided int) {
	var answers, collisions atomic.Int64
	var sending sync.WaitGroup
	room := make(chan struct{}, 1024)
	for n := range count {
		room <- struct{}{}
		sending.Add(1)
		through.Go(command(n), func(_ client.Answer, err error) {
			var refusal *client.Error
			if err == nil {
				answers.Add(1)
			} else if errors.As(err, &refusal) && refusal.Code == "key_collides" && !refusal.Unknown {
				collisions.Add(1)
			}
			<-room
			sending.Done()
		})
	}
	sending.Wait()
	return int(answers.Load()), int(collisions.Load())
}

// plant reads with arguments that look like records of the replicas' write-ahead files, until those files are reused, and then stops all the voters.
// They must return by themselves, and none may call its disk damaged.
func (a *audit) plant() {
	for _, stop := range []func(...int){a.kill, a.terminate} {
		a.did("plant records")
		for range 60 {
			flood(a.clients[0], 25, func(int) client.Command {
				return client.Command{Method: "read", Args: history.Args{Account: "a0", To: lookalikes(a.random)}}
			})
		}
		stop(voters...)
		a.start(voters...)
		for _, i := range voters {
			var s client.Status
			eventually(patience/2, func() bool { s = a.account(i); return s.State == "serving" || s.Doubt != nil && s.Doubt.Damaged })
			if s.Doubt != nil && s.Doubt.Damaged {
				a.fail("planted", "a caller's arguments made %s say that %v", roster[i], s.Doubt)
			}
		}
		a.mustRecover("planted records")
	}
}

// lookalikes returns an empty record with a sound checksum for each of Pebble's first 400 files, amid noise that does not compress.
func lookalikes(random *rand.Rand) string {
	var text []byte
	for file := range uint32(400) {
		record := binary.LittleEndian.AppendUint32([]byte{0, 0, 0, 0, 0, 0, 9}, file)
		record = binary.LittleEndian.AppendUint64(record, random.Uint64())
		sum := crc32.Checksum(record[6:], crc32.MakeTable(crc32.Castagnoli))
		binary.LittleEndian.PutUint32(record, (sum>>15|sum<<17)+0xa282ead8)
		text = append(text, record...)
		for range 8 {
			text = binary.LittleEndian.AppendUint64(text, random.Uint64())
		}
	}
	return string(text)
}

// heartbeat lets a burst of receipts expire, and then has the only caller use one key each second, as a health check might.
// It speaks the framed protocol itself, since every other way in keeps a caller's key for a minute longer.
func (a *audit) heartbeat() {
	a.stopLoad()
	defer func() { a.stopLoad = a.startLoad() }()
	config, round := tlsConfig(a.home+"/caller", a.home+"/caller"), a.tokens.Add(1)
	config.NextProtos = []string{"rulebook/1"}
	conn := must(tls.Dial("tcp", a.Address(a.lineup()[0]), config))
	defer conn.Close()
	read := func(first, count int, deadline time.Time) (last *api.Answer, err error) {
		asks := &api.Commands{}
		for key := range count {
			id := client.KeyID(fmt.Sprint(round, "-", first+key))
			asks.Commands = append(asks.Commands, &api.Command{Method: "read", Json: `{"account":"a0"}`, Id: id[:], Deadline: deadline.UnixNano(), FixedDeadline: true})
		}
		return exchange(conn, asks)
	}
	expiry := time.Now().Add(30 * time.Second) // of the whole burst, so that none of it clears the rest away
	for n := range 400 {
		must(read(1+500*n, 500, expiry))
	}
	time.Sleep(time.Until(expiry) + 2*time.Second)
	a.did("reuse a key")
	for runs, until := map[uint64]bool{}, time.Now().Add(15*time.Minute); len(runs) < 420; time.Sleep(300 * time.Millisecond) {
		got, err := read(0, 1, time.Now().Add(500*time.Millisecond))
		if err != nil || time.Now().After(until) {
			a.fail("reuse", "a key has run only %d times: %v, %v", len(runs), got, err)
			return
		}
		if got.Refusal == nil {
			runs[got.Index] = true
		}
	}
}

// exchange sends commands by the framed protocol, waits for all their answers, and returns the last.
func exchange(conn net.Conn, asks *api.Commands) (last *api.Answer, err error) {
	frame := must(proto.Marshal(asks))
	check(conn.SetDeadline(time.Now().Add(patience)))
	if _, err := conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...)); err != nil {
		return nil, err
	}
	for open := len(asks.Commands); open > 0; {
		var size uint32
		if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
			return nil, err
		}
		frame, got := make([]byte, size), &api.Answers{}
		if err := errors.Join(errorOf(io.ReadFull(conn, frame)), proto.Unmarshal(frame, got)); err != nil {
			return nil, err
		}
		for _, last = range got.Answers {
			open--
		}
	}
	return last, nil
}

// collide stores records in another cluster under long keys that are chosen to have one XXH3 hash.
// Every call must be answered, but that exactly 400 keys of one hash are stored, and the rest refused as key_collides.
// It does not know the seed, and its guesses fit about one in four.
func (a *audit) collide() {
	a.stopLoad()
	defer func() { a.stopLoad = a.startLoad() }()
	b, end := a.annex("init", "--rules", *dir+"/rules.wasm")
	defer end()
	a.did("choose keys")
	for tries, g := range likelyGuesses(a.random)[:600] {
		for _, method := range []string{"topup", "erase"} {
			command := func(n int) client.Command {
				return client.Command{Method: method, Args: history.Args{Account: g.key(n)}}
			}
			answered, collided := floodKeys(b.clients[0], 1024, command)
			if method == "topup" && answered == 400 && collided == 1024-400 {
				a.say("  guess %d fits: the keys beyond 400 were refused", tries)
			} else if answered < 1024 {
				a.fail("keys", "only %d of 1024 calls were answered, and %d collided, at guess %d", answered, collided, tries)
				return
			}
		}
	}
}

// XXH3 masks each word of a long key with a public constant, plus or minus the seed, and sums the products of the halves in eight lanes.
// A guess is how the low halves of two masks of one lane differ. If it is right, the two words can swap the high bits in which their masks agree.
type guess struct {
	lane, stripe int
	low          uint32
	bits         [10]int
}

// likelyGuesses tries random seeds, and returns the guesses that were most often right first.
func likelyGuesses(random *rand.Rand) []guess {
	public := []uint64{0xbe4ba423396cfeb8, 0x1cad21f72c81017c, 0xdb979083e96dd4de, 0x1f67b3b7a4a44072, 0x78e5c0cc4ee679cb,
		0x2172ffcc7dd05a82, 0x8e2443f7744608b8, 0x4c263a81e69035e0, 0xcb00c391bb52283c}
	mask := func(word int, seed uint64) uint64 { return public[word] + seed*uint64(1-word%2*2) }
	right := map[guess]int{}
	for pair := range 14 {
		g := guess{lane: pair / 2, stripe: 1 + pair%2}
		lows, differs := map[uint32]int{}, map[int]uint64{}
		for range 20_000 {
			seed := random.Uint64()
			difference := mask(g.lane, seed) ^ mask(g.lane+g.stripe, seed)
			lows[uint32(difference)]++
			for bit := 32; bit < 64; bit++ {
				differs[bit] += difference >> bit & 1
			}
		}
		high := slices.SortedFunc(maps.Keys(differs), func(i, j int) int { return cmp.Compare(differs[i], differs[j]) })
		copy(g.bits[:], high)
		for low, count := range lows {
			g.low = low
			right[g] = count
		}
	}
	return slices.SortedFunc(maps.Keys(right), func(g, h guess) int { return right[h] - right[g] })
}

// key returns one of 1,024 keys, which differ in which of the two words has each bit.
func (g guess) key(n int) string {
	key, words := make([]byte, 255), [2]uint64{0, uint64(g.low)}
	for i, bit := range g.bits {
		words[n>>i&1] |= 1 << bit
	}
	binary.LittleEndian.PutUint64(key[8*g.lane:], words[0])
	binary.LittleEndian.PutUint64(key[64*g.stripe+8*g.lane:], words[1])
	return string(key)
}

func (k *callers) post(web *http.Client, replica int, method, body string) history.Attempt {
	return fromHTTP(web, must(http.NewRequest("POST", "https://"+k.places[replica].Address+"/v1/call/"+method, strings.NewReader(body))))
}

// mustReject requires a request to be refused for good, as one whose arguments are wrong.
func (a *audit) mustReject(what string, send func(replica int) history.Attempt) {
	var got history.Attempt
	eventually(patience, func() bool { got = send(a.random.IntN(len(members))); return !got.Retryable })
	if got.Code != "bad_arguments" && got.Code != "too_large" || got.Unknown {
		a.fail("arguments", "%s should be refused, and got %+v %s", what, got.Answer, got.Message)
	}
}

func (k *callers) call(replica int, command *api.Command) history.Attempt {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	return fromGRPC(k.stubs[replica].Call(ctx, command))
}

// ambiguity sends JSON that has no one meaning, which a decoder might take for another account or amount. It must be refused, by every way in.
func (a *audit) ambiguity() {
	a.did("ambiguous JSON")
	for _, text := range []string{"{\"account\":\"m\xfcller\"}", `{"account":"x\ud83d"}`, `{"account":"x\ude00y"}`, `{"account":"x\ud83d\u0041"}`,
		`{"account":"a1","account":"a2"}`, `{"account":"a1","\u0061ccount":"a2"}`} {
		what := fmt.Sprintf("%q", text)
		a.mustReject(what, func(i int) history.Attempt { return a.post(a.peek, i, "read", text) })
		a.mustReject(what, func(i int) history.Attempt { return a.post(a.web2, i, "read", text) })
		if text == strings.ToValidUTF8(text, "") { // or gRPC itself would not send it
			a.mustReject(what, func(i int) history.Attempt { return a.call(i, &api.Command{Method: "read", Json: text}) })
		}
	}
}

// garble sends new rules, while they are on probation, lists that are small on the wire and too large to unpack, some with a stray byte at the end.
// They must be refused, so that they neither count against the rules nor stop the feed.
func (a *audit) garble() {
	terms := client.Terms{Window: 20_000, Allowed: 300}
	a.mustSucceed(a.submit(a.next(0, "none"), client.UpgradeOptions{Probation: &terms}, client.Done))
	version, list := a.active().Number, bytes.Repeat([]byte{1<<3 | 2, 0}, 32_000)
	a.did("garble")
	for _, wire := range [][]byte{list, append(list, 0xff)} {
		send := func(i int) history.Attempt { return a.call(i, &api.Command{Method: "heap", Arguments: wire}) }
		a.mustReject(fmt.Sprint("a list of ", len(wire), " bytes"), send)
		for n := range int(terms.Allowed) {
			if got := send(n % len(members)); got.Answer != nil {
				a.fail("arguments", "%s let a list of %d bytes run: %+v", roster[n%len(members)], len(wire), *got.Answer)
				break
			}
		}
	}
	if active := a.active(); active.Number != version {
		a.fail("arguments", "a caller ended version %d: %+v", version, active)
	}
}

// bloat posts 64 bodies at once that are cheap to send and costly to parse. The replica's peak memory may grow by no more than twice the largest budget.
func (a *audit) bloat() {
	victim, body := a.lineup()[1], `{"account":[`+strings.Repeat(`{"":0},`, 149_000)+`{}]}`
	a.slay(victim) // for a fresh peak
	a.boot(victim, 4)
	a.mustAnswer("a voter has restarted", victim)
	pid := a.status(victim).PID
	peak := func() (kilobytes int) {
		_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprint("/proc/", pid, "/status")))), "VmHWM:")
		must(fmt.Sscan(rest, &kilobytes))
		return kilobytes
	}
	before, config := peak(), a.outsider()
	a.did("bloat", victim)
	var posting sync.WaitGroup
	for range 64 {
		posting.Go(func() {
			web := webClient(config)
			defer web.CloseIdleConnections()
			web.Timeout = patience
			for range 3 {
				a.post(web, victim, "read", body)
			}
		})
	}
	posting.Wait()
	grown := (peak() - before) >> 10
	if a.say("  its peak grew by %d MiB", grown); grown > 1024 {
		a.fail("limits", "64 MiB of JSON took %d MiB at %s", grown, roster[victim])
	}
}
