package transport

import (
	"testing"

	"example.com/rulebook/internal/cluster"
)

// listening reports each frame as "name: frame", and each loss as "lost name".
func listening(events chan string) Branches {
	return Branches{
		OnMessage: func(name string, frame []byte) { events <- name + ": " + string(frame) },
		OnLost:    func(name string) { events <- "lost " + name },
	}
}

func TestABranchCarriesFramesBothWays(t *testing.T) {
	w := newWorld(t, 1, true)
	atVoter, atObserver := make(chan string, 4), make(chan string, 4)
	expect := func(events chan string, want string) {
		t.Helper()
		if got := <-events; got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	l := listen(t)
	w.proxies[0].target.Store(l.Addr().String())
	voter := Start(Config{Book: cluster.NewBook(w.file), Self: 1, Listener: l, Credentials: w.credentials("r1", cluster.Voter), Children: listening(atVoter)})
	observer := Start(Config{Book: cluster.NewBook(w.file), Listener: listen(t), Credentials: w.credentials("o1", cluster.Observer), Parents: listening(atObserver)})
	defer observer.Close()

	observer.SendUp(w.file.Voter(1), []byte("plea"))
	expect(atVoter, "o1: plea")
	voter.SendDown("o1", []byte("offer"))
	expect(atObserver, "r1: offer")

	for name, a := range map[string]struct {
		role    cluster.Role
		from    int
		purpose string
	}{
		"an observer among the voters": {cluster.Observer, 0, ""},
		"an observer with a number":    {cluster.Observer, 1, branchPurpose},
		"an operator on a branch":      {cluster.Operator, 0, branchPurpose},
	} {
		if _, err := w.dialAs(w.credentials("o2", a.role), greeting{protocol, w.file.ID, a.from, 1, a.purpose}, 1); err == nil {
			t.Errorf("%s: admitted", name)
		}
	}

	voter.Close()
	expect(atObserver, "lost r1")
}
