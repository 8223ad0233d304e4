package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"example.com/rulebook/client"
)

type timersCommand struct {
	Action string `arg:"" optional:"" enum:"show,stuck,pause,resume" default:"show" help:"One of ${enum}."`
	target
}

func (*timersCommand) Help() string {
	return `It counts the timers of each name, and says how far the background is behind. No call sees that lag, since a call first runs the due timers of the keys that it touches. The feed does.

"pause" stops only the background, until "resume", through restarts too. To stop a wrong timer altogether, upgrade with --repair.

"stuck" lists up to 1,000 timers that have failed, or that their version lacks. Each later version tries them again.

	rulebook timers
	rulebook timers stuck --json`
}

func (c *timersCommand) Run(ctx context.Context, out *output) error {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	switch c.Action {
	case "stuck":
		return listStuckTimers(ctx, cluster, out)
	case "pause":
		err = cluster.PauseTimers(ctx)
	case "resume":
		err = cluster.ResumeTimers(ctx)
	}
	if err != nil {
		return err
	}
	timers, err := cluster.Timers(ctx)
	if err != nil {
		return err
	}
	return out.result(timers, func(w io.Writer) { showTimers(w, &timers) })
}

func showTimers(w io.Writer, timers *client.Timers) {
	if fmt.Fprintln(w, timersSummary(timers)); len(timers.Timers) == 0 {
		return
	}
	fmt.Fprintln(w, "\nTIMER\tSET\tFAILED\tWAITING\tSTATE")
	for _, t := range timers.Timers {
		state := "in use"
		if t.Undeclared {
			state = "undeclared"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", t.Name, count(t.Set), count(t.Failed), count(t.Waiting), state)
	}
}

func timersSummary(timers *client.Timers) string {
	var set uint64
	for _, t := range timers.Timers {
		set += t.Set
	}
	pace := "on time"
	if lag := time.Duration(timers.LagSeconds) * time.Second; lag > 0 {
		pace = fmt.Sprintf("%v behind", lag)
	}
	if timers.Paused {
		pace += ", and paused until `rulebook timers resume`"
	}
	summary := fmt.Sprintf("Timers: %s set. The background is %s.", count(set), pace)
	if timers.RepairNeeded {
		summary += " Some are HELD since their repair was rolled back, and calls on their keys are refused until `rulebook upgrade RULES --repair`."
	}
	return summary
}

func listStuckTimers(ctx context.Context, cluster *client.Client, out *output) error {
	list, err := cluster.StuckTimers(ctx)
	if err != nil {
		return err
	}
	return out.result(list, func(w io.Writer) {
		out.say("%s of %s stuck timers are listed.", count(uint64(len(list.Stuck))), count(list.Total))
		if len(list.Stuck) > 0 {
			fmt.Fprintln(w, "KEY\tTIMER\tDUE\tWHY")
		}
		for _, t := range list.Stuck {
			why := "not in"
			if t.Failed {
				why = "failed under"
			}
			fmt.Fprintf(w, "%q\t%s\t%s\t%s version %d\n", t.Key, t.Timer, t.Due.Format(time.RFC3339), why, t.Version)
		}
	})
}
