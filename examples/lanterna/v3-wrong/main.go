// This is v3 with a conversion that loses a field, as RULES.md describes under A wrong rewrite.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.RegisterWrongV3() }

func main() {}
