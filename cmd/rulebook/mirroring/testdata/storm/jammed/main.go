package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/storm"

func init() { storm.Register(storm.Kind{Label: "jammed", Layout: 2, Jams: true}) }

func main() {}
