package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// The two commands here deal with a replica whose history an override has left behind.

type lostCommand struct {
	Replica string `arg:"" help:"The name of a replica that has halted with a contradicting history."`
	target
}

func (*lostCommand) Help() string {
	return `After a mistaken "rulebook vouch", a replica may return with commands that the cluster's new history lacks. It halts and keeps them. This lists those that could change something, in order, with their callers, arguments and outcomes. It changes nothing.

It replays the replica's log on this machine, which takes as much memory as the records take in a replica. A command that is older than the replica's snapshot cannot be replayed, and is listed without an outcome. It is marked if it may only have been a resend: look for its earlier copy before you repeat it. Ask every such replica, since one may hold more than another.

	rulebook lost a1 --credentials prod/operator --json > lost.json`
}

type lostReport struct {
	Replica string `json:"replica"`
	History string `json:"history"`
	// The log shows the lost indexes from First to Last. If it is not Complete, it has been trimmed, and earlier ones may be lost too.
	First    uint64                `json:"first_index"`
	Last     uint64                `json:"last_index"`
	Complete bool                  `json:"complete"`
	Commands []replica.LostCommand `json:"commands"`

	copies replica.Copies // among the commands before the snapshot
}

func (c *lostCommand) Run(ctx context.Context, out *output) error {
	config, _, own, err := c.findParted(ctx, c.Replica)
	if err != nil {
		return err
	}
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	defer cluster.Close()
	report := lostReport{Replica: c.Replica, History: own.History, Commands: []replica.LostCommand{}}
	out.say("replaying the log of replica %s", c.Replica)
	err = replayDisk(ctx, cluster, c.Replica, func(replay *node.Replay, log *remoteLog) error {
		if err := report.listBefore(replay, log); err != nil {
			return err
		}
		return report.listAfter(replay, log)
	})
	if err != nil {
		return err
	}
	return out.result(report, report.show)
}

// listBefore lists the lost commands that are already in the snapshot. It finds their indexes by counting back from that.
func (r *lostReport) listBefore(replay *node.Replay, log *remoteLog) error {
	snapshot := replay.Position().Index
	r.Complete, r.First = log.Kept >= log.Base && snapshot <= log.Last.Index, replay.Index()+1
	if snapshot > log.Last.Index || snapshot <= log.Kept {
		return nil
	}
	parting := max(log.Kept, log.Base)
	each := func(after, last uint64, f func(time int64, command []byte)) error {
		return log.each(after+1, last, func(b consensus.Batch) error {
			var contents wire.Batch
			err := contents.Parse(b.Data)
			for _, command := range contents.Commands {
				f(contents.Time, command)
			}
			return err
		})
	}
	copies := &r.copies
	copies.Receipts = replay.Machine()
	if err := each(parting, snapshot, func(_ int64, command []byte) { r.First--; copies.Expect(command) }); err != nil {
		return err
	}
	index := r.First
	if err := each(log.Base, parting, func(int64, []byte) { index-- }); err != nil {
		return err
	}
	copies.Whole = index == 1
	return each(log.Base, snapshot, func(time int64, command []byte) {
		if lost := (replica.LostCommand{Index: index, Time: api.Time(time), Final: true}); index < r.First {
			copies.Kept(index, time, command)
		} else if copies.Lost(&lost, command) {
			r.add(replay.Catalog(), command, lost, nil)
		}
		index++
	})
}

// listAfter replays the rest of the log, and lists what is lost of that.
func (r *lostReport) listAfter(replay *node.Replay, log *remoteLog) error {
	err := log.each(replay.Position().Index+1, log.Last.Index, func(b consensus.Batch) error {
		index := replay.Index()
		_, err := replay.Run([]consensus.Batch{b}, node.End, func(command []byte, receipt *machine.Receipt) {
			switch index++; {
			case b.Index <= log.Kept:
				r.First = index + 1
			case receipt.Index == index && receipt.Outcome < machine.Refused: // it ran, and was no resend
				r.markRanLater(r.copies.RanAfter(command))
				r.add(replay.Catalog(), command, replica.LostCommand{Index: index, Time: api.Time(receipt.Time), Final: b.Index <= log.Commit}, receipt)
			}
		})
		return err
	})
	r.Last = replay.Index()
	return err
}

func (r *lostReport) markRanLater(indexes []uint64) {
	for _, index := range indexes {
		at, listed := slices.BinarySearchFunc(r.Commands, index, func(c replica.LostCommand, index uint64) int { return cmp.Compare(c.Index, index) })
		if listed {
			r.Commands[at].PerhapsLater = true
		}
	}
}

func (r *lostReport) add(catalog *lifecycle.Catalog, encoded []byte, lost replica.LostCommand, receipt *machine.Receipt) {
	if lost.Describe(catalog, encoded, receipt) {
		r.Commands = append(r.Commands, lost)
	}
}

