//go:build !unix

package datadir

func isLockedElsewhere(string) bool { return false }
