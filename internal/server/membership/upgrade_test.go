package membership

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

// versionedHost is a testProcess whose release supports the versions from 4 to maxVersion.
type versionedHost struct {
	*testProcess
	version, maxVersion atomic.Uint32
}

func (h *versionedHost) BuildReport() Report {
	report := h.testProcess.BuildReport()
	report.Build = Build{ClusterVersion: clusterversion.Version(h.version.Load()), SupportedVersions: clusterversion.Range{Min: 4, Max: clusterversion.Version(h.maxVersion.Load())}}
	return report
}

func TestFinalizationNeedsEveryMember(t *testing.T) {
	processes, hosts := startProcesses(t, "eu", "us"), map[string]*versionedHost{}
	for name, p := range processes {
		h := &versionedHost{testProcess: p}
		h.version.Store(4)
		h.maxVersion.Store(5)
		p.Host, hosts[name] = h, h
		p.AdoptClusterVersion = func(version clusterversion.Version) {
			if version == 5 {
				h.version.Store(5)
			}
		}
	}
	var raised []clusterversion.Version
	var commitError error
	finalizeUpgrade := func() error {
		return processes["eu-a-1"].FinalizeUpgrade(t.Context(), Finalization{MinVersion: 4}, func(version clusterversion.Version) error {
			raised = append(raised, version)
			return commitError
		})
	}
	// The coordinator learns of this spare only from the replies of us. A node that has not joined is no member.
	require.NoError(t, processes["us-b-1"].ApplyChange(t.Context(), Change{Join: &processes["us-a-2"].Self, IsSpare: true}))
	hosts["us-a-2"].maxVersion.Store(4)
	hosts["us-b-2"].maxVersion.Store(4)
	processes["us-c-1"].isUnreachable.Store(true)
	require.EqualError(t, finalizeUpgrade(), "cluster version 5 needs every member: an earlier release runs on us-a-2; no answer from us-c-1")
	hosts["us-a-2"].maxVersion.Store(5)
	require.EqualError(t, finalizeUpgrade(), "cluster version 5 needs every member: no answer from us-c-1")
	require.Empty(t, raised)

	processes["us-c-1"].isUnreachable.Store(false)
	commitError = errors.New("no quorum")
	require.ErrorIs(t, finalizeUpgrade(), commitError)
	require.EqualValues(t, 4, hosts["eu-a-1"].version.Load())
	commitError = nil
	require.NoError(t, finalizeUpgrade())
	require.Equal(t, []clusterversion.Version{5, 5}, raised)
	processes["us-a-2"].exchange(t.Context(), processes["eu-a-1"].Self, exchangeRequest{})
	require.EqualValues(t, 5, hosts["us-a-2"].version.Load(), "a spare learns the version from an exchange")
}
