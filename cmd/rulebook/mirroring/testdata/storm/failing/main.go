package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/storm"

func init() { storm.Register(storm.Kind{Label: "failing", Layout: 1, Fails: true}) }

func main() {}
