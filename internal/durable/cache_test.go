package durable_test

import _ "example.com/rulebook/internal/proof/cache"
