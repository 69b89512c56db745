package docstest_test

import (
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const journalIndexPath = "journal/README.md"

func listPages(t *testing.T, repository fs.FS, pattern string) []string {
	t.Helper()
	pagePaths, err := fs.Glob(repository, pattern)
	require.NoError(t, err)
	require.NotEmpty(t, pagePaths, pattern)
	return pagePaths
}

// A link from another page's row, as its successor, does not count.
func TestEveryJournalPageHasOneRowInTheIndex(t *testing.T) {
	repository := os.DirFS("../../..")
	index := readPages(t, repository)[journalIndexPath]
	for _, pagePath := range listPages(t, repository, "journal/*.md") {
		fileName := path.Base(pagePath)
		rowStart := "| [" + strings.TrimSuffix(fileName, ".md") + "](" + fileName + ") |"
		if rowCount := strings.Count(index, "\n"+rowStart); rowCount != 1 && pagePath != journalIndexPath {
			t.Errorf("%s has %d rows that start with %q, expected 1", journalIndexPath, rowCount, rowStart)
		}
	}
}

func TestEveryDesignPageLinksToItsDecisions(t *testing.T) {
	repository := os.DirFS("../../..")
	pages := readPages(t, repository)
	for _, pagePath := range listPages(t, repository, "docs/design/*.md") {
		if !strings.Contains(pages[pagePath], "](../../"+journalIndexPath) {
			t.Errorf("%s has no link to %s", pagePath, journalIndexPath)
		}
	}
}
