package keyfile

import "os"

// RemoveIfEmpty deletes the empty file that a crash during CreatePEM can leave at path.
func RemoveIfEmpty(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		return os.Remove(path)
	}
	return nil
}
