// Package jsonfields refuses JSON that two parsers could read differently.
package jsonfields

import (
	"bytes"
	"fmt"
	"slices"
)

// maxFieldCount is far above that of any object that is decoded, and bounds the search for a repeated name.
const maxFieldCount = 64

// CheckNames refuses an object of the valid JSON data that has a field twice. encoding/json ignores
// case and keeps the last value, whereas a person or another parser may read the first, which nothing has checked.
func CheckNames(data []byte) error {
	var names [][]byte     // Those of all open objects.
	var objectStarts []int // For each open object, the index of its first name.
	var lastString []byte
	for offset := 0; offset < len(data); offset++ {
		switch data[offset] {
		case '{':
			objectStarts = append(objectStarts, len(names))
		case '}':
			last := len(objectStarts) - 1
			names, objectStarts = names[:objectStarts[last]], objectStarts[:last]
		case '"':
			start := offset + 1
			for offset++; data[offset] != '"'; offset++ {
				if data[offset] == '\\' {
					offset++
				}
			}
			lastString = data[start:offset]
		case ':':
			siblings := names[objectStarts[len(objectStarts)-1]:]
			switch {
			case len(siblings) == maxFieldCount:
				return fmt.Errorf("an object has more than %d fields", maxFieldCount)
			case bytes.ContainsRune(lastString, '\\'):
				return fmt.Errorf("field name %.64q has an escape sequence", lastString)
			case slices.ContainsFunc(siblings, func(name []byte) bool { return bytes.EqualFold(name, lastString) }):
				return fmt.Errorf("field %.64q is repeated", lastString)
			}
			names = append(names, lastString)
		}
	}
	return nil
}
