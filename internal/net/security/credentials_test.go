package security

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryIsThatOfTheFirstCertificateToExpire(t *testing.T) {
	for shortestIndex := range 3 {
		lifetimes := []time.Duration{48 * time.Hour, 48 * time.Hour, 48 * time.Hour}
		lifetimes[shortestIndex] = time.Hour
		d, self := Directory(t.TempDir()), Identity{Region: "eu", Name: "eu-a-1"}
		require.NoError(t, d.Initialize(lifetimes[0]))
		require.NoError(t, d.IssueNodeCertificate(self, lifetimes[1]))
		require.NoError(t, d.IssueServerCertificate(self.Name, []string{"localhost"}, lifetimes[2]))
		credentials, err := d.LoadCredentials(self)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(time.Hour), credentials.GetExpiry(), 30*time.Minute, "certificate %d", shortestIndex)
	}
}
