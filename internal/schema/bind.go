package schema

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"

	"example.com/rulebook/internal/schema/snake"
)

// ErrNotStruct is wrapped by the error of a Marshal that was given anything else.
var ErrNotStruct = errors.New("is not a struct, or a pointer to one")

// Marshal appends the wire form of v, a Go struct or a pointer to one, matching fields by JSON name.
// A field that only t has is zero. A field that only v has must be zero, so that nothing is lost unseen.
func (t *Type) Marshal(dst []byte, v any) ([]byte, error) {
	value := reflect.Indirect(reflect.ValueOf(v))
	if value.Kind() != reflect.Struct {
		return nil, fmt.Errorf("a %T %w", v, ErrNotStruct)
	}
	b, err := t.binding(value.Type())
	if err != nil {
		return nil, err
	}
	return b.marshal(dst, value)
}

// Unmarshal replaces the Go struct that v points to with wire bytes, matching fields by JSON name.
// A field that only t has is skipped, and one that only v has is zero. v keeps no reference to wire.
func (t *Type) Unmarshal(wire []byte, v any) error {
	value := reflect.Indirect(reflect.ValueOf(v))
	if value.Kind() != reflect.Struct || !value.CanSet() {
		return fmt.Errorf("a %T is not a pointer to a struct", v)
	}
	b, err := t.binding(value.Type())
	if err != nil {
		return err
	}
	value.SetZero()
	return b.unmarshal(item{chunk: wire}, value)
}

// A binding matches a type that is no list with a Go type.
type binding struct {
	*Type
	bound []goField // one for each of the Fields; index is nil where Go has none
	extra []goField // the Go fields that are not among them
}

type goField struct {
	name   string
	index  []int
	goType reflect.Type
	item   *binding
}

func (t *Type) binding(goType reflect.Type) (*binding, error) {
	if b, ok := t.bindings.Load(goType); ok {
		return b.(*binding), nil
	}
	b, err := t.bind(goType)
	if err == nil {
		t.bindings.Store(goType, b)
	}
	return b, err
}

func (t *Type) bind(goType reflect.Type) (*binding, error) {
	if !t.holds(goType) {
		return nil, t.mismatch(goType)
	}
	b := &binding{Type: t, bound: make([]goField, len(t.Fields))}
	if t.Kind != Struct {
		return b, nil
	}
	for _, g := range goFields(goType, nil) {
		if f := goType.FieldByIndex(g.index); !f.IsExported() || f.Anonymous && f.Type.Kind() == reflect.Pointer && hasExportedFields(f.Type) {
			return nil, fmt.Errorf("%s embeds %s, whose fields would be lost: embed it by value, and with no name in its tag", goType, f.Type)
		}
		i := t.field(g.name)
		if i < 0 {
			b.extra = append(b.extra, g)
			continue
		}
		if b.bound[i].index != nil {
			return nil, inField(g.name, fmt.Errorf("names two fields of %s", goType))
		}
		fieldType, itemType := t.Fields[i].Type, g.goType
		if fieldType.Kind.list() {
			if !fieldType.holds(g.goType) {
				return nil, inField(g.name, fieldType.mismatch(g.goType))
			}
			itemType = g.goType.Elem()
		}
		var err error
		if g.item, err = fieldType.item().bind(itemType); err != nil {
			return nil, inField(g.name, err)
		}
		b.bound[i] = g
	}
	return b, nil
}

// holds reports whether goType is the same sort of thing as t. Widths and lengths are checked for each value.
func (t *Type) holds(goType reflect.Type) bool {
	switch k := goType.Kind(); {
	case t.Kind.signed() || t.Kind.unsigned():
		return reflect.Int <= k && k <= reflect.Uint64
	case t.Kind.list():
		return k == reflect.Slice || k == reflect.Array
	case t.Kind == Bytes:
		return k == reflect.Slice && goType.Elem().Kind() == reflect.Uint8
	default:
		return k.String() == t.Kind.String()
	}
}

func (t *Type) mismatch(goType reflect.Type) error {
	return fmt.Errorf("is %s in the rules and %s in Go", t.Kind, goType)
}

// goFields lists a Go struct's fields under the names that the SDK would give them.
func goFields(goType reflect.Type, parent []int) (fields []goField) {
	for i := range goType.NumField() {
		f := goType.Field(i)
		name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		index := append(slices.Clone(parent), i)
		switch {
		case name == "" && f.Anonymous && f.Type.Kind() == reflect.Struct:
			fields = append(fields, goFields(f.Type, index)...)
		case name == "-" || !f.IsExported() && !(f.Anonymous && hasExportedFields(f.Type)):
		case name == "":
			fields = append(fields, goField{name: snake.Case(f.Name), index: index, goType: f.Type})
		default:
			fields = append(fields, goField{name: name, index: index, goType: f.Type})
		}
	}
	return fields
}

