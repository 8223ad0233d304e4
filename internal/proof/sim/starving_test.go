package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica"
)

// Others' large commands always arrive first, and take all the 32 MiB that the front door lets in. A client gives up after ten seconds.
func TestAFullReplicaAnswersAFirstCommand(t *testing.T) {
	t.Parallel()
	w := newWorld(rules(t), rand.New(rand.NewPCG(1, 1)), 1, tracer())
	w.weather = fairWeather
	err := w.play(replica.DefaultSizes(), func() {
		w.call("open", args{Amount: accounts}, func() {})
		w.runFor(3 * time.Second)
		door := w.machines[1].boot.replica
		large := command.Encode(command.Call{Method: "nothing", Args: make([]byte, 64<<10)})
		for range 9 {
			for range 512 {
				door.Submit(large, func(machine.Receipt, error) {})
			}
			var answered bool
			read := w.newCall("balance", args{From: "1"}).Append(nil)
			door.Submit(read, func(r machine.Receipt, err error) { answered = err == nil && r.Index != 0 })
			if !w.runUntil(10*time.Second, func() bool { return answered }) {
				t.Fatal("a first command got no answer")
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
