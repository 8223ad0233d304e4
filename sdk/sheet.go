package sdk

import "reflect"

// A Sheet is a table of constants, such as prices, that an operator loads from a CSV file. It is a [Part].
//
// The file's first column is the key. T has a bool, a number or a string for each other column that the rules need.
// A sheet is empty until it is given rows, as by `rulebook upgrade --sheet NAME=FILE`.
type Sheet[T any] struct{ part *part }

// NewSheet makes a sheet.
func NewSheet[T any](name string) Sheet[T] {
	return Sheet[T]{&part{kind: sheetKind, name: name, value: reflect.TypeFor[T]()}}
}

// Get returns a copy of the row with this key, or an empty row and false if there is none.
func (s Sheet[T]) Get(key string) (row *T, found bool) {
	at, found := located(sheetRow(key, s.part.position()))
	return (*T)(at), found
}

// Longest is Get for the longest of the sheet's keys that key begins with.
func (s Sheet[T]) Longest(key string) (row *T, found bool) {
	at, found := located(sheetLongest(key, s.part.position()))
	return (*T)(at), found
}

func (s Sheet[T]) declare(m *module) { m.add(s.part) }
