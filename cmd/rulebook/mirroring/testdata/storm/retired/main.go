package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/storm"

func init() { storm.Register(storm.Kind{Label: "retired", Layout: 1, Lacks: true, Doubles: true}) }

func main() {}
