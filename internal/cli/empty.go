package cli

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/alecthomas/kong"
)

// mayBeEmpty are the flags for which an empty value says "none", as in a service's settings or a reader's first run.
var mayBeEmpty = []string{"addr", "credentials", "data", "history", "listen", "monitor"}

// refuseEmpty fails if any other flag was given an empty value, as by a script whose variable is not set.
// Taken as left out, that would activate a scheduled upgrade at once, or run a call with no key.
func refuseEmpty(command *kong.Context) error {
	for _, given := range command.Path {
		if given.Flag != nil && !slices.Contains(mayBeEmpty, given.Flag.Name) && isEmpty(given.Flag.Target) {
			return fmt.Errorf("--%s: it is empty: give it a value, or leave the flag out", given.Flag.Name)
		}
	}
	return nil
}

func isEmpty(value reflect.Value) bool {
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.String:
		return value.Len() == 0
	case reflect.Slice:
		for _, element := range value.Seq2() {
			if isEmpty(element) {
				return true
			}
		}
		return value.Len() == 0
	}
	return false
}
