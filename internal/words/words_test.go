package words

import (
	"math"
	"math/big"
	"testing"
)

func TestWords(t *testing.T) {
	for _, c := range []struct{ got, want string }{
		{Count(999), "999"},
		{Count(uint64(math.MaxUint64)), "18,446,744,073,709,551,615"},
		{Counted(1, "call"), "1 call"},
		{Counted(1000, "call"), "1,000 calls"},
		{Signed(nil), "0"},
		{Signed(big.NewInt(0)), "0"},
		{Signed(big.NewInt(-950_000)), "-950,000"},
		{Signed(big.NewInt(4_950_000)), "+4,950,000"},
		{Title("carrier", ""), "carrier"},
		{Title("carrier", "v2"), "carrier v2"},
	} {
		if c.got != c.want {
			t.Errorf("got %q, want %q", c.got, c.want)
		}
	}
}
