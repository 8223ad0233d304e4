// Nested keeps lists of lists, which take far more room in memory than when they are stored.
package main

import "example.com/rulebook/sdk"

type (
	Inner struct {
		Items []struct{ A, B, C, D, E, F, G, H int64 }
	}
	Record struct{ Lists []Inner }
	Size   struct{ Lists int64 }
)

func init() {
	sdk.Register(sdk.Rules[Record]{Name: "nested", Layout: 1, Methods: []sdk.Method[Record]{
		sdk.Write("make", "Stores so many empty lists.", func(tx sdk.Tx[Record], s Size) (Size, error) {
			tx.Put("r", &Record{make([]Inner, s.Lists)})
			return s, nil
		}),
		sdk.Read("count", "Reads the record, whatever its arguments hold.", func(view sdk.View[Record], _ Record) (Size, error) {
			r, _ := view.Get("r")
			return Size{int64(len(r.Lists))}, nil
		}),
	}})
}

func main() {}
