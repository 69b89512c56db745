package main

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
)

// dialect is the API of package archsimd in one Go release. The package is experimental and changes
// between releases, so each file is built by exactly one. Go 1.28 and later build no kernel, by the
// constraint of the other files of package kernel, until a dialect is added here.
type dialect struct {
	minorVersion int
	// rename rewrites source that uses the names of Go 1.26.
	rename func(source []byte) []byte
}

var memoryAccessPattern = regexp.MustCompile(`(archsimd\.Load\w+|\.Store)\(`)

var dialects = []dialect{
	{26, func(source []byte) []byte { return source }},
	{27, func(source []byte) []byte {
		source = bytes.ReplaceAll(source, []byte("Select128FromPair"), []byte("ConcatPermute128Scalars"))
		return memoryAccessPattern.ReplaceAll(source, []byte("${1}Array("))
	}},
}

func (d dialect) getFileName(t *target) string {
	return fmt.Sprintf("%s_go1%d_gen.go", strings.ToLower(t.name), d.minorVersion)
}

// translate returns the output of generateSource as this release compiles it.
func (d dialect) translate(source []byte) []byte {
	constraint := fmt.Appendf(nil, "amd64 && go1.%d && !go1.%d\n", d.minorVersion, d.minorVersion+1)
	return d.rename(bytes.Replace(source, []byte("amd64\n"), constraint, 1))
}
