package main

import "example.com/rulebook/internal/rerate/testdata/shop"

func init() { shop.Register(2) }

func main() {}
