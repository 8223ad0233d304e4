package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/storm"

func init() { storm.Register(storm.Kind{Label: "doubled", Layout: 1, Doubles: true}) }

func main() {}
