package pages

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
)

// Each goroutine keeps a few chains, and replaces them at random. A page that two were given would spoil one.
func TestStocksShareNoPageAndLoseNone(t *testing.T) {
	for _, above := range []Addr{0, 64<<30 - 100<<10} {
		p := NewPoolAbove(above)
		var all sync.WaitGroup
		for owner := range 4 {
			all.Go(func() { churn(t, p, byte(owner)) })
		}
		all.Wait()
		free, used := map[ID]bool{}, p.Bytes()
		for id := p.Take(); p.Bytes() == used; id = p.Take() {
			if free[id] {
				t.Fatalf("page %d was free twice", id)
			}
			free[id] = true
		}
		if got := uint64(len(free) * pageBytes); got != used {
			t.Errorf("%d bytes are free, of %d", got, used)
		}
		p.Release()
	}
}

func churn(t *testing.T, p *Pool, owner byte) {
	var stock Stock
	var chains [3]Chain
	var contents [len(chains)][]byte
	source := rand.NewChaCha8([32]byte{owner})
	random := rand.New(source)
	for range 100 {
		i := random.IntN(len(chains))
		if want := contents[i]; want != nil && !bytes.Equal(p.Copy(nil, chains[i].Start(), len(want)), want) {
			t.Error("a chain has changed")
		}
		p.Free(chains[i].Pages)
		chains[i], contents[i] = Chain{}, make([]byte, 1+random.IntN(2*mostStocked*Size))
		source.Read(contents[i])
		p.AppendFrom(&stock, &chains[i], contents[i])
	}
	var rest List
	for _, c := range chains {
		p.Join(&rest, c.Pages)
	}
	p.Free(rest)
	p.Return(&stock)
}

func TestASlotHoldsAnyAddress(t *testing.T) {
	for _, a := range []Addr{Unit, 64<<30 - Unit, 64 << 30, 1 << 40, MaxBytes - Unit} {
		for _, hash := range []uint32{0, 0x12345678, 0xffffffff} {
			if s := NewSlot(hash, a); s.Addr() != a || s.Hash() != hash&^0x3f {
				t.Errorf("the slot of %x and %x has %x and %x", hash, a, s.Hash(), s.Addr())
			}
		}
	}
}
