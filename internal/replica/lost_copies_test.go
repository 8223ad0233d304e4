package replica

import (
	"testing"
	"time"

	"example.com/rulebook/internal/machine/command"
)

func TestASuccessorsResendIsKnownForOne(t *testing.T) {
	for _, sequence := range []uint64{0, 1} {
		sentBy := func(name string) []byte {
			return (&command.Command{ID: command.ID{1}, Sequence: sequence, By: name, Deadline: int64(time.Minute), Body: command.Call{Method: "add"}}).Append(nil)
		}
		copies, lost := Copies{Whole: true}, LostCommand{Index: 2, Time: time.Unix(1, 0)}
		copies.Expect(sentBy("shop+2"))
		copies.Kept(1, 0, sentBy("shop"))
		if copies.Lost(&lost, sentBy("shop+2")) && lost.EarlierCopy != 1 {
			t.Errorf("it is listed as %+v", lost)
		}
	}
}

// A batch may be stamped earlier than the one before it, as after a change of leader.
func TestALostCommandHasTheTimeAtWhichItRan(t *testing.T) {
	var copies Copies
	ping, lost := command.Encode(command.Ping{}), LostCommand{Time: time.Unix(0, 300)}
	copies.Kept(1, 1000, ping)
	if copies.Lost(&lost, ping); lost.Time.UnixNano() != 1000 {
		t.Errorf("its time is %d", lost.Time.UnixNano())
	}
}
