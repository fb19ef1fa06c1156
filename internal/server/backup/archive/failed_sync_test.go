package archive

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// After a failed sync a slot reads as purged while the disk still holds its value. Only a write makes its page dirty again.
func TestRepeatedPurgeWritesThePurgedSlotsAgain(t *testing.T) {
	s := writeTestSegment(t, 3)
	var contents [2][]byte
	for i := range contents {
		earlier := time.Unix(1, 0)
		require.NoError(t, os.Chtimes(s.path, earlier, earlier))
		_, err := s.PurgeSegment(s.segment.Name, newKeyFilter(s.rows[1].Key))
		require.NoError(t, err)
		info, err := os.Stat(s.path)
		require.NoError(t, err)
		require.Greater(t, info.ModTime(), earlier)
		contents[i] = s.readFile(t)
	}
	require.Equal(t, contents[0], contents[1])
}
