// This is v5 with a conversion that mends what v3-wrong lost, from the records that --keep-old kept.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.RegisterMendingV5() }

func main() {}
