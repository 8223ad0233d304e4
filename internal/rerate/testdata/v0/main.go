package main

import "example.com/rulebook/internal/rerate/testdata/shop"

func init() { shop.Register(0) }

func main() {}
