package tree

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
)

// The tree's behaviour is tested in package sim.

var (
	up   = Up{Term: 3, Parcels: []byte("parcels"), Subscription: &Subscription{From: cluster.Replica{Name: "o1"}, Last: 7}}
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

func TestAnObserverCanSayOnlySoMuch(t *testing.T) {
	name, address := strings.Repeat("o", 63), strings.Repeat("h", 253)+":65535"
	longest := Up{
		Term: 1, Parcels: make([]byte, 4<<20), Aside: []byte(`{"inquiry":{"First":18446744073709551615,"Last":18446744073709551615}}`),
		Subscription: &Subscription{From: cluster.Replica{Name: name, Site: name, Client: address, Peer: address}},
	}
	if _, err := ParseUp(longest.Marshal()); err != nil {
		t.Errorf("an honest message got %v", err)
	}
	for what, u := range map[string]Up{
		"testimony":  {Aside: []byte(`{"testimony":[` + strings.Repeat("{},", mostUpRare) + `{}]}`)},
		"an address": {Subscription: &Subscription{From: cluster.Replica{Client: strings.Repeat("h", mostUpRare)}}},
		"parcels":    {Term: 1, Parcels: make([]byte, mostUpBytes)},
	} {
		if _, err := ParseUp(u.Marshal()); err != errOversized {
			t.Errorf("%s without end got %v", what, err)
		}
	}
}

// FuzzParse checks that whatever is accepted means the same once it is encoded again.
func FuzzParse(f *testing.F) {
	f.Add(up.Marshal())
	f.Add(down.Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		if u, err := ParseUp(b); err == nil {
			again, err := ParseUp(u.Marshal()) // which may be too large, since it writes out every field
			if err != errOversized && (err != nil || !bytes.Equal(again.Marshal(), u.Marshal()) || again.Term != u.Term || !bytes.Equal(again.Parcels, u.Parcels)) {
				t.Errorf("%+v came back as %+v, %v", u, again, err)
			}
		}
		if d, err := ParseDown(b); err == nil {
			if len(d.Batches) > len(b) {
				t.Errorf("%d batches from %d bytes", len(d.Batches), len(b))
			}
			if again, err := ParseDown(d.Marshal()); err != nil || !bytes.Equal(again.Marshal(), d.Marshal()) || !reflect.DeepEqual(again.Batches, d.Batches) {
				t.Errorf("%+v came back as %+v, %v", d, again, err)
			}
		}
	})
}
