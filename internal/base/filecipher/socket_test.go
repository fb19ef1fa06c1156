package filecipher

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecondServerOfAKeyTakesOver(t *testing.T) {
	key := GenerateKey()
	startServer := func() (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- ServeKey(ctx, key) }()
		return func() {
			cancel()
			require.NoError(t, <-result)
		}
	}
	isServed := func() bool {
		fetched, err := FetchKey(key.GetID())
		return err == nil && fetched == key
	}
	require.False(t, isServed())
	stopFirst := startServer()
	require.Eventually(t, isServed, time.Minute, time.Millisecond)
	stopSecond := startServer()
	stopFirst()
	require.Eventually(t, isServed, time.Minute, time.Millisecond)
	stopSecond()
	require.False(t, isServed())
}

func TestOnlyRootAndTheOwnUserGetTheKey(t *testing.T) {
	require.True(t, isUserAllowed(0))
	require.True(t, isUserAllowed(uint32(os.Geteuid())))
	require.False(t, isUserAllowed(uint32(os.Geteuid())+1))
}
