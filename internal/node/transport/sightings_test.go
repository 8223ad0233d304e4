package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// tellOfObservers has r2 knock at r1 with some addresses.
func (w *world) tellOfObservers(addresses map[string]string) {
	conn, err := net.Dial("tcp", w.file.Voter(1).Peer)
	check(w.t, err)
	defer conn.Close()
	g := introduction{greeting: greeting{protocol, w.file.ID, 2, 1, knockPurpose}}
	_, err = greet(tls.Client(conn, w.credentials("r2", cluster.Voter).ClientTLS("r1")), hello{g, addresses})
	check(w.t, err)
}

func TestNoAddressesOfObserversMakeAGreetingTooLarge(t *testing.T) {
	for _, letter := range []string{"x", "<", "\x01"} {
		w, addresses := newWorld(t, 2, true), map[string]string{}
		one := w.start(1)
		for i := range 100 {
			for j := range 2 {
				addresses[fmt.Sprintf("o%062d", 2*i+j)] = strings.Repeat(letter, 126) + ":1"
			}
			w.tellOfObservers(addresses)
			clear(addresses)
		}
		var sent strings.Builder
		check(t, writeJSON(&sent, hello{Observers: one.sightingsFor(w.file.Voter(2))}))
		if sent.Len() > 40<<10 { // the rest is for the list of voters
			t.Errorf("hosts made of %q take %d bytes of a greeting", letter, sent.Len())
		}
	}
}

func TestOnlyAVoterTellsOfObservers(t *testing.T) {
	for stage, want := range map[voters.Stage]int{voters.Learner: 0, voters.Voter: 1} {
		w := newWorld(t, 2, true)
		book := w.start(1).config.Book
		book.Follow(w.stages(1, voters.Voter, stage))
		if w.tellOfObservers(map[string]string{"o1": "[fe80::1%eth0]:1"}); len(book.Observers.All()) != want {
			t.Errorf("the word of a %s left the observers %v", stage, book.Observers.All())
		}
	}
}

func TestAnObserverThatComesItselfFindsRoom(t *testing.T) {
	var s cluster.Sightings
	for i := range 5000 {
		s.Hear(map[string]string{fmt.Sprint("junk", i): "nowhere:1"})
	}
	full := len(s.All())
	if s.See("o1", "o1.example:1"); s.All()["o1"] == "" || len(s.All()) != full {
		t.Errorf("it is known at %q, among %d", s.All()["o1"], len(s.All()))
	}
}
