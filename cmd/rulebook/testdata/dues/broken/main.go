package main

import "example.com/rulebook/cmd/rulebook/testdata/dues"

func init() { dues.Register("broken", 1, dues.Bill(10, "7")) }

func main() {}
