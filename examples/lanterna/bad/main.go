// Bad is v1 with a defect: about one command in 1,000 writes, then traps or loops for ever.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V1().Bad().Register() }

func main() {}
