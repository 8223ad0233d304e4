package main

import "example.com/rulebook/cmd/rulebook/testdata/dues"

func init() { dues.RegisterWithoutTheJob("giftless", 1, dues.Bill(1, "")) }

func main() {}
