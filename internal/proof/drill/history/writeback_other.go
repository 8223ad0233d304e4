//go:build !linux

package history

import "os"

func startWriteBack(*os.File, int64, int64) {}
