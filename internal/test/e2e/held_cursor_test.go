package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestRequestThatClosesAHeldCursorIsSentWhole(t *testing.T) {
	t.Parallel()
	cluster := startAccountCluster(t)
	var writers errgroup.Group
	for range 6 {
		c := connect(t, cluster, "eu")
		writers.Go(func() (err error) {
			for index := 0; index < 20 && err == nil; index++ {
				if _, err = c.tryQuery("DECLARE batch CURSOR WITH HOLD FOR SELECT 1"); err == nil {
					_, err = c.tryQuery("UPDATE accounts SET balance = balance + 1 WHERE home = 'eu' AND id = 1 RETURNING balance; CLOSE batch")
				}
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
}
