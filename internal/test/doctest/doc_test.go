// Package doctest checks the manual against the repository.
package doctest

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../../..")

	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`(?:\]\(|src=")([^)":\s]+)[)"]`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	formatRowPattern   = regexp.MustCompile("`(\\w+Version)` in \\[[^]]+\\]\\(\\.\\./([^)]+)\\)")
)

func readFile(t *testing.T, files fs.FS, name string) string {
	t.Helper()
	content, err := fs.ReadFile(files, name)
	require.NoError(t, err)
	return string(content)
}

func listFiles(t *testing.T, patterns ...string) (names []string) {
	t.Helper()
	for _, pattern := range patterns {
		matches, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, matches, pattern)
		names = append(names, matches...)
	}
	return names
}

// listAnchors returns the anchors that GitHub gives the headings of a Markdown text.
func listAnchors(text string) (anchors []string) {
	counts := map[string]int{}
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(text, ""), -1) {
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
		if counts[anchor]++; counts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, counts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// listBrokenLinks returns the relative links of page whose file or anchor does not exist.
func listBrokenLinks(t *testing.T, files fs.FS, page string) (broken []string) {
	prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(readFile(t, files, page), ""), "")
	for _, link := range linkPattern.FindAllStringSubmatch(prose, -1) {
		target := page
		name, anchor, hasAnchor := strings.Cut(link[1], "#")
		if name != "" {
			target = path.Join(path.Dir(page), name)
		}
		if _, err := fs.Stat(files, target); err != nil || hasAnchor && !slices.Contains(listAnchors(readFile(t, files, target)), anchor) {
			broken = append(broken, link[1])
		}
	}
	return broken
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, page := range listFiles(t, "*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md") {
		assert.Empty(t, listBrokenLinks(t, repository, page), page)
	}
}

func TestBrokenLinksAreDetected(t *testing.T) {
	files := fstest.MapFS{
		"a.md": {Data: []byte("# A\n[1](d/b.md#the-x-key) [2](d/b.md#the-x-key-1) [3](#a) [4](https://example.test) `[5](code)`\n" +
			"[6](c.md) [7](d/b.md#comment) [8](#b) <img src=\"a.png\">")},
		"d/b.md": {Data: []byte("## The `x` key\n```sh\n# comment\n```\n## The `x` key\n")},
	}
	require.Equal(t, []string{"c.md", "d/b.md#comment", "#b", "a.png"}, listBrokenLinks(t, files, "a.md"))
}

func TestReadmeListsEveryPage(t *testing.T) {
	_, table, _ := strings.Cut(readFile(t, repository, "README.md"), "## Documentation")
	for _, page := range listFiles(t, "docs/*.md") {
		assert.True(t, strings.Contains(table, "("+page+")"), "the table in README.md lacks %s", page)
	}
}

func TestArchitectureListsEveryPackage(t *testing.T) {
	_, table, _ := strings.Cut(readFile(t, repository, "docs/architecture.md"), "## Packages")
	for _, directory := range listFiles(t, "internal/*", "internal/[^s]*/*", "internal/server/*") {
		assert.True(t, strings.Contains(table, "`"+path.Base(directory)+"`"), "the table in docs/architecture.md lacks %s", directory)
	}
}

func TestArchitectureNamesExistingFormatConstants(t *testing.T) {
	rows := formatRowPattern.FindAllStringSubmatch(readFile(t, repository, "docs/architecture.md"), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		isDefined := regexp.MustCompile(`\b` + row[1] + ` += `).MatchString(readFile(t, repository, row[2]))
		assert.True(t, isDefined, "%s does not define %s", row[2], row[1])
	}
}
