// V5 brings loyalty points. It converts every record again.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V5().Register() }

func main() {}
