package table

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const secretLength = 32

var (
	hasSecretSite    = eval.NewSite("personal index: has secret")
	createSecretSite = eval.NewSite("personal index: create secret")
	bucketSite       = eval.NewSite("personal index: bucket")
	hasMatchSite     = eval.NewSite("personal index: has match")
	findMatchSite    = eval.NewSite("personal index: find match")
	createHashSite   = eval.NewSite("personal index: create hash")
)

// personalSearch holds the personal computations on one list of indexed values in one home.
type personalSearch struct {
	ctx       *eval.Context
	index     *index
	secretKey txn.Key
	// secretRow is nil if the secret existed before the transaction's first attempt. Otherwise it
	// is an input of every computation, so that the loser of a race to create it gets kv.ErrStaleGuess.
	secretRow row.Row
	elements  []value.Value
	bucket    int64
}

// startSearch finds the bucket of elements, which has no NULL. If the home has no secret yet, it
// creates one if createsSecret is set, and otherwise returns nil because the index is empty.
func (x *index) startSearch(ctx *eval.Context, home txn.Home, elements []value.Value, createsSecret bool) (*personalSearch, error) {
	if home != ctx.Home {
		name := ctx.GetHomeName(home)
		return nil, sqlerr.New(sqlerr.InsufficientPrivilege, `the personal index "%s" of home "%s" cannot be used in region "%s"`,
			x.Name, name, ctx.GetHomeName(ctx.Home)).WithHint(`Run the statement at a gateway of "%s".`, name)
	}
	s := &personalSearch{ctx: ctx, index: x, secretKey: x.buildBucketKey(home, secretElement), elements: elements}
	if hasSecret, err := s.findSecret(createsSecret); !hasSecret || err != nil {
		return nil, err
	}
	bucket, err := s.computeOnHash(bucketSite, nil, func(hash []byte) (eval.Outcome, error) {
		return eval.Outcome{Disclosed: value.NewInt(int64(binary.BigEndian.Uint16(hash)))}, nil
	})
	s.bucket = bucket.GetInt()
	return s, err
}

// findSecret reports whether the secret exists. A secret never changes, so once a gateway has seen
// it, it stays out of footprints, where its shard would take part in every insertion.
func (s *personalSearch) findSecret(createsSecret bool) (bool, error) {
	inputs := []value.Value{value.NewBytea(s.secretKey)}
	existed, err := s.ctx.Compute(hasSecretSite, inputs, func() (eval.Outcome, error) {
		stored, err := s.ctx.Store.Get(s.secretKey, kv.Untracked)
		return eval.Outcome{Disclosed: value.NewBool(stored != nil)}, err
	})
	if existed.GetBool() || err != nil {
		return true, err
	}
	if s.secretRow, err = getRow(s.ctx, s.secretKey, 0); s.secretRow != nil || err != nil || !createsSecret {
		return s.secretRow != nil, err
	}
	secret, err := s.ctx.Compute(createSecretSite, inputs, func() (eval.Outcome, error) {
		secret := make([]byte, secretLength)
		_, err := rand.Read(secret)
		return eval.Outcome{Personal: secret}, err
	})
	if err != nil {
		return false, err
	}
	s.secretRow = secret.AppendField(nil)
	return true, putRow(s.ctx, s.secretKey, s.secretRow)
}

// computeOnHash runs a computation on the HMAC of the elements. extraInput is whatever else it depends on.
func (s *personalSearch) computeOnHash(site eval.Site, extraInput []byte, run func(hash []byte) (eval.Outcome, error)) (value.Value, error) {
	inputs := slices.Concat([]value.Value{value.NewBytea(s.secretKey), value.NewBytea(s.secretRow), value.NewBytea(extraInput)}, s.elements)
	return s.ctx.Compute(site, inputs, func() (eval.Outcome, error) {
		hash, err := s.computeHash()
		if err != nil {
			return eval.Outcome{}, err
		}
		return run(hash)
	})
}

func (s *personalSearch) computeHash() ([]byte, error) {
	stored, err := s.ctx.Store.Get(s.secretKey, kv.Untracked|kv.WithPersonal)
	if err != nil {
		return nil, err
	}
	if stored == nil {
		return nil, kv.ErrStaleGuess
	}
	secret, err := s.resolveRow(stored)
	if err != nil {
		return nil, err
	}
	plain := make([]value.Value, len(s.elements))
	for i, element := range s.elements {
		if plain[i], err = s.ctx.Resolve(element); err != nil {
			return nil, err
		}
	}
	return computeKeyedHash(secret, plain), nil
}

