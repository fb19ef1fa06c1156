package sql

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// executeInternal runs call as the gateway's own, and returns its formatted outcome.
func (d *testDatabase) executeInternal(call InternalCall) string {
	var arguments []string
	for _, argument := range call.Arguments {
		arguments = append(arguments, argument.FormatText(nil))
	}
	d.isInternal = true
	defer func() { d.isInternal = false }()
	return d.executeScript(call.Text, arguments...)
}

func (d *testDatabase) listKeys(span txn.Span) (keys []txn.Key) {
	for key := range d.store.All() {
		if span.Contains(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestClaimHoldsUntilItsExpiry(t *testing.T) {
	const duplicate = "ERROR 23505: a transaction with this domicile.idempotency_key has already committed"
	for _, isGlobal := range []bool{false, true} {
		d := newTestDatabase(t)
		claim := IdempotencyClaim{Key: canary, Region: "eu", Now: 10, Expiry: 20}
		require.Equal(t, "CALL", d.executeInternal(claim.NewCheck()))
		require.Equal(t, "CALL", d.executeInternal(claim.NewWrite(isGlobal)))

		claim.Now, claim.Expiry = 20, 30
		for _, call := range []InternalCall{claim.NewCheck(), claim.NewWrite(isGlobal), claim.NewWrite(false)} {
			require.Equal(t, duplicate, d.executeInternal(call))
		}
		otherRegion := IdempotencyClaim{Key: canary, Region: "us", Now: 20, Expiry: 30}
		require.Equal(t, "CALL", d.executeInternal(otherRegion.NewWrite(isGlobal)))

		claim.Now = 21
		require.Equal(t, "CALL", d.executeInternal(claim.NewWrite(isGlobal)))
		require.Equal(t, duplicate, d.executeInternal(claim.NewWrite(isGlobal)))
	}
}

func TestDeletionSkipsAClaimThatWasRenewed(t *testing.T) {
	d, span := newTestDatabase(t), ListExpiringSpans(0)[0]
	for _, key := range []string{"renewed", "expired"} {
		d.executeInternal(IdempotencyClaim{Key: key, Now: 10, Expiry: 20}.NewWrite(false))
	}
	listed := d.listKeys(span)
	require.Len(t, listed, 2)
	renewed := IdempotencyClaim{Key: "renewed", Now: 25, Expiry: 35}
	d.executeInternal(renewed.NewWrite(false))

	require.Equal(t, "CALL", d.executeInternal(NewExpiredRowDeletion(listed, 25)))
	require.Len(t, d.listKeys(span), 1)
	require.Contains(t, d.executeInternal(renewed.NewCheck()), "23505")
}

func TestGlobalClaimsDeleteExpiredOnes(t *testing.T) {
	const claimCount, lifetime = 300, 50
	d := newTestDatabase(t)
	newClaim := func(now txn.Time) IdempotencyClaim {
		return IdempotencyClaim{Key: strconv.Itoa(int(now)), Now: now, Expiry: now + lifetime}
	}
	for now := range txn.Time(claimCount) {
		require.Equal(t, "CALL", d.executeInternal(newClaim(now).NewWrite(true)))
	}
	require.Less(t, len(d.listKeys(ListExpiringSpans(txn.Global)[0])), lifetime*3/2)
	for now := txn.Time(claimCount - lifetime); now < claimCount; now++ {
		require.Contains(t, d.executeInternal(newClaim(now).NewCheck()), "23505")
	}
}

func TestClientCannotCallClaimRoutines(t *testing.T) {
	require.Contains(t, newTestDatabase(t).executeScript(`CALL domicile.delete_expired('\x00', 0)`), "ERROR 42501")
}
