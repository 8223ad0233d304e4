// This is v5 for a cluster that runs an earlier layout from the folder from110. See RULES.md, under Coming from release 1.1.0.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V5().RegisterOnward() }

func main() {}
