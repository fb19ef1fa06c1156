package sql

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A transaction claims its idempotency key with a row that holds an expiry and its start time. The row is in the
// gateway's home, or in home Global for a global transaction, which can write nowhere else.
// A homed transaction sees a global claim only in its era. So a global transaction first reserves the key in the gateway's
// home, with a row that has a third field: the number of such transactions that may commit. In a claim that field is 0, and a
// fourth identifies the role. The claims of earlier releases have no role, and belong to all. From cluster version 6 on,
// the fields of a RequestDigest follow.
// A homed transaction that meets a reservation has it revoked by a row of the same form in home Global. That row fails the
// global claims whose expiry is not after its own.

const (
	idempotencyKeyConstraint = "domicile.idempotency_key"
	// keyOwnerConstraint replaces it for another role's claim, which may be that of an unrelated write.
	keyOwnerConstraint = "domicile.key_owner"
	// keyRequestConstraint marks the error for the claim of another request, which may have got the key through a connection pool.
	keyRequestConstraint = "domicile.key_request"
	// keyReservationConstraint marks the 55P03 of a key that a transaction of the other kind may still claim.
	keyReservationConstraint = "domicile.key_reservation"
	// The argument hash of the routines is the hash of the key, followed by that of the role and by the RequestDigest.
	keyHashLength  = 16
	roleHashLength = 8
	// globalSweepRowCount is the number of other global claims that a global claim examines for expiry.
	// Hashes are uniform, so about one global claim in this many is an expired one.
	globalSweepRowCount = 8
)

// IdempotencyClaim is one transaction's use of an idempotency key.
type IdempotencyClaim struct {
	// Key may hold personal data. Only its hash enters a program.
	Key    string
	Region string
	// Role is current_user at the transaction's first write.
	Role    string
	Request RequestDigest
	// Now decides which earlier claims have expired. Expiry is that of this claim.
	Now, Expiry txn.Time
}

func (claim IdempotencyClaim) listArguments() []value.Value {
	hash := sha256.Sum256([]byte(claim.Region + "\x00" + claim.Key))
	roleHash := sha256.Sum256(append(hash[:], claim.Role...))
	hashes := slices.Concat(hash[:keyHashLength], roleHash[:roleHashLength])
	for _, part := range claim.Request {
		hashes = binary.BigEndian.AppendUint64(hashes, uint64(part))
	}
	return []value.Value{value.NewBytea(hashes), value.NewInt(int64(claim.Now)), value.NewInt(int64(claim.Expiry))}
}

// NewCheck returns the read-only call that fails with 23505 if the key is claimed.
func (claim IdempotencyClaim) NewCheck() InternalCall {
	return InternalCall{"CALL domicile.check_key($1, $2)", claim.listArguments()[:2]}
}

// NewWrite returns the call that claims the key, or fails with 23505. It must be the first call of
// its transaction, so that a duplicate fails with this error and no other.
func (claim IdempotencyClaim) NewWrite(isGlobal bool) InternalCall {
	if isGlobal {
		return InternalCall{"CALL domicile.claim_global_key($1, $2, $3)", claim.listArguments()}
	}
	return InternalCall{"CALL domicile.claim_key($1, $2, $3)", claim.listArguments()}
}

// NewReservationChange returns the call that adds change, which is 1 or -1, to the reservations of the key. It fails with
// 23505 if the key is claimed.
func (claim IdempotencyClaim) NewReservationChange(change int64) InternalCall {
	return InternalCall{"CALL domicile.reserve_key($1, $2, $3, $4)", append(claim.listArguments(), value.NewInt(change))}
}

// NewReservationRevocation returns the global call after which the key's earlier reservations no longer count. It fails with
// 23505 if a global transaction has claimed the key.
func (claim IdempotencyClaim) NewReservationRevocation() InternalCall {
	return InternalCall{"CALL domicile.revoke_key_reservations($1, $2, $3)", claim.listArguments()}
}

// IsKeyReservedError reports whether err says that another transaction with the idempotency key may still commit.
func IsKeyReservedError(err error) bool { return violatesConstraint(err, keyReservationConstraint) }

// IsClaimError reports whether err is the failure of IdempotencyClaim.NewWrite.
func IsClaimError(err error) bool { return IsDuplicateTransaction(err) || IsKeyReservedError(err) }

func newKeyReservedError() error {
	failure := sqlerr.New(sqlerr.LockNotAvailable, "another transaction with this domicile.idempotency_key may still commit")
	failure.Constraint = keyReservationConstraint
	return failure
}

// IsDuplicateTransaction reports whether err says that the transaction's idempotency key is claimed, by any role and request.
func IsDuplicateTransaction(err error) bool {
	return ConfirmsEarlierCommit(err) || violatesConstraint(err, keyOwnerConstraint) || IsOtherRequestError(err)
}

// IsOtherRequestError reports whether err says that a different request has committed with the transaction's idempotency key.
func IsOtherRequestError(err error) bool { return violatesConstraint(err, keyRequestConstraint) }

