package meter

import "testing"

// Clearing copies from the zeros that follow the marks, if there are enough of them. It must do just what a fill does.
func TestClearingIsLikeAnyFill(t *testing.T) {
	const zeros = PageSize - 2*PageSize/ChunkSize
	for _, value := range []uint32{0, 256} { // Only the low byte counts.
		for _, at := range []uint32{0, 100, PageSize, PageSize + 1} {
			body := new(buf).op(0).i32(0).i32(0xff).i32(PageSize).op(opPrefix, opMemoryFill-prefixed, 0)
			wasm := assemble(body.i32(at).i32(value).get(0).op(opPrefix, opMemoryFill-prefixed, 0).i64(0))
			m, err := Rewrite(wasm, 2)
			if err != nil {
				t.Fatal(err)
			}
			for _, size := range []uint64{0, 1, 3000, zeros, zeros + 1, PageSize, PageSize + 1} {
				compare(t, wasm, m, 100_000, size)
			}
		}
	}
}
