package client

import (
	"sync/atomic"
	"time"
)

// clock tells the cluster's time, in nanoseconds. It needs no lock, since a busy program asks for it several times a call.
type clock struct {
	start   time.Time    // by the local clock
	atStart atomic.Int64 // the cluster's time then, or 0 until that is known
}

// set notes what the cluster's time was at a local one.
func (c *clock) set(cluster int64, local time.Time) {
	c.atStart.Store(cluster - int64(local.Sub(c.start)))
}

// hear takes a time that the cluster told at some moment between two local ones, of which the first may be unknown.
// It keeps an idea of the time that fits, since the message may have lain unread for long.
func (c *clock) hear(cluster int64, asked, heard time.Time) {
	if !c.known() || c.at(heard) < cluster || !asked.IsZero() && c.at(asked) > cluster {
		c.set(cluster, heard)
	}
}

func (c *clock) known() bool { return c.atStart.Load() != 0 }

func (c *clock) now() int64 { return c.atStart.Load() + int64(time.Since(c.start)) }

// at returns what the cluster's time was at a local one.
func (c *clock) at(local time.Time) int64 { return c.atStart.Load() + int64(local.Sub(c.start)) }
