// This is v7 for a cluster that runs release 1.4.0's rules of the same layout. See RULES.md, under Coming from release 1.4.0.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V7().From140().Register() }

func main() {}