func (r *lostReport) show(w io.Writer) {
	fmt.Fprintf(w, "Replica %s holds history %s through index %s. The cluster has lost it from index %s on.\n", r.Replica, r.History, count(r.Last), count(r.First))
	if !r.Complete {
		fmt.Fprintln(w, "The log goes back no further, so earlier commands may be lost too. `rulebook salvage --from` saves the state that they led to.")
	}
	fmt.Fprintf(w, "Leaving out reads, that is %s.\n", counted(uint64(len(r.Commands)), "command"))
	if len(r.Commands) == 0 {
		return
	}
	fmt.Fprintln(w, "\nINDEX\tTIME\tCALLER\tOUTCOME\tCOMMAND")
	for _, c := range r.Commands {
		outcome := cmp.Or(c.Outcome, "not replayed")
		if !c.Final {
			outcome += ", perhaps unanswered"
		}
		if c.EarlierCopy != 0 {
			outcome += ", perhaps a resend of " + count(c.EarlierCopy)
		} else if c.PerhapsResend {
			outcome += ", perhaps a resend"
		}
		if c.PerhapsLater {
			outcome += ", perhaps ran later"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s %s\n", count(c.Index), c.Time.Format("2006-01-02T15:04:05.000Z07:00"), c.Caller, outcome, cmp.Or(c.Method, c.Kind), c.Args)
	}
}

// findParted returns the status of a replica that has halted with a contradicting history.
func (t *target) findParted(ctx context.Context, name string) (client.Config, roster, *client.Status, error) {
	config, members, err := t.survey(ctx)
	if err == nil && !slices.Contains(members.names(), name) {
		config, members, err = withLearners(ctx, config, members)
	}
	if err != nil {
		return config, nil, nil, err
	}
	m, err := members.find(name)
	if err == nil && !m.Status.Parted {
		err = fmt.Errorf("replica %s holds nothing that the cluster's history is known to contradict: see `rulebook status`", name)
	}
	return config, members, m.Status, err
}

// shareAHistory reports whether a majority of the voters have the same history on their disks, and have not parted.
func (r roster) shareAHistory() bool {
	holders := map[string]int{}
	for _, m := range r.voters() {
		if s := m.Status; s != nil && !s.Blank && !s.Parted {
			if holders[s.History]++; holders[s.History] > len(r.voters())/2 {
				return true
			}
		}
	}
	return false
}

type rejoinCommand struct {
	Replica string `arg:"" help:"The name of a replica that has halted with a contradicting history."`
	consent
	target
}

func (*rejoinCommand) Help() string {
	return `The replica moves its log and its snapshot into a folder on its own disk, and copies the cluster's state. Nothing is deleted, but "rulebook lost" can no longer list what it held, so run that first. Names that were revoked only in a voter's lost history are revoked again. It is refused unless a majority of the voters holds one history.

	rulebook rejoin a1 --credentials prod/operator`
}

func (c *rejoinCommand) Run(ctx context.Context, out *output) error {
	config, members, own, err := c.findParted(ctx, c.Replica)
	if err != nil {
		return err
	}
	if !members.shareAHistory() {
		return errors.New("nothing was changed, since no majority of the voters is within reach and holds one history, so the replica would have none to copy. " +
			"Start the missing voters. If the disks are of rival histories, choose one with `rulebook salvage --from`, and restore that")
	}
	if lead := members.lead(); lead.is(status.Serving) && own.Role != status.Observer && len(lead.Status.Voters.Members) > 0 {
		if m, number := lead.Status.Voters.Find(c.Replica); number == 0 || m.Stage == voters.Removed {
			return fmt.Errorf("nothing was changed, since %s is no member in the cluster's history. Save what it holds with `rulebook lost` or `rulebook salvage --from`, and stop it. "+
				"To use its machine again, see `rulebook voters add --help`", c.Replica)
		}
	}
	out.say("Replica %s will set history %s aside, and copy the cluster's state.", c.Replica, own.History)
	if err := c.confirm(ctx, fmt.Sprintf("Have you saved the output of `rulebook lost %s`?", c.Replica)); err != nil {
		return err
	}
	serves := members.lead().is(status.Serving) // otherwise it may need this replica to do so
	if serves {
		if err := c.keepRevocations(ctx, out, config, members, own); err != nil {
			return fmt.Errorf("%s has not rejoined, since %w", c.Replica, err)
		}
	}
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	folder, err := cluster.Rejoin(ctx, c.Replica)
	if cluster.Close(); err != nil {
		return err
	}
	out.say("its old data goes to %s, on its machine", folder)
	if !serves {
		if err := c.keepRevocations(ctx, out, config, members, own); err != nil {
			return fmt.Errorf("that was done, but %w", err)
		}
	}
	for deadline := time.Now().Add(config.Timeout); time.Now().Before(deadline) && pause(ctx, pollEvery) == nil; {
		later, err := poll(ctx, config)
		if err != nil {
			return err
		}
		for i := range later {
			later[i].learner = members[i].learner
		}
		if m, _ := later.find(c.Replica); m.is(status.Serving) {
			return out.result(later.report(), later.show)
		}
	}
	return errors.New("that was done, but the replica does not serve yet. A large state takes a while to copy: watch `rulebook status`")
}
