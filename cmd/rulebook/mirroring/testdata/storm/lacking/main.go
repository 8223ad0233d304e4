package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/storm"

func init() { storm.Register(storm.Kind{Label: "lacking", Layout: 1, Lacks: true}) }

func main() {}
