// V6 brings monthly plans, the expiry of dormant credit, events, SIMs and jobs.
package main

import "example.com/rulebook/examples/lanterna/tariff"

func init() { tariff.V6().Register() }

func main() {}
