package tree

import (
	"reflect"
	"testing"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
)

// The tree's behaviour is tested in package sim.

var (
	up   = Up{Term: 3, Parcels: []byte("parcels"), Plea: &Plea{From: cluster.Replica{Name: "o1"}, Last: 7}}
	down = Down{
		After: 7, Seal: Seal{9, 3, [16]byte{1}}, Offer: &Offer{Fed: true, Stock: Stock{Path: []string{"a1"}}},
		Batches: []consensus.Batch{
			{Position: consensus.Position{Term: 2, Index: 8}, Data: []byte("batch")},
			{Position: consensus.Position{Term: 3, Index: 9}},
		},
	}
)

func TestMessagesSurviveTheirEncoding(t *testing.T) {
	if got, err := ParseUp(up.Marshal()); err != nil || !reflect.DeepEqual(got, up) {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := ParseDown(down.Marshal()); err != nil || !reflect.DeepEqual(got, down) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(up.Marshal())
	f.Add(down.Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		ParseUp(b)
		if d, err := ParseDown(b); err == nil && len(d.Batches) > len(b) {
			t.Errorf("%d batches from %d bytes", len(d.Batches), len(b))
		}
	})
}
