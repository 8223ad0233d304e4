// V4 brings new prices.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V4().Register() }

func main() {}
