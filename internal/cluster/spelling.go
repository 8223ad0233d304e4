package cluster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// checkSpelling tells a typo in a cluster file from a field that a later release has added: a typo is
// nearly the name of a field that its object lacks. So a new field's name must not resemble an optional one's.
func checkSpelling(data []byte) error {
	var file object
	var lists struct{ Replicas, Observers []object }
	if err := cmp.Or(json.Unmarshal(data, &file), json.Unmarshal(data, &lists)); err != nil {
		return err
	}
	err := file.findTypo(reflect.TypeFor[File]())
	for _, replica := range slices.Concat(lists.Replicas, lists.Observers) {
		err = cmp.Or(err, replica.findTypo(reflect.TypeFor[Replica]()))
	}
	return err
}

type object map[string]json.RawMessage

func (o object) findTypo(of reflect.Type) error {
	var lacking []string
	unknown := slices.Sorted(maps.Keys(o))
	for _, field := range reflect.VisibleFields(of) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		before := len(unknown)
		// Package json ignores case too.
		if unknown = slices.DeleteFunc(unknown, func(key string) bool { return strings.EqualFold(key, name) }); len(unknown) == before && name != "" {
			lacking = append(lacking, name)
		}
	}
	for _, key := range unknown {
		for _, name := range lacking {
			if resembles(strings.ToLower(key), name, min(2, (len(name)-1)/2)) {
				return fmt.Errorf("unknown field %q: did you mean %q?", key, name)
			}
		}
	}
	return nil
}

// resembles reports whether adding, dropping or changing at most so many letters turns a into b.
func resembles(a, b string, edits int) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if a == "" || b == "" {
		return len(a)+len(b) <= edits
	}
	return edits > 0 && (resembles(a[1:], b, edits-1) || resembles(a, b[1:], edits-1) || resembles(a[1:], b[1:], edits-1))
}
