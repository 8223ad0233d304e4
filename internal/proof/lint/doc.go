// Package lint holds the house rules on imports and documents, as tests.
//
// The rules are checked on every source file, whatever its build tags, so the
// fault build and other systems' files obey them too. Tests are exempt.
package lint
