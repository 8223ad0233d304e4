// V2 brings new prices, a day pass for data, a top-up bonus and the method quote.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V2().Register() }

func main() {}