// ConfirmsEarlierCommit reports whether err says that the same request has committed with the transaction's idempotency key.
func ConfirmsEarlierCommit(err error) bool { return violatesConstraint(err, idempotencyKeyConstraint) }

func violatesConstraint(err error, constraint string) bool {
	failure, isSQL := errors.AsType[*sqlerr.Error](err)
	return isSQL && !failure.IsRaised && failure.Table == "" && failure.Constraint == constraint
}

var claimParameters = []catalog.Parameter{defineInput("hash", value.Bytea), defineInput("now", value.Int8), defineInput("expiry", value.Int8)}

var idempotencyRoutines = []plpgsql.SystemRoutine{
	{Definition: defineSystemRoutine("check_key", value.Void, claimParameters[:2]...), Run: checkKey, IsInternal: true},
	{
		Definition: defineSystemRoutine("claim_key", value.Void, claimParameters...),
		Effects:    plan.Effects{WritesHomed: true}, Run: claimKey, IsInternal: true,
	},
	{
		Definition: defineSystemRoutine("claim_global_key", value.Void, claimParameters...),
		Effects:    plan.Effects{WritesGlobal: true}, Run: claimGlobalKey, IsInternal: true,
	},
	{
		Definition: defineSystemRoutine("revoke_key_reservations", value.Void, claimParameters...),
		Effects:    plan.Effects{WritesGlobal: true}, Run: revokeKeyReservations, IsInternal: true,
	},
	{
		Definition: defineSystemRoutine("reserve_key", value.Void, append(slices.Clip(claimParameters), defineInput("change", value.Int8))...),
		Effects:    plan.Effects{WritesHomed: true}, Run: reserveKey, IsInternal: true,
	},
}

func buildClaimKey(home txn.Home, hash value.Value) txn.Key {
	return txn.NewKey(home, idempotencyKeyRelation).AppendString(hash.GetText()[:keyHashLength])
}

// decodeRoleHash returns 0 for the argument of an earlier release.
func decodeRoleHash(hash value.Value) int64 {
	var roleHash [roleHashLength]byte
	copy(roleHash[:], hash.GetText()[keyHashLength:])
	return int64(binary.BigEndian.Uint64(roleHash[:]))
}

// checkUnclaimed fails if home has a claim of the key. Otherwise it returns the row of its reservations, or nil.
func checkUnclaimed(c *eval.Context, arguments []value.Value, home txn.Home) (row.Row, error) {
	stored, err := c.Store.Get(buildClaimKey(home, arguments[0]), 0)
	if err != nil || stored == nil || IsExpired(stored, txn.Time(arguments[1].GetInt())) {
		return nil, err
	}
	reservationCount, ownerHash, request := decodeClaim(stored)
	if reservationCount > 0 {
		return stored, nil
	}
	if ownerHash != 0 && ownerHash != decodeRoleHash(arguments[0]) {
		failure := sqlerr.New(sqlerr.UniqueViolation, "another role has used this idempotency key").
			WithHint("Use another key for a different write, and the original role for a resend.")
		failure.Constraint = keyOwnerConstraint
		return nil, failure
	}
	if request.contradicts(decodeRequestDigest(arguments[0])) {
		failure := sqlerr.New(sqlerr.InvalidParameterValue, "a different request has committed with this domicile.idempotency_key").
			WithDetail("This attempt has changed nothing. Whether an earlier attempt of this request has committed is unknown.").
			WithHint("Resend a request with the same statements and arguments. Behind a connection pool, set the key with SET LOCAL.")
		failure.Constraint = keyRequestConstraint
		return nil, failure
	}
	failure := sqlerr.New(sqlerr.UniqueViolation, "a transaction with this domicile.idempotency_key has already committed")
	failure.Constraint = idempotencyKeyConstraint
	return nil, failure
}

// readKeyReservation is checkUnclaimed for both the gateway's home and home Global. It omits a revoked reservation.
func readKeyReservation(c *eval.Context, arguments []value.Value) (row.Row, error) {
	reservation, err := checkUnclaimed(c, arguments, c.Home)
	if err != nil {
		return nil, err
	}
	revocation, err := checkUnclaimed(c, arguments, txn.Global)
	if decodeExpiry(reservation) <= decodeExpiry(revocation) {
		return nil, err
	}
	return reservation, err
}

// decodeExpiry returns 0 for an absent row.
func decodeExpiry(stored row.Row) (expiry int64) {
	decodeIntegers(stored, &expiry)
	return expiry
}

func checkKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	_, err := readKeyReservation(c, arguments)
	return value.Null, err
}

func putClaim(c *eval.Context, arguments []value.Value, home txn.Home) error {
	stored := row.Row{}.AppendInt(arguments[2].GetInt())
	if !c.IsVersion1 {
		stored = stored.AppendInt(int64(c.Now))
	}
	if roleHash := decodeRoleHash(arguments[0]); roleHash != 0 {
		stored = stored.AppendInt(0).AppendInt(roleHash)
		if request := decodeRequestDigest(arguments[0]); c.ClusterVersion >= 6 && request != (RequestDigest{}) {
			for _, part := range request {
				stored = stored.AppendInt(part)
			}
		}
	}
	return putSystemRow(c, buildClaimKey(home, arguments[0]), stored)
}

