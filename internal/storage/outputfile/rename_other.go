//go:build !linux

package outputfile

import "errors"

func renameExclusively(_, _ string) error { return errors.ErrUnsupported }