// hasExportedFields reports whether encoding/json might find any in a struct, or behind a pointer to one.
func hasExportedFields(goType reflect.Type) bool {
	if goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	return goType.Kind() == reflect.Struct && slices.ContainsFunc(reflect.VisibleFields(goType), reflect.StructField.IsExported)
}

// marshal appends the bare bytes of one item.
func (b *binding) marshal(dst []byte, v reflect.Value) ([]byte, error) {
	switch b.Kind {
	case Struct:
		return b.marshalStruct(dst, v)
	case String:
		return append(dst, v.String()...), nil
	case Bytes:
		return append(dst, v.Bytes()...), nil
	case Bool:
		return b.appendScalar(dst, boolScalar(v.Bool())), nil
	case Float64:
		return b.appendScalar(dst, math.Float64bits(v.Float())), nil
	}
	var u uint64
	if v.CanInt() {
		u = uint64(v.Int())
	} else {
		u = v.Uint()
	}
	signLost := v.CanInt() != b.Kind.signed() && int64(u) < 0
	if b.Kind.signed() {
		u = zigzag(int64(u))
	}
	if signLost || u > b.limit {
		return nil, b.expected()
	}
	return b.appendScalar(dst, u), nil
}

func (b *binding) marshalStruct(dst []byte, v reflect.Value) ([]byte, error) {
	for _, g := range b.extra {
		if !v.FieldByIndex(g.index).IsZero() {
			return nil, b.unknown(g.name)
		}
	}
	for i := range b.bound {
		f, g := &b.Fields[i], &b.bound[i]
		if g.index == nil {
			continue
		}
		value, count := v.FieldByIndex(g.index), 1
		if f.Type.Kind.list() {
			count = value.Len()
		}
		var err error
		dst, err = f.appendItems(dst, count, func(dst []byte, i int) ([]byte, error) {
			if f.Type.Kind.list() {
				return g.item.marshal(dst, value.Index(i))
			}
			return g.item.marshal(dst, value)
		})
		if err != nil {
			return nil, err
		}
	}
	return dst, nil
}

// unmarshal sets v, which is zero, to one item.
func (b *binding) unmarshal(it item, v reflect.Value) error {
	switch b.Kind {
	case Struct:
		return b.unmarshalStruct(it.chunk, v)
	case String:
		v.SetString(string(it.chunk))
	case Bytes:
		if len(it.chunk) > 0 {
			v.SetBytes(bytes.Clone(it.chunk))
		}
	case Bool:
		v.SetBool(it.scalar != 0)
	case Float64:
		v.SetFloat(math.Float64frombits(it.scalar))
	default:
		return b.unmarshalInteger(it.scalar, v)
	}
	return nil
}

func (b *binding) unmarshalInteger(u uint64, v reflect.Value) error {
	if b.Kind.signed() {
		u = uint64(unzigzag(u))
	}
	signLost := v.CanInt() != b.Kind.signed() && int64(u) < 0
	switch {
	case !signLost && v.CanInt() && !v.OverflowInt(int64(u)):
		v.SetInt(int64(u))
	case !signLost && v.CanUint() && !v.OverflowUint(u):
		v.SetUint(u)
	default:
		return fmt.Errorf("does not fit in Go's %s", v.Type())
	}
	return nil
}

func (b *binding) unmarshalStruct(wire []byte, v reflect.Value) error {
	for i := range b.bound {
		f, g := &b.Fields[i], &b.bound[i]
		var err error
		switch {
		case g.index == nil:
			_, wire, err = f.cutItems(wire, func(int, item) error { return nil })
		case f.Type.Kind.list():
			wire, err = g.item.unmarshalList(f, wire, v.FieldByIndex(g.index))
		default:
			_, wire, err = f.cutItems(wire, func(_ int, it item) error { return g.item.unmarshal(it, v.FieldByIndex(g.index)) })
		}
		if err != nil {
			return err
		}
	}
	return b.leftOver(wire)
}

func (b *binding) unmarshalList(f *Field, wire []byte, list reflect.Value) (rest []byte, err error) {
	count, _, err := f.cutItems(wire, func(int, item) error { return nil })
	if err != nil {
		return nil, err
	}
	if list.Kind() == reflect.Slice {
		count = max(count, int(f.Type.Len))
		list.Grow(count)
		list.SetLen(count)
	} else if count > list.Len() {
		return nil, inField(f.Name, errTooLong)
	}
	_, rest, err = f.cutItems(wire, func(i int, it item) error { return b.unmarshal(it, list.Index(i)) })
	return rest, err
}
