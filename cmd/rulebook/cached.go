//go:build cached

package main

import _ "example.com/rulebook/internal/proof/cache" // only the scripts' tests build with this tag
