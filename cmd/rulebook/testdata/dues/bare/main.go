package main

import "example.com/rulebook/cmd/rulebook/testdata/dues"

func init() { dues.Register("bare", 1) }

func main() {}
