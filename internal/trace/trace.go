// Package trace is a trial: each process notes its slow work in a file, for digest.py.
package trace

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var out *os.File
var who string

func init() {
	dir := "/tmp/tail4/trace"
	who = "drill"
	if i := slices.Index(os.Args, "--dir"); i > 0 && slices.Contains(os.Args, "serve") {
		who = filepath.Base(os.Args[i+1])
	}
	f, err := os.Create(filepath.Join(dir, fmt.Sprint(who, ".", os.Getpid())))
	if err != nil {
		return
	}
	out = f
	go func() {
		s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
		var n uint64
		var dirty int
		var short bool
		var cpu float64
		var last syscall.Rusage
		for i := 0; ; i++ {
			t := time.Now()
			time.Sleep(10 * time.Millisecond)
			Over("stall", t.Add(10*time.Millisecond), 8)
			if k := Knob(1); k != short && who != "drill" {
				short = k
				tasks, _ := os.ReadDir("/proc/self/task")
				for _, task := range tasks {
					var id int
					fmt.Sscan(task.Name(), &id)
					a := unix.SchedAttr{}
					if k {
						a.Runtime = 100_000
					}
					if unix.SchedSetAttr(id, &a, 0) != nil {
						Note("ERR", t, t, 0)
					}
				}
			}
			if i%10 != 0 {
				continue
			}
			if who == "a1" {
				text, _ := os.ReadFile("/proc/meminfo")
				_, rest, _ := strings.Cut(string(text), "Dirty:")
				was := dirty
				if fmt.Sscan(rest, &dirty); was-dirty > 12<<10 {
					Note("WB", t.Add(-100*time.Millisecond), t.Add(10*time.Millisecond), float64((was-dirty)>>10))
				}
				if p := os.Getenv("TRACE_HEAP"); p != "" && i%200 == 0 {
					f, _ := os.Create(fmt.Sprint(p, i/200))
					pprof.WriteHeapProfile(f)
					f.Close()
				}
			}
			var u syscall.Rusage
			syscall.Getrusage(0, &u)
			if u.Minflt-last.Minflt > 1500 {
				Note("flt", t.Add(-100*time.Millisecond), t, float64(u.Minflt-last.Minflt)/1000)
			}
			last = u
			if metrics.Read(s); s[0].Value.Uint64() != n {
				var g debug.GCStats
				debug.ReadGCStats(&g)
				c := s[1].Value.Float64() - cpu
				n, cpu = s[0].Value.Uint64(), cpu+c
				Note("gc", g.LastGC.Add(-time.Duration(2*c*1e9)/time.Duration(runtime.GOMAXPROCS(0))), g.LastGC, c*1000)
				Note("scan", t, t, float64(s[3].Value.Uint64()>>20))
				Note("live", t, t, float64(s[2].Value.Uint64()>>20))
			}
		}
	}()
}

var knobs = os.Getenv("TRACE_KNOBS") != ""

// Knob goes through every setting of three switches, 400 ms at a time.
func Knob(bit int) bool { return knobs && time.Now().UnixMilli()/400>>bit&1 == 1 }

func Note(what string, from, to time.Time, value float64) {
	if out != nil {
		fmt.Fprintf(out, "%s %d %d %.0f\n", what, from.UnixMilli(), to.UnixMilli(), value)
	}
}

func Over(what string, from time.Time, ms float64) {
	if took := time.Since(from).Seconds() * 1000; took >= ms {
		Note(what, from, time.Now(), took)
	}
}
