package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditScanFailsOnALeakOrAMissingControl(t *testing.T) {
	directory, canaryFile := t.TempDir(), filepath.Join(t.TempDir(), "canaries")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node.log"), []byte("a shared-value and a leaked-value"), 0o600))
	require.NoError(t, os.WriteFile(canaryFile, []byte("erased-value\r\n\nleaked-value\r\n"), 0o600))
	for arguments, expected := range map[string]string{
		"--canary erased-value --control shared-value":            "",
		"--canary leaked-value --control shared-value":            "--canary 1: found in " + directory,
		"--canary-hex 6c65616b6564 --control shared-value":        "--canary-hex 1: found in",
		"--canary-file " + canaryFile + " --control shared-value": "line 3 of " + canaryFile + ": found in",
		"--canary erased-value --control absent-value":            "no file holds --control 1",
		"--canary erased-value":                                   "--control is required",
		"--control shared-value":                                  "found no canary",
		"--canary abc --control shared-value":                     "canary 1 has 3 bytes",
		"--canary-hex xyz --control shared-value":                 "hexadecimal digits",
		"--canary erased-value --control shared-value missing":    "no such file",
	} {
		var output strings.Builder
		root := newRootCommand()
		root.SetOut(&output)
		root.SetArgs(strings.Fields("audit scan " + arguments + " " + directory))
		if err := root.Execute(); expected == "" {
			require.NoError(t, err, arguments)
		} else {
			require.Error(t, err, arguments)
			require.Contains(t, output.String()+err.Error(), expected)
			require.NotContains(t, output.String()+err.Error(), "leaked-value")
		}
	}
}
