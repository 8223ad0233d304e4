//go:build !linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"time"
)

// usageOf asks ps, which knows the present size and not the peak. It returns
// zeros for a process that has ended.
func usageOf(pid int) Usage {
	output, _ := exec.Command("ps", "-o", "rss=", "-o", "time=", "-p", strconv.Itoa(pid)).Output()
	var kibibytes, minutes int64
	var seconds float64
	fmt.Sscanf(string(output), "%d %d:%f", &kibibytes, &minutes, &seconds)
	return Usage{time.Duration((float64(minutes)*60 + seconds) * float64(time.Second)), kibibytes << 10, kibibytes << 10}
}

func (*Cluster) pin(context.Context, Pinning) error {
	return errors.New("only Linux can pin a replica to cores")
}
