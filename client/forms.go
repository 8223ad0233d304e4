package client

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"sync"

	"example.com/rulebook/internal/schema"
)

// A form is one way in which descriptions arrive. It parses each once for the whole process, so that
// many clients share one copy and its plans for binding structs. After an upgrade they all come at once.
type form struct {
	parse func([]byte) (*Description, error)

	mu     sync.Mutex
	parsed map[string]*Description
}

var (
	plain    = &form{parse: schema.Parse, parsed: map[string]*Description{}}
	deflated = &form{parse: inflate, parsed: map[string]*Description{}}
)

func inflate(packed []byte) (*Description, error) {
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), schema.MaxDescriptionSize+1))
	if err != nil {
		return nil, err
	}
	return plain.share(encoded)
}

func (f *form) read(version uint32, encoded []byte) (*Description, error) {
	description, err := f.share(encoded)
	if err != nil {
		return nil, fmt.Errorf("the description of version %d cannot be read: %w", version, err)
	}
	return description, nil
}

func (f *form) share(encoded []byte) (*Description, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if description := f.parsed[string(encoded)]; description != nil {
		return description, nil
	}
	description, err := f.parse(encoded)
	if err == nil {
		f.parsed[string(encoded)] = description
	}
	return description, err
}
