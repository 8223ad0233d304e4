package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
	"example.com/rulebook/internal/server/servertest"
)

func TestResendsAreToldFromLostCommandsBeforeASnapshot(t *testing.T) {
	must := func(t *testing.T, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	config, err := client.Load(filepath.Join(servertest.Start(t, true, "a").Dir, "operator"))
	must(t, err)
	cluster, err := client.New(config)
	must(t, err)
	defer cluster.Close()
	var backup bytes.Buffer
	_, err = cluster.LatestIndex(t.Context()) // so the log below does not reach back to the first command
	must(t, err)
	err = cluster.Backup(t.Context(), "a1", &backup)
	must(t, err)

	// A sending is a copy of the one command, or a ping. Its times are in seconds.
	type sending struct {
		at, life, deadline int64
		ping               bool
		number             uint64 // in a sequence
		afterSnapshot      bool
	}
	const tooLong = 1 << 30
	later := sending{at: 5000, ping: true} // when every receipt has ended
	for name, c := range map[string]struct {
		kept, lost []sending
		want       string // places among the sendings, from 1
	}{
		"a resend of a kept command":                      {[]sending{{life: 300}}, []sending{{at: 9, life: 300}}, ""},
		"the same, once its receipt has ended":            {[]sending{{life: 300}}, []sending{{at: 9, life: 300}, later}, "2 perhaps a resend of 1"},
		"a resend of a lost command":                      {nil, []sending{{life: 300}, {at: 9, life: 300}}, "1"},
		"the same, with no receipt left":                  {nil, []sending{{life: 300}, {at: 9, life: 300}, later}, "1 perhaps a resend"},
		"a key that is used again":                        {nil, []sending{{life: 5}, {at: 200, life: 5}}, "1 perhaps a resend, 2"},
		"the same, with both receipts ended":              {nil, []sending{{life: 5}, {at: 200, life: 5}, later}, "1 perhaps a resend, 2 perhaps a resend"},
		"the same, just as the first has ended":           {nil, []sending{{life: 5}, {at: 7, life: 5}, later}, "1 perhaps a resend, 2 perhaps a resend of 1"},
		"the kept copy was refused":                       {[]sending{{life: tooLong}}, []sending{{at: 9, life: 300}}, "2"},
		"the first lost copy was refused":                 {nil, []sending{{life: tooLong}, {at: 9, life: 300}}, "2"},
		"the first lost copy was late":                    {nil, []sending{{at: 9, deadline: -5, life: 300}, {at: 10, life: 300}, later}, "2 perhaps a resend"},
		"a copy that ran after the snapshot":              {nil, []sending{{life: 300}, later, {at: 5001, life: 300, afterSnapshot: true}}, "1 perhaps a resend or later, 3"},
		"one that was refused there":                      {nil, []sending{{life: 300}, later, {at: 5001, life: tooLong, afterSnapshot: true}}, "1 perhaps a resend"},
		"a file's calls that were out of turn":            {nil, []sending{{number: 1}, {number: 3}, {number: 4}}, "1 perhaps a resend"},
		"the same, and then in turn":                      {nil, []sending{{number: 2}, {number: 3}, {number: 1}, {number: 2}, {number: 3}, {number: 2}}, "3 perhaps a resend, 4 perhaps a resend, 5 perhaps a resend"},
		"a call that ran before a resend of the kept one": {[]sending{{number: 1}}, []sending{{number: 2}, {number: 1}, {at: 9, deadline: -5, number: 2}}, "3 perhaps a resend of 1, 4 perhaps a resend"},
	} {
		t.Run(name, func(t *testing.T) {
			replay, err := node.OpenReplay(bytes.NewReader(backup.Bytes()))
			must(t, err)
			defer replay.Close()
			args, err := replay.Catalog().Active().Description.Find("add").Args.FromJSON(nil, []byte(`{"account": "ann", "amount": 1}`))
			must(t, err)
			began, before, at := replay.Machine().Time(), replay.Index(), replay.Position()
			log := &remoteLog{LogPart: client.LogPart{Base: at.Index, Kept: at.Index + uint64(len(c.kept))}}
			var batches []client.LogBatch
			for i, s := range append(c.kept, c.lost...) {
				now := began + s.at*int64(time.Second)
				cmd := command.Command{Body: command.Ping{}}
				if !s.ping {
					cmd = command.Command{ID: command.ID{1}, By: "shop", Deadline: now + (s.deadline+1)*int64(time.Second), Life: s.life * int64(time.Second), Sequence: s.number, Body: command.Call{Method: "add", Args: args}}
				}
				at.Index++
				data := wire.AppendParcel(wire.AppendBatchHeader(nil, now, wire.Seal{}), 1, uint64(i+1), wire.AppendSized(nil, cmd.Append(nil)))
				if !s.afterSnapshot {
					_, err := replay.Run([]consensus.Batch{{Position: at, Data: data}}, node.End, nil)
					must(t, err)
				}
				batches, log.Last = append(batches, client.LogBatch{LogPosition: client.LogPosition(at), Data: data}), client.LogPosition(at)
			}
			log.read = func(from uint64) (client.LogPart, error) {
				return client.LogPart{Batches: batches[from-log.Base-1:]}, nil
			}

			var report lostReport
			must(t, report.listBefore(replay, log))
			var markedBefore []bool
			for _, c := range report.Commands {
				markedBefore = append(markedBefore, c.PerhapsLater)
			}
			must(t, report.listAfter(replay, log))
			var listed []struct {
				Index   uint64
				Perhaps bool   `json:"perhaps_resend"`
				Earlier uint64 `json:"earlier_copy"`
			}
			text, err := json.Marshal(report.Commands)
			must(t, err)
			must(t, json.Unmarshal(text, &listed))
			var got []string
			for i, l := range listed {
				line := fmt.Sprint(l.Index - before)
				if l.Perhaps {
					line += " perhaps a resend"
				}
				if report.Commands[i].PerhapsLater && !markedBefore[i] {
					line += " or later"
				}
				if l.Earlier != 0 {
					line += fmt.Sprint(" of ", l.Earlier-before)
				}
				got = append(got, line)
			}
			if got := strings.Join(got, ", "); got != c.want {
				t.Errorf("it lists %q, want %q", got, c.want)
			}
		})
	}
}

func TestADroppedCallIsListedIfItsMethodEverWrote(t *testing.T) {
	writes := servertest.Start(t, false, "a").Replicas[0].Node.Catalog().Active()
	reads := *writes
	reads.Description = new(*writes.Description)
	reads.Description.Methods = slices.Clone(writes.Description.Methods)
	reads.Description.Find("add").ReadOnly = true
	call := command.Encode(command.Call{Method: "add"})
	for first, wrote := range map[*lifecycle.Version]bool{writes: true, &reads: false} {
		if listed := new(replica.LostCommand).Describe(&lifecycle.Catalog{Versions: []lifecycle.Version{*first, reads}}, call, nil); listed != wrote {
			t.Errorf("an earlier version wrote: %v, and the call is listed: %v", wrote, listed)
		}
	}
}
