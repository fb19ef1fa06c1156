package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestRevocationLetsOnlyOneKindOfClaimCommit(t *testing.T) {
	newClaim := func(now txn.Time) IdempotencyClaim { return IdempotencyClaim{Key: "trip", Now: now, Expiry: now + 100} }
	global, homed, later := newClaim(1), newClaim(2), newClaim(3)
	type step struct {
		call     InternalCall
		expected string
	}
	revoke := step{homed.NewReservationRevocation(), "CALL"}
	for name, steps := range map[string][]step{
		"revoked":   {revoke, {homed.NewWrite(false), "CALL"}, {global.NewWrite(true), "55P03"}},
		"committed": {{global.NewWrite(true), "CALL"}, {revoke.call, "23505"}, {homed.NewWrite(false), "23505"}},
		"reserved again": {
			revoke, {later.NewReservationChange(1), "CALL"}, {global.NewReservationChange(-1), "CALL"},
			{homed.NewWrite(false), "55P03"}, {later.NewWrite(true), "CALL"},
		},
		"reserved out of order": {
			{later.NewReservationChange(1), "CALL"}, {global.NewReservationChange(-1), "CALL"}, revoke, {homed.NewWrite(false), "55P03"},
		},
	} {
		d := newTestDatabase(t)
		for index, each := range append([]step{{global.NewReservationChange(1), "CALL"}, {homed.NewWrite(false), "55P03"}}, steps...) {
			require.Contains(t, d.executeInternal(each.call), each.expected, "%s, step %d", name, index)
		}
	}
}
