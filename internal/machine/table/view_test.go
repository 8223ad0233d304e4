package table

import "io"

// Write gives w one partition at a time, so that a test can change the table between any two.
func (v *View) Write(w io.Writer) error {
	_, err := v.Pieces(1).WriteTo(w)
	return err
}
