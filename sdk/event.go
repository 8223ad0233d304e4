package sdk

import (
	"reflect"
	"unsafe"
)

// An Event is a kind of notice for the feed, whose values have the type T. It is a [Part].
type Event[T any] struct{ part *part }

// NewEvent makes an event.
func NewEvent[T any](name string) Event[T] {
	return Event[T]{&part{kind: eventKind, name: name, value: reflect.TypeFor[T]()}}
}

// Emit publishes a value, as it is now, under the entry's key. It commits with the writes, and is dropped with them.
func (v Event[T]) Emit(e Entry, event *T) {
	if event == nil {
		panic("sdk: Emit of a nil event")
	}
	emit(e.key, v.part.position(), unsafe.Pointer(event))
}

func (v Event[T]) declare(m *module) { m.add(v.part) }
