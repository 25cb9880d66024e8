//go:build !linux

package process

import "os"

func createdAt(*os.File) int64 { return 0 }
