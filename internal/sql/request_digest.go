package sql

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"regexp"
	"strings"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// RequestDigest identifies the request that claims an idempotency key. A resend may end before all of it is known, on the
// effects of its original, so it has three parts, each of which is 0 if it is unknown. None depends on a personal argument.
type RequestDigest [3]int64

// The parts of a RequestDigest.
const (
	// firstTextPart is known even if the first write no longer compiles.
	firstTextPart = iota
	// firstWritePart also has its arguments. An interactive transaction checks its key there.
	firstWritePart
	allWritesPart
)

func (d RequestDigest) contradicts(other RequestDigest) bool {
	for i, part := range d {
		if part != 0 && other[i] != 0 && part != other[i] {
			return true
		}
	}
	return false
}

// decodeRequestDigest decodes the argument hash of the routines of claims.
func decodeRequestDigest(argument value.Value) (d RequestDigest) {
	var encoded [8 * len(d)]byte
	copy(encoded[:], argument.GetText()[min(keyHashLength+roleHashLength, len(argument.GetText())):])
	for i := range d {
		d[i] = int64(binary.BigEndian.Uint64(encoded[8*i:]))
	}
	return d
}

// RequestHasher computes a RequestDigest. The idempotency key, which no node stores, is the key of the hash.
type RequestHasher struct {
	// Digest covers the first write so far.
	Digest RequestDigest
	hash   hash.Hash
}

// NewRequestHasher returns the hasher for a request with the idempotency key.
func NewRequestHasher(key string) *RequestHasher {
	return &RequestHasher{hash: hmac.New(sha256.New, []byte(key))}
}

// verifierPattern matches a password's verifier, which has a new salt in each resend.
var verifierPattern = regexp.MustCompile(`'SCRAM-SHA-256\$[^']*'`)

// AddWrite adds the next write of the request. call is its binding, or nil if its arguments cannot be classified.
func (h *RequestHasher) AddWrite(statement *parser.Statement, call *Call) {
	var w codec.Writer
	if statement.Kind == parser.DDL {
		w.PutString(verifierPattern.ReplaceAllLiteralString(statement.Text, ""))
	} else {
		w.PutString(statement.Text)
	}
	h.hash.Write(w)
	isFirst := h.Digest[firstTextPart] == 0
	if isFirst {
		h.Digest[firstTextPart] = h.computePart()
	}
	if w = w[:0]; call == nil {
		return
	}
	for i, argument := range call.arguments {
		if !call.Prepared.compiled.parameterTypes[i].IsPersonal {
			argument.Encode(&w)
		}
	}
	if h.hash.Write(w); isFirst {
		h.Digest[firstWritePart] = h.computePart()
	}
}

// Finish marks the writes so far as all of the request.
func (h *RequestHasher) Finish() { h.Digest[allWritesPart] = h.computePart() }

func (h *RequestHasher) computePart() int64 {
	return int64(binary.BigEndian.Uint64(h.hash.Sum(nil))) | 1
}

// omitDigestArguments removes the arguments from the RequestDigest of call, if that is a claim. One of them has become personal.
func (call *Call) omitDigestArguments() {
	if statement := call.Prepared.Statement; statement.IsInternal && strings.HasPrefix(statement.Text, "CALL domicile.claim_") {
		hashes := call.arguments[0].GetBytes()
		call.arguments[0] = value.NewBytea(hashes[:min(len(hashes), keyHashLength+roleHashLength+8*firstWritePart)])
	}
}
