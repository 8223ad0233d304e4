package clients

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// The names in a description are ASCII letters, digits, _, - and ., so they are safe inside quotes in any language.

var (
	hump = regexp.MustCompile(`([a-z0-9])([A-Z])`)
	word = regexp.MustCompile(`[a-z0-9]+`)
)

// split returns a name's words, in lower case. There is at least one.
func split(name string) []string {
	words := word.FindAllString(strings.ToLower(hump.ReplaceAllString(name, "${1}_$2")), -1)
	if len(words) == 0 {
		return []string{"x"}
	}
	return words
}

// lead puts a prefix before a name that begins with a digit.
func lead(prefix, name string) string {
	if '0' <= name[0] && name[0] <= '9' {
		return prefix + name
	}
	return name
}

func capital(name string) string { return strings.ToUpper(name[:1]) + name[1:] }

func snake(name string) string { return lead("_", strings.Join(split(name), "_")) }

// stem is snake for a package, whose name must begin with a letter.
func stem(name string) string { return lead("n", strings.Join(split(name), "_")) }

func pascal(name string) string { return lead("N", strings.Join(namesOf(split(name), capital), "")) }

func camel(name string) string {
	words := split(name)
	return lead("_", words[0]+strings.Join(namesOf(words[1:], capital), ""))
}

func among(words, name string) bool { return slices.Contains(strings.Fields(words), name) }

// A scope hands out names that differ from each other, and from some that are reserved.
type scope struct{ reserved, taken map[string]bool }

func newScope(reserved string) *scope {
	s := &scope{reserved: map[string]bool{}, taken: map[string]bool{}}
	for _, name := range strings.Fields(reserved) {
		s.reserved[name] = true
	}
	return s
}

// claim adds _ to a reserved name, and a number to one that is taken. Names that differ only in case count as one,
// since a Java class is a file, and some file systems ignore case.
func (s *scope) claim(wish string) string {
	name := wish
	if s.reserved[name] {
		name += "_"
	}
	for n := 2; s.taken[strings.ToLower(name)]; n++ {
		name = fmt.Sprintf("%s_%d", wish, n)
	}
	s.taken[strings.ToLower(name)] = true
	return name
}

// claimType also shortens the name of a struct that lies deep inside others, so that it fits in a file's name.
func (s *scope) claimType(wish string) string { return s.claim(wish[:min(len(wish), 120)]) }

// claimAll lets the names that need no restyling choose first, so that a_b is never taken for a-b.
func (s *scope) claimAll(names []string, spell func(string) string) []string {
	claimed := make([]string, len(names))
	for _, plain := range []bool{true, false} {
		for i, name := range names {
			if (snake(name) == name) == plain {
				claimed[i] = s.claim(spell(name))
			}
		}
	}
	return claimed
}