// BuildKey returns the key of the claim's row in home.
func (claim IdempotencyClaim) BuildKey(home txn.Home) txn.Key {
	return buildClaimKey(home, claim.listArguments()[0])
}

// DecodeClaimStartTime returns now() of the transaction that wrote stored, or 0 for program version 1.
func DecodeClaimStartTime(stored row.Row) txn.Time {
	var expiry, startedAt row.Field
	if rest := stored.DecodeNext(&expiry); len(rest) > 0 {
		rest.DecodeNext(&startedAt)
	}
	return txn.Time(startedAt.Int)
}

// NewClaimedErasureSpan returns the pending erasures of the transaction that wrote stored, a claim of home.
func NewClaimedErasureSpan(home txn.Home, stored row.Row) txn.Span {
	return txn.NewPrefixSpan(txn.NewKey(home, erasure.PendingRelation).AppendInt(int64(DecodeClaimStartTime(stored))))
}

func claimKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	reservation, err := readKeyReservation(c, arguments)
	if err != nil {
		return value.Null, err
	} else if reservation != nil {
		return value.Null, newKeyReservedError()
	}
	return value.Null, putClaim(c, arguments, c.Home)
}

func decodeClaim(stored row.Row) (reservationCount, roleHash int64, request RequestDigest) {
	var fields [4 + len(request)]row.Field
	for i := 0; i < len(fields) && len(stored) > 0; i++ {
		stored = stored.DecodeNext(&fields[i])
	}
	return fields[2].Int, fields[3].Int, RequestDigest{fields[4].Int, fields[5].Int, fields[6].Int}
}

// isClaimRevoked reports whether a global transaction with the claim in arguments can no longer commit. It fails if the key
// has a global claim.
func isClaimRevoked(c *eval.Context, arguments []value.Value) (bool, error) {
	revocation, err := checkUnclaimed(c, arguments, txn.Global)
	return revocation != nil && arguments[2].GetInt() <= decodeExpiry(revocation), err
}

func reserveKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	reservation, err := readKeyReservation(c, arguments)
	if err != nil {
		return value.Null, err
	}
	// The row may no longer count a revoked reservation, so removing that one must not lower the count.
	if isRevoked, err := isClaimRevoked(c, arguments); err != nil || isRevoked {
		return value.Null, err
	}
	var next row.Row
	count, _, _ := decodeClaim(reservation)
	if count += arguments[3].GetInt(); count > 0 {
		next = row.Row{}.AppendInt(max(arguments[2].GetInt(), decodeExpiry(reservation))).AppendInt(0).AppendInt(count)
	}
	return value.Null, putSystemRow(c, buildClaimKey(c.Home, arguments[0]), next)
}

func revokeKeyReservations(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if isRevoked, err := isClaimRevoked(c, arguments); err != nil || isRevoked {
		return value.Null, err
	}
	return value.Null, putSystemRow(c, buildClaimKey(txn.Global, arguments[0]), row.Row{}.AppendInt(arguments[2].GetInt()).AppendInt(0).AppendInt(1))
}

// claimGlobalKey also deletes expired claims, since a transaction of their own would open an era.
func claimGlobalKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if isRevoked, err := isClaimRevoked(c, arguments); err != nil || isRevoked {
		return value.Null, cmp.Or(err, newKeyReservedError())
	}
	if err := sweepGlobalRows(c, buildClaimKey(txn.Global, arguments[0]), txn.Time(arguments[1].GetInt())); err != nil {
		return value.Null, err
	}
	return value.Null, putClaim(c, arguments, txn.Global)
}

// sweepGlobalRows deletes the expired ones of the globalSweepRowCount rows from start, cyclically within its relation.
func sweepGlobalRows(c *eval.Context, start txn.Key, now txn.Time) error {
	var expired []txn.Key
	relation := txn.NewPrefixSpan(txn.NewKey(txn.Global, start.GetRelation()))
	remainingCount := globalSweepRowCount
	for _, span := range [...]txn.Span{{Start: start, End: relation.End}, {Start: relation.Start, End: start}} {
		err := c.Store.Scan(span, 0, func(key txn.Key, stored row.Row) (bool, error) {
			if remainingCount--; remainingCount >= 0 && IsExpired(stored, now) {
				expired = append(expired, key)
			}
			return remainingCount > 0, nil
		})
		if err != nil {
			return err
		}
	}
	for _, key := range expired {
		if err := putSystemRow(c, key, nil); err != nil {
			return err
		}
	}
	return nil
}

// IsReadOnlyRoutine reports whether a call of the routine of that name in c is known to claim no idempotency key.
func IsReadOnlyRoutine(c *catalog.Catalog, schema, name string) bool {
	var err error
	defer recoverAsError(&err)
	return plpgsql.IsReadOnlyRoutine(c, systemRoutines, plpgsql.RoutineName{Schema: schema, Name: name})
}
