package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestMemberVerbsChangeASecureCluster(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{AddedNodeCount: 2, Settings: devcluster.Settings{Regions: []string{"eu"}, VirtualNodesPerZone: 2, Secure: true}})
	const file = " --config $D/config.json"
	for _, step := range []struct {
		line, expectedPattern string
		isRefused             bool
	}{
		{line: "member list" + file, expectedPattern: `eu-a-1 +1 +eu-a +1,4 +4096 +ready`},
		{line: "member remove eu-a-1" + file, expectedPattern: "no other node of zone eu-a answers", isRefused: true},
		{line: "member add eu-a-9" + file, expectedPattern: `no node named "eu-a-9"`, isRefused: true},
		{line: "dev add eu-a --spare --dir $D", expectedPattern: `eu-a-2 +4 +eu-a +- +0 +spare`},
		{line: "member replace eu-b-1 eu-a-2" + file, expectedPattern: "another node of zone eu-b", isRefused: true},
		{line: "member add eu-a-2" + file, expectedPattern: `(?s)eu-a-1 +1 +eu-a +1 +2048 +ready.*eu-a-2 +4 +eu-a +4 +2048 +ready`},
		{line: "dev add eu-a --spare --dir $D", expectedPattern: `eu-a-3 +5 +eu-a +- +0 +spare`},
		{line: "member replace eu-a-2 eu-a-3 --disk-destroyed" + file, expectedPattern: "still answers", isRefused: true},
		{line: "dev kill eu-a-2 --dir $D", expectedPattern: "killed"},
		{line: "member replace eu-a-2 eu-a-3" + file, expectedPattern: `(?s)eu-a-2 .* down, with old files.*eu-a-3 +5 +eu-a +4 +2048 +ready`},
		{line: "member remove eu-a-2 --disk-destroyed" + file, expectedPattern: `eu-c-1 .*ready\neu-a-3 `},
		{line: "member remove eu-a-1 --keep" + file, expectedPattern: `(?s)eu-a-1 +1 +eu-a +- +0 +spare.*eu-a-3 +5 +eu-a +4,1 +4096 +ready`},
		{line: "dev status --dir $D", expectedPattern: `eu-a-1 +spare`},
	} {
		output, err := executeCommandLine(t, cluster.GetDirectory(), step.line)
		require.Equal(t, step.isRefused, err != nil, "%s: %s", step.line, output)
		require.Regexp(t, step.expectedPattern, output, step.line)
	}
}
