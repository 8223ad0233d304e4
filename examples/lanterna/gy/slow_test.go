//go:build long

package main

import (
	"fmt"
	"net"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/internal/proof/story"
)

// TestCopiesThatWait runs the stories in which a copy of a request waits for a long time.
func TestCopiesThatWait(t *testing.T) {
	t.Parallel()
	var peer *diameter.Conn
	heard := make(chan string, 2)
	node := diameter.Node{Host: "smsc.lanterna.example", Realm: "lanterna.example"}
	tell(t, testscript.Params{Dir: "testdata/slow", Cmds: map[string]func(*testscript.TestScript, bool, []string){
		// connect ADDRESS opens a connection that stays.
		"connect": func(ts *testscript.TestScript, _ bool, args []string) {
			socket, err := net.Dial("tcp", args[0])
			ts.Check(err)
			peer, err = diameter.Open(t.Context(), socket, node, story.Patience)
			ts.Check(err)
		},
		// text ACCOUNT SESSION sends an event on it, and waits for nothing.
		"text": func(ts *testscript.TestScript, _ bool, args []string) {
			one := credit.Service{Label: credit.RatingGroup(uint32(charging.Events) + 1), Asks: true, Requested: charging.Amount(1, charging.Events)}
			peer.Send((&credit.Request{Session: args[1], Kind: charging.Event, Subscriber: args[0], Context: credit.SMS, Services: []credit.Service{one}}).Message(node))
			go func() {
				peer.Run(func(m *diameter.Message) { heard <- fmt.Sprint("result ", credit.ReadAnswer(m).Result) })
				heard <- "closed"
			}()
		},
		// hear prints what became of that event.
		"hear": func(ts *testscript.TestScript, _ bool, _ []string) { fmt.Fprintln(ts.Stdout(), <-heard) },
	}})
}