func computeKeyedHash(secret []byte, plain []value.Value) []byte {
	var message txn.Key
	for _, element := range plain {
		message = element.AppendKey(message)
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write(message)
	return mac.Sum(nil)
}

// resolveRow returns the value that a secret row or an entry refers to.
func (s *personalSearch) resolveRow(stored row.Row) ([]byte, error) {
	data, isFound := s.ctx.Store.Resolve(getField(stored, 0).Reference)
	if !isFound || len(data) == 0 {
		return nil, eval.NewErasedError()
	}
	if string(data) == txn.LostValue {
		return nil, sqlerr.New(sqlerr.DataCorrupted, `a key of the personal index "%s" was lost with the disks of its home`, s.index.Name).
			WithHint("Drop the index or its constraint, overwrite or erase the lost values of its columns, and then create it again.")
	}
	return data, nil
}

// createHashReference returns a new reference to the HMAC, for the entry of the table row at rowKey.
func (s *personalSearch) createHashReference(rowKey txn.Key) (value.Value, error) {
	return s.computeOnHash(createHashSite, rowKey, func(hash []byte) (eval.Outcome, error) {
		return eval.Outcome{Personal: hash}, nil
	})
}

// hasMatch reports whether a row has the elements, without disclosing which.
func (s *personalSearch) hasMatch() (bool, error) {
	result, err := s.searchBucket(hasMatchSite, func(rowKey txn.Key) (value.Value, error) {
		return value.NewBool(rowKey != nil), s.checkMatchNotErased(rowKey)
	})
	if result.GetBool() && s.ctx.HasMixed(s.elements...) {
		s.ctx.RecordComparison()
	}
	return result.GetBool(), err
}

// findMatch returns the key of the table row that has the elements, or nil.
func (s *personalSearch) findMatch() (txn.Key, error) {
	if s.ctx.HasMixed(s.elements...) {
		s.ctx.RecordComparison()
	}
	result, err := s.searchBucket(findMatchSite, func(rowKey txn.Key) (value.Value, error) { return value.NewBytea(rowKey), nil })
	if len(result.GetBytes()) == 0 || err != nil {
		return nil, err
	}
	rowKey := slices.Clone(result.GetBytes())
	return rowKey, s.checkMatchNotErased(rowKey)
}

// checkMatchNotErased returns 40001 if the indexed values of the table row at rowKey have been erased since the snapshot.
// An erasure drops only the hashes of a row's current values, so a snapshot can still match an earlier one.
func (s *personalSearch) checkMatchNotErased(rowKey txn.Key) error {
	if rowKey == nil || s.ctx.Mode == eval.Replay {
		return nil
	}
	stored, err := s.ctx.Store.Get(rowKey, kv.Untracked|kv.WithPersonal|kv.ForErasureCheck)
	if stored == nil || err != nil {
		return err
	}
	return s.ctx.CheckUsable(selectColumns(s.index.table.decodeAll(s.ctx, Stored{rowKey, stored}), s.index.keyColumns)...)
}

// searchBucket reads the bucket's version, and returns what disclose makes of the matching row's key.
func (s *personalSearch) searchBucket(site eval.Site, disclose func(rowKey txn.Key) (value.Value, error)) (value.Value, error) {
	bucketKey := s.index.buildBucketKey(s.secretKey.GetHome(), s.bucket)
	version, err := getRow(s.ctx, bucketKey, 0)
	if err != nil {
		return value.Null, err
	}
	return s.computeOnHash(site, version, func(hash []byte) (eval.Outcome, error) {
		rowKey, err := s.scanBucket(bucketKey, version, hash)
		if err != nil {
			return eval.Outcome{}, err
		}
		disclosed, err := disclose(rowKey)
		return eval.Outcome{Disclosed: disclosed}, err
	})
}

// scanBucket returns the key of the table row whose entry has hash, or nil. Reconnaissance does not
// read a snapshot, so it fails with kv.ErrStaleGuess unless the scan itself meets expectedVersion.
func (s *personalSearch) scanBucket(bucketKey txn.Key, expectedVersion row.Row, hash []byte) (txn.Key, error) {
	var version row.Row
	var rowKey txn.Key
	err := s.ctx.Store.Scan(txn.NewPrefixSpan(bucketKey), kv.Untracked|kv.WithPersonal, func(key txn.Key, stored row.Row) (bool, error) {
		if len(key) == len(bucketKey) {
			version = stored
			return true, nil
		}
		candidate, err := s.resolveRow(stored)
		if bytes.Equal(candidate, hash) {
			rowKey = append(txn.NewKey(key.GetHome(), s.index.table.Definition.ID), key[len(bucketKey):]...)
		}
		return rowKey == nil, err
	})
	if err == nil && !bytes.Equal(version, expectedVersion) {
		err = kv.ErrStaleGuess
	}
	return rowKey, err
}
