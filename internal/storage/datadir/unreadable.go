package datadir

import (
	"errors"
	"syscall"
	"time"
)

// A read error may pass, and may hit every node at once. An unreadable file is therefore not replaced at the first
// attempt. A caller whose file may be the last copy keeps reading it until its peers have supplied the contents.
// The others use ReadFileAtStart.

const (
	// startRetryDuration bounds the delay that unreadable files add to a start, all together.
	startRetryDuration = 10 * time.Second
	readRetryDelay     = 50 * time.Millisecond
)

// IsUnreadable reports whether err is a failed read of bytes that may be intact. IsLost is true of it too.
func IsUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// ReadFileAtStart is ReadFile, but repeats a failed read until startRetryDuration after the directory's first one.
func (d *Directory) ReadFileAtStart(name string) ([]byte, error) {
	payload, _, err := d.readEnvelopeAtStart(name, d.checksumSeed)
	return payload, err
}

func (d *Directory) readEnvelopeAtStart(name string, seed uint32) (payload []byte, version uint32, _ error) {
	for {
		payload, version, err := d.readEnvelope(name, seed)
		if !IsUnreadable(err) {
			return payload, version, err
		}
		d.firstReadErrorAt.CompareAndSwap(nil, new(time.Now()))
		if time.Since(*d.firstReadErrorAt.Load()) >= startRetryDuration {
			return nil, 0, err
		}
		time.Sleep(readRetryDelay)
	}
}
