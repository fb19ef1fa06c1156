package eval

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	secret       = "canary"
	subjectTable = 1024
)

var testSite = NewSite("test")

func newGateway() *Context {
	return &Context{Store: kvtest.NewStore(0), Mode: Reconnaissance, RegionNames: []string{"eu", "us"}, Oracle: NewOracle(txn.ID{Origin: 1, Serial: 1})}
}

func newReplica(t *testing.T, gateway *Context) *Context {
	var memo codec.Writer
	gateway.Oracle.Encode(&memo)
	require.NotContains(t, string(memo), secret)
	r := codec.NewReader(memo)
	replica := &Context{Store: kvtest.NewStore(kvtest.NoGateway), Mode: Replay, Oracle: DecodeOracle(&r)}
	require.NoError(t, r.Finish())
	return replica
}

func createSecret() (Outcome, error) {
	return Outcome{Personal: EncodePersonal(value.NewText(secret))}, nil
}

func listInputs(number int64) []value.Value { return []value.Value{value.NewInt(number)} }

func newRowKey(home txn.Home, id int64) txn.Key { return txn.NewKey(home, subjectTable).AppendInt(id) }

func newStoredReference(home txn.Home, id int64) value.Value {
	return value.NewReference(value.Reference{Key: newRowKey(home, id), Subject: subjectTable})
}

func TestReplayNeedsTheSameSiteAndInputs(t *testing.T) {
	gateway := newGateway()
	expected, err := gateway.Compute(testSite, listInputs(1), createSecret)
	require.NoError(t, err)
	failure := sqlerr.New(sqlerr.DivisionByZero, "division by zero")
	_, err = gateway.Compute(testSite, listInputs(2), func() (Outcome, error) { return Outcome{}, failure })
	require.Equal(t, failure, err)

	replica := newReplica(t, gateway)
	actual, err := replica.Compute(testSite, listInputs(1), nil)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
	_, err = replica.Compute(testSite, listInputs(2), nil)
	assert.Equal(t, failure, err)
	assert.Equal(t, gateway.Budget, replica.Budget)
	_, err = replica.Compute(testSite, listInputs(3), nil)
	assert.ErrorIs(t, err, kv.ErrStaleGuess)
	_, err = replica.Compute(NewSite("other"), listInputs(1), nil)
	assert.ErrorIs(t, err, kv.ErrStaleGuess)
}

func TestOutcomeSurvivesRestart(t *testing.T) {
	gateway := newGateway()
	bound := gateway.Oracle.Bind(value.NewText(secret))
	first, err := gateway.Compute(testSite, listInputs(1), createSecret)
	require.NoError(t, err)
	_, err = gateway.Compute(testSite, listInputs(2), createSecret)
	require.NoError(t, err)

	gateway.Oracle.Restart()
	gateway.Store = kvtest.NewStore(0)
	gateway.Oracle.DefineBound(gateway.Store)
	second, err := gateway.Compute(testSite, listInputs(1), nil)
	require.NoError(t, err)
	assert.Equal(t, first, second)
	for _, reference := range []value.Value{bound, second} {
		plain, err := gateway.Resolve(reference)
		require.NoError(t, err)
		assert.Equal(t, secret, plain.GetText())
	}
	_, err = newReplica(t, gateway).Compute(testSite, listInputs(2), nil)
	assert.ErrorIs(t, err, kv.ErrStaleGuess, "an outcome of an abandoned attempt was published")
}

func TestProbeDisclosesNothing(t *testing.T) {
	gateway := newGateway()
	require.NoError(t, gateway.Probe(func() error {
		_, err := gateway.Compute(testSite, nil, func() (Outcome, error) { return Outcome{Disclosed: value.NewText(secret)}, nil })
		return err
	}))
	assert.Nil(t, newReplica(t, gateway).Oracle)
	assert.Zero(t, gateway.Budget)
}

func TestTransientErrorIsNotAnOutcome(t *testing.T) {
	gateway := newGateway()
	_, err := gateway.Compute(testSite, nil, func() (Outcome, error) {
		_, err := gateway.Resolve(newStoredReference(0, 1))
		return Outcome{}, err
	})
	assert.True(t, sqlerr.HasCode(err, sqlerr.SerializationFailure), err)
	_, err = gateway.Compute(testSite, nil, createSecret)
	assert.NoError(t, err)
}

func TestResidencyAndSubject(t *testing.T) {
	gateway := newGateway()
	_, err := gateway.Compute(testSite, []value.Value{newStoredReference(1, 1)}, nil)
	assert.True(t, sqlerr.HasCode(err, sqlerr.InsufficientPrivilege), err)

	derived, err := gateway.Compute(testSite, []value.Value{gateway.Oracle.Bind(value.NewInt(1)), newStoredReference(0, 1)}, createSecret)
	require.NoError(t, err)
	assert.NoError(t, CheckSubject(derived, newRowKey(0, 1).AppendInt(7), subjectTable))
	assert.Error(t, CheckSubject(derived, newRowKey(0, 2), subjectTable))
	assert.Error(t, CheckSubject(derived, newRowKey(0, 1), subjectTable+1))

	mixed, err := gateway.Compute(testSite, []value.Value{derived, newStoredReference(0, 2)}, createSecret)
	require.NoError(t, err)
	assert.Error(t, CheckSubject(mixed, newRowKey(0, 1), subjectTable))
	assert.Error(t, CheckSubject(mixed, newRowKey(0, 2), subjectTable))
}

func TestRedactError(t *testing.T) {
	redacted := sqlerr.Convert(RedactError(sqlerr.New(sqlerr.InvalidTextRepresentation, "bad %s", secret).WithDetail(secret)))
	assert.Equal(t, sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax in an expression over a personal value"), redacted)
}

func TestPushValuesKeepsEarlierSlices(t *testing.T) {
	c := &Context{}
	first := c.PushValues(1)
	first[0] = value.NewInt(1)
	second := c.PushValues(1000)
	second[0] = value.NewInt(2)
	c.PopValues(second)
	assert.Equal(t, value.NewInt(1), first[0])
	c.PopValues(first)
	assert.Equal(t, make([]value.Value, 1001), c.PushValues(1001))
}
