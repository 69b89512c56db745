//go:build !linux

package cli

import "io"

func enlargePipe(io.Writer) {}
