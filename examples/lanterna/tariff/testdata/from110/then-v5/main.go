// This is v5 for a cluster that began on release 1.1.0's modules. See RULES.md, under Coming from release 1.1.0.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V5().After140().From110().Register() }

func main() {}
