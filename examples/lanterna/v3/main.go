// V3 brings a finer unit of money and bundle rollover. It converts every record.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V3().Register() }

func main() {}
