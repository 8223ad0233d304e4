package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/storm"

func init() { storm.Register(storm.Kind{Label: "doubled2", Layout: 2, Doubles: true}) }

func main() {}
