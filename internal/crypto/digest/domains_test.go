package digest_test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// TestEveryDomainIsDefinedOnceAndDocumented reads the module's source. It skips the
// checker and the test fixtures, which restate digests on purpose.
func TestEveryDomainIsDefinedOnceAndDocumented(t *testing.T) {
	module, pattern, owners := os.DirFS("../../.."), regexp.MustCompile(`"tuvalo/([a-z-]+)/v1"`), map[string]string{}
	var documentation []byte
	documentationPaths := []string{"docs/design/cryptography.md", "internal/crypto/dkg/doc.go", "internal/protocol/auction/doc.go", "internal/storage/keystore/keys.go"}
	for _, path := range documentationPaths {
		text, err := fs.ReadFile(module, path)
		if err != nil {
			t.Fatal(err)
		}
		documentation = append(documentation, text...)
	}
	err := fs.WalkDir(module, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (slices.Contains([]string{"checker", "node_modules", ".git"}, entry.Name()) || strings.HasSuffix(entry.Name(), "test")) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(module, path)
		for _, match := range pattern.FindAllStringSubmatch(string(source), -1) {
			name := match[1]
			if owners[name] != "" {
				t.Errorf("domain %s is defined in %s and in %s", name, owners[name], path)
			}
			if owners[name] = path; !regexp.MustCompile("[`(]" + name + "[`;]").Match(documentation) {
				t.Errorf("none of %v describes domain %s", documentationPaths, name)
			}
		}
		return err
	})
	if err != nil || owners["tick"] == "" {
		t.Fatalf("found the domains %v, error %v", owners, err)
	}
}
