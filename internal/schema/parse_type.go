package schema

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

var errNotAType = errors.New("is not a type in the form {balance int64, tags []string}")

// ParseRecord is the inverse of String, for a type that is stored. Its fields get offsets of their own, which the stored form does not depend on.
func ParseRecord(text string) (*Type, error) {
	p := typeParser{text}
	t, _ := p.next(0)
	if t == nil || t.String() != text {
		return nil, errNotAType
	}
	if err := t.prepareRecord(); err != nil {
		return nil, fmt.Errorf("is no type of a row: %w", err)
	}
	return t, nil
}

type typeParser struct{ rest string }

func (p *typeParser) skip(prefix string) (found bool) {
	p.rest, found = strings.CutPrefix(p.rest, prefix)
	return found
}

func (p *typeParser) word() (word string) {
	end := strings.IndexAny(p.rest, " ,]}")
	if end < 0 {
		end = len(p.rest)
	}
	word, p.rest = p.rest[:end], p.rest[end:]
	return word
}

// next returns a type that has yet to be prepared, or nil, and its size in memory, or just over the limit.
func (p *typeParser) next(depth int) (*Type, uint32) {
	switch {
	case depth > maxDepth:
		return nil, 0
	case p.skip("{"):
		return p.fields(depth)
	case p.skip("["):
		return p.list(depth)
	}
	kind := slices.Index(kindNames[:Struct], p.word())
	if kind < 1 {
		return nil, 0
	}
	return &Type{Kind: Kind(kind)}, kindSizes[kind]
}

func (p *typeParser) fields(depth int) (*Type, uint32) {
	t := &Type{Kind: Struct}
	for ; !p.skip("}"); p.skip(", ") {
		name := p.word()
		p.skip(" ")
		inner, size := p.next(depth + 1)
		if inner == nil {
			return nil, 0
		}
		t.Fields = append(t.Fields, Field{Name: name, Offset: t.Size, Type: inner})
		t.Size = min(t.Size+size, maxTypeSize+1)
	}
	return t, t.Size
}

func (p *typeParser) list(depth int) (*Type, uint32) {
	length, err := strconv.ParseUint(p.word(), 10, 32)
	p.skip("]")
	switch elem, size := p.next(depth + 1); {
	case elem == nil:
		return nil, 0
	case err != nil:
		return &Type{Kind: Slice, Elem: elem}, kindSizes[Slice]
	default:
		return &Type{Kind: Array, Len: uint32(length), Elem: elem}, uint32(min(length*uint64(size), maxTypeSize+1))
	}
}
