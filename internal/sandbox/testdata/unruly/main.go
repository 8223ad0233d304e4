// Unruly is a rulebook whose one method misbehaves in the way that it is asked to.
package main

import (
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"
	"unique"
	"unsafe"
	"weak"

	"example.com/rulebook/sdk"
)

type (
	Request struct{ Do string }
	Reply   struct{ Numbers []uint64 }
)

var (
	calls uint64
	kept  [][]byte
	zero  float64
)

//go:noinline
func recurse(n uint64) uint64 { return recurse(n+1) + n }

//go:noinline
func climb(n uint64) uint64 {
	var frame [400]uint64
	if frame[n%100] = n; n == 0 {
		return 0
	}
	return climb(n-1) + frame[n%100]
}

func rescue() (n uint64) {
	for range 3 {
		defer func() {
			if n++; recover() != nil {
				n += 10
			}
		}()
	}
	panic("rescued")
}

// relay makes goroutines resume in the middle of nested loops.
func relay() (sum uint64) {
	numbers := make(chan uint64)
	go func() {
		for i := range uint64(3) {
			for j := range uint64(3) {
				numbers <- 10*i + j
			}
		}
		close(numbers)
	}()
	for n := range numbers {
		sum += n
	}
	return sum
}

// meddle uses the parts of the runtime that border on those which a build leaves out.
func meddle() uint64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	runtime.GOMAXPROCS(4)
	var pool sync.Pool
	n := new([4]uint64)
	runtime.SetFinalizer(n, func(*[4]uint64) {})
	runtime.AddCleanup(n, func(int) {}, 0)
	pool.Put(weak.Make(n))
	n[0] = relay() + uint64(runtime.Callers(0, make([]uintptr, 1)))
	runtime.Gosched()
	return pool.Get().(weak.Pointer[[4]uint64]).Value()[0] + unique.Make(n[0]).Value()
}

// churn allocates more than the SDK lends the runtime. Every piece must start as zeros, and be its own.
func churn() (sum uint64) {
	pieces := map[int][]byte{}
	for i := range 60 {
		piece := make([]byte, 1+i*401)
		sum += uint64(piece[0]) + uint64(piece[len(piece)-1])
		piece[0], piece[len(piece)-1], pieces[i] = byte(i), byte(i), piece
	}
	for i, piece := range pieces {
		sum += uint64(i * int(piece[0]) * int(piece[len(piece)-1]))
	}
	return sum
}

func act(_ sdk.Tx[Reply], r Request) (reply Reply, _ error) {
	say := func(numbers ...uint64) { reply.Numbers = append(reply.Numbers, numbers...) }
	switch calls++; r.Do {
	case "remember":
		say(calls, uint64(len(kept)), uint64(time.Now().UnixNano()), rand.Uint64())
	case "range":
		m := map[uint64]bool{}
		for i := range uint64(20) {
			m[i] = true
		}
		for k := range m {
			say(k)
		}
	case "nan":
		say(math.Float64bits(zero / zero))
	case "grow":
		kept = append(kept, make([]byte, 2<<20))
		say(uint64(kept[0][2<<20-1]))
		kept[0][2<<20-1] = 1
	case "climb":
		say(climb(30))
	case "rescue":
		say(rescue())
	case "relay":
		say(relay())
	case "churn":
		say(churn())
	case "meddle":
		say(meddle())
	case "panic":
		panic("the tariff has no such zone")
	case "deadlock":
		var m sync.Mutex
		m.Lock()
		m.Lock()
	case "stray":
		*(*uint64)(unsafe.Add(nil, 15<<20)) = 1
	case "spin":
		for {
			calls++
		}
	case "sleep":
		time.Sleep(time.Hour)
	case "collect":
		for {
			runtime.GC()
		}
	case "recurse":
		say(recurse(0))
	case "gulp":
		kept = append(kept, make([]byte, 100<<20))
	case "hoard":
		for {
			kept = append(kept, make([]byte, 1<<20))
		}
	}
	return reply, nil
}

// tally misbehaves in the midst of its work on records.
func tally(tx sdk.Tx[Reply], r Request) (Reply, error) {
	before, _ := tx.Get("tally")
	tx.Put("tally", &Reply{append(before.Numbers, uint64(len(before.Numbers)))})
	_, had := tx.Get("token")
	tx.Delete("token")
	_, err := act(tx, r)
	if !had {
		tx.Put("token", before)
	}
	after, _ := tx.Get("tally")
	return *after, err
}

func init() {
	sdk.Register(sdk.Rules[Reply]{
		Name: "unruly", Label: "v1", Layout: 1,
		Methods: []sdk.Method[Reply]{sdk.Write("act", "Misbehaves.", act), sdk.Write("tally", "Counts its calls.", tally)},
	})
}

func main() {}
