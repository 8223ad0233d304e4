// This is v6 with the defect that RULES.md describes under Bad.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V6().Bad().Register() }

func main() {}
