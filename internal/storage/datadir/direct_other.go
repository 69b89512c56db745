//go:build !linux

package datadir

import "github.com/cockroachdb/pebble/v2/vfs"

// Apply implements vfs.OpenOption. Only Linux fails whole folios.
func (directIOOption) Apply(vfs.File) {}
