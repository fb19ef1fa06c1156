package builtin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPersonalPatternStaysOutOfSharedCache(t *testing.T) {
	for pattern, isPersonal := range map[string]bool{"^shared-pattern$": false, "^personal-pattern$": true} {
		isMatch, err := matchRegexp(&Environment{HasPersonalArguments: isPersonal}, pattern[1:len(pattern)-1], pattern, false)
		require.NoError(t, err)
		require.True(t, isMatch)
		sharedRegexps.mutex.Lock()
		_, isCached := sharedRegexps.entries[regexpKey{pattern: pattern, alphabet: asciiAlphabet}]
		sharedRegexps.mutex.Unlock()
		require.Equal(t, !isPersonal, isCached, pattern)
	}
}
