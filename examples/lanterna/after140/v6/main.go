// This is v6 for a cluster that came from release 1.4.0, and is on the layout before. See RULES.md, under Coming from release 1.4.0.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V6().After140().Register() }

func main() {}
