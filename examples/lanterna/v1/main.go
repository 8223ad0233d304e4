// V1 is Lanterna's launch tariff.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V1().Register() }

func main() {}
