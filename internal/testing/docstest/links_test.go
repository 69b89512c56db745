// Package docstest_test checks the repository's Markdown files.
package docstest_test

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	// linkPattern captures the target of an inline link, an image or a reference definition.
	linkPattern        = regexp.MustCompile(`(?m)(?:\]\(|^\[[^\]^]+\]: +)([^\s)]+)`)
	headingPattern     = regexp.MustCompile(`(?m)^#{1,6} +(.*\S)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)

	untrackedDirectories = []string{".git", ".tools", "bin", "dist", "node_modules"}
)

func TestRelativeLinksResolve(t *testing.T) {
	repository := os.DirFS("../../..")
	pages := readPages(t, repository)
	require.Contains(t, pages, "docs/tutorial.md")
	for _, link := range findBrokenLinks(repository, pages) {
		t.Errorf("broken link in %s", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	repository := fstest.MapFS{
		"main.go": {},
		"docs/a.md": {Data: []byte("# A node's `data`\n## Limits\n## Limits\n" +
			"```sh\n# Comment\n[code](missing.md)\n```\n" +
			"[ok](#a-nodes-data) [ok](#limits-1) [ok](../main.go) [ok](https://example.com/x) `f[T](x)`\n")},
		"b.md": {Data: []byte("[ok](docs) [ok](docs/a.md#limits) [bad](docs/a.md#comment) [bad](#limits)\n" +
			"![bad](a.png) [bad](../b.md)\n[bad]: a.md\n")},
	}
	expected := []string{"b.md: #limits", "b.md: ../b.md", "b.md: a.md", "b.md: a.png", "b.md: docs/a.md#comment"}
	require.Equal(t, expected, findBrokenLinks(repository, readPages(t, repository)))
}

// readPages returns the text of each Markdown file by its path, without the code blocks.
func readPages(t *testing.T, repository fs.FS) map[string]string {
	t.Helper()
	pages := map[string]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(untrackedDirectories, entry.Name()):
			return fs.SkipDir
		case path.Ext(filePath) != ".md":
			return nil
		}
		text, err := fs.ReadFile(repository, filePath)
		pages[filePath] = codeBlockPattern.ReplaceAllString(string(text), "")
		return err
	}))
	return pages
}

// findBrokenLinks returns "PAGE: TARGET" for each link to a missing file or heading, sorted.
func findBrokenLinks(repository fs.FS, pages map[string]string) (brokenLinks []string) {
	for pagePath, text := range pages {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(text, ""), -1) {
			if !isValidTarget(repository, pages, pagePath, match[1]) {
				brokenLinks = append(brokenLinks, pagePath+": "+match[1])
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks
}

func isValidTarget(repository fs.FS, pages map[string]string, pagePath, rawTarget string) bool {
	target, err := url.Parse(rawTarget)
	if err != nil {
		return false
	}
	if target.IsAbs() {
		return true
	}
	targetPath := pagePath
	if target.Path != "" {
		targetPath = path.Join(path.Dir(pagePath), target.Path)
	}
	if text, isPage := pages[targetPath]; isPage && target.Fragment != "" {
		return slices.Contains(listAnchors(text), target.Fragment)
	}
	_, err = fs.Stat(repository, targetPath)
	return err == nil
}

// listAnchors derives each heading's anchor as GitHub does, which numbers the repeated ones.
func listAnchors(text string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(text, -1) {
		slug := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		anchor := slug
		for suffix := 1; slices.Contains(anchors, anchor); suffix++ {
			anchor = fmt.Sprintf("%s-%d", slug, suffix)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}
