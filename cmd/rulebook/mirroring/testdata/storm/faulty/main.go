package main

import "example.com/rulebook/cmd/rulebook/mirroring/testdata/storm"

func init() { storm.Register(storm.Kind{Label: "faulty", Layout: 1, Faulty: true, Doubles: true}) }

func main() {}
