package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A change of the source that removes an anchor fails here, long before the end-to-end test builds the executable.
func TestEditsApplyToTheSource(t *testing.T) {
	sources, err := applyEdits("../../..")
	require.NoError(t, err)
	require.Len(t, sources, len(edits))
}
