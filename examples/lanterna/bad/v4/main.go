// This is v4 with the defect that RULES.md describes under Bad.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V4().Bad().Register() }

func main() {}
