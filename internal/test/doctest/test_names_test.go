package doctest

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	testFunctionPattern = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
	testMentionPattern  = regexp.MustCompile("`((?:Test|Fuzz)[A-Z]\\w+)[^`]*`( \\(removed\\))?")
)

func TestNamedTestsExist(t *testing.T) {
	definedNames := map[string]bool{}
	for _, root := range []string{"cmd", "internal"} {
		require.NoError(t, fs.WalkDir(repository, root, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "testdata" {
				return fs.SkipDir
			} else if strings.HasSuffix(name, "_test.go") {
				for _, match := range testFunctionPattern.FindAllStringSubmatch(readFile(t, repository, name), -1) {
					definedNames[match[1]] = true
				}
			}
			return err
		}))
	}
	for _, page := range listFiles(t, "*.md", "docs/*.md", "journal/bugs/*.md") {
		for _, mention := range testMentionPattern.FindAllStringSubmatch(readFile(t, repository, page), -1) {
			assert.True(t, definedNames[mention[1]] || mention[2] != "", "%s names %s, which does not exist and is not marked as removed", page, mention[1])
		}
	}
}
