package table

import "io"

// A Piece is some of the bytes of a view. Several goroutines may each fill one at a time.
type Piece struct {
	// Fill appends the piece's bytes to dst.
	Fill func(dst []byte) ([]byte, error)
	// Done follows Fill, in the pieces' order, on the goroutine that asks for them. It lets go of what the piece has read.
	Done func() error
}

// Pieces returns the next piece of a view, and io.EOF after the last. Any other error, here or from a piece, makes them all useless.
type Pieces func() (Piece, error)

// PieceOf returns a piece that has nothing to let go of.
func PieceOf(fill func(dst []byte) ([]byte, error)) Piece {
	return Piece{fill, func() error { return nil }}
}

// WriteTo fills and writes the pieces one by one.
func (next Pieces) WriteTo(w io.Writer) (written int64, err error) {
	var buffer []byte
	for {
		piece, err := next()
		if err == io.EOF {
			return written, nil
		} else if err != nil {
			return written, err
		}
		if buffer, err = piece.Fill(buffer[:0]); err != nil {
			return written, err
		}
		if err := piece.Done(); err != nil {
			return written, err
		}
		n, err := w.Write(buffer)
		written += int64(n)
		if err != nil {
			return written, err
		}
	}
}
