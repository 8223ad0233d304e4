package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
	"time"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// The plot's size. Events are labelled in rows above it.
const (
	plotWidth  = 1000
	plotHeight = 320
	rowHeight  = 16
	labelWidth = 130
)

type chart struct {
	Width, Height, Top, Bottom float64
	Waits, Times               []tick
	Curves                     []curve
	Marks                      []mark
	Snapshots                  []float64

	length  Seconds
	ceiling float64 // in milliseconds; the scale is logarithmic from 1
	rowEnds []float64
}

type tick struct {
	At    float64
	Label string
}

type curve struct{ Class, Points string }

type mark struct {
	Class, Label string
	X, Width, Y  float64
}

// WritePage writes an HTML page with the wait over time and every event marked.
func (r *Result) WritePage(w io.Writer) error {
	return page.Execute(w, map[string]any{"Result": r, "Verdict": r.verdict(), "Lines": r.lines(), "Chart": r.chart()})
}

func (r *Result) chart() *chart {
	c := &chart{Width: plotWidth, Height: plotHeight, length: r.Duration, ceiling: 100}
	for c.ceiling < min(time.Duration(r.Max).Seconds()*1000, 100_000) {
		c.ceiling *= 10
	}
	c.addTicks()
	c.addCurve("max", r.EachSecond, func(w Window) Millis { return w.Max })
	c.addCurve("p99", r.EachSecond, func(w Window) Millis { return w.WriteP99 })
	c.addCurve("p50", r.EachSecond, func(w Window) Millis { return w.P50 })
	c.addCurve("floor", r.EachSecond, func(w Window) Millis { return w.FloorP99 })
	for _, u := range r.Upgrades {
		c.addMark("upgrade", "upgrade "+u.Name, u.Submitted, u.Migrated)
	}
	for _, f := range r.Faults {
		c.addMark("fault", f.Fault+" "+f.Target, f.At, f.CaughtUp)
	}
	for _, at := range r.SnapshotsAt {
		c.Snapshots = append(c.Snapshots, c.x(at))
	}
	c.Top = float64(len(c.rowEnds)+1) * rowHeight
	c.Bottom = c.Top + plotHeight + 2*rowHeight
	return c
}

func (c *chart) x(at Seconds) float64 {
	return math.Round(float64(min(at, c.length))/float64(c.length)*plotWidth*10) / 10
}

func (c *chart) y(milliseconds float64) float64 {
	return math.Round((1-math.Log(min(max(milliseconds, 1), c.ceiling))/math.Log(c.ceiling))*plotHeight*10) / 10
}

func (c *chart) addTicks() {
	for decade := 1; float64(decade) <= c.ceiling; decade *= 10 {
		for _, wait := range []int{decade, 2 * decade, 5 * decade} {
			if float64(wait) <= c.ceiling {
				c.Waits = append(c.Waits, tick{c.y(float64(wait)), Count(wait) + " ms"})
			}
		}
	}
	step := 5 * time.Second
	for step*15 < time.Duration(c.length) {
		step *= 2
	}
	for at := time.Duration(0); Seconds(at) <= c.length; at += step {
		c.Times = append(c.Times, tick{c.x(Seconds(at)), fmt.Sprintf("%.0f s", at.Seconds())})
	}
}

func (c *chart) addCurve(class string, seconds []Window, wait func(Window) Millis) {
	var points strings.Builder
	for _, w := range seconds {
		if wait(w) > 0 {
			fmt.Fprintf(&points, "%v,%v ", c.x(w.At+Seconds(time.Second/2)), c.y(time.Duration(wait(w)).Seconds()*1000))
		}
	}
	c.Curves = append(c.Curves, curve{class, points.String()})
}

// addMark shades an event, and labels it in the first row that has room.
func (c *chart) addMark(class, label string, from, to Seconds) {
	x, row := c.x(from), 0
	for row < len(c.rowEnds) && c.rowEnds[row] > x {
		row++
	}
	if row == len(c.rowEnds) {
		c.rowEnds = append(c.rowEnds, 0)
	}
	c.rowEnds[row] = x + labelWidth
	c.Marks = append(c.Marks, mark{class, label, x, c.x(to) - x, -float64(row)*rowHeight - 6})
}
