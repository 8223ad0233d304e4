package server

import (
	"strings"
	"testing"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
)

// A client takes any list of another era. So a replica that an override has left behind must not give a new client the list with which it once served.
func TestOnlyAClientThatWasServedIsToldTheVoters(t *testing.T) {
	file := cluster.File{Replicas: []cluster.Replica{{Name: "a1"}, {Name: "b1"}}}
	book, list := cluster.NewBook(file), file.Voters()
	book.Serve(new(""))
	early, late := herald{book: book}, herald{book: book}
	early.tell()

	list.Changes, list.Members[0].Stage = 1, voters.Leaving
	book.Follow(list)
	book.Serve(nil)
	if early.tell() == "" {
		t.Error("a client is not told of the last change that its replica served with")
	}
	if told := late.tell(); told != "" {
		t.Errorf("a replica that does not serve tells a new client %s", told)
	}
	if book.Serve(new("")); late.tell() == "" {
		t.Error("it is not told once the replica serves again")
	}
}

func TestAClientIsToldThatAnOverrideLostEveryChange(t *testing.T) {
	book := cluster.NewBook(cluster.File{Replicas: []cluster.Replica{{Name: "a1"}}, Revision: voters.Revision{Era: 1}})
	book.Serve(new(""))
	if told := (&herald{book: book}).tell(); !strings.HasPrefix(told, `{"members":`) {
		t.Errorf("it is told %q, and not the first voters without a revision", told)
	}
}
