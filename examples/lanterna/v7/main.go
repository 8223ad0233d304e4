// V7 changes the prices of the monthly offers.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V7().Register() }

func main() {}
