package main

import "example.com/rulebook/cmd/rulebook/testdata/dues"

func init() { dues.Register("dear", 1, dues.Bill(100, "")) }

func main() {}
