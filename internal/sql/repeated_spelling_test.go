package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestEncodedPersonalValueIsNotStoredAsShared(t *testing.T) {
	d := newCardsDatabase(t)
	for _, c := range []struct{ personal, shared string }{
		{"ada@example.com", "ada%40example.com"},
		{"ada+rides@example.com", "/verify?to=%22ada%2Brides%40example.com%22&rate=5%"},
		{"ada@example.com", "/login?next=%2Fverify%3Fto%3Dada%2540example.com"},
		{"prüfung@example.com", `{"url": "/verify?a=1\u0026to\u003dpr%C3%BCfung%40example.com"}`},
		{"+4915181726354", "tel=%2B4915181726354"},
		{"o'brien@example.com", "<b>o&#39;brien@example.com</b>"},
		{"4015181726354", "100%4015181726354"},
		{"José Müller", "%7B%22name%22%3A%20%22Jos%5Cu00e9%20M%5Cu00fcller%22%7D"},
		{"José Müller", "name=Jos%26eacute%3B+M%26uuml%3Bller"},
		{"José Müller", "name=Jos%5Cu0026eacute%3B+M%5Cu0026uuml%3Bller"},
	} {
		assert.Contains(t, d.executeScript("UPDATE p SET card = $1, note = $2", c.personal, c.shared), repetitionRefusal, c.shared)
	}
}

func TestPaddingZerosDoNotMakeARepetition(t *testing.T) {
	d := newCardsDatabase(t)
	for _, assignments := range []string{
		"token = '00000000-0000-0000-0000-000000000001', total = 1, note = 'device 1 of the rider'",
		"token = '00000000-0000-0000-0000-000000123456', total = 123456",
		"card = '0000000042', total = 42",
	} {
		assert.Equal(t, "UPDATE 1", d.executeScript("UPDATE p SET "+assignments), assignments)
	}
	for _, assignments := range []string{
		"token = '00eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', note = 'token 00eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'",
		"token = '00eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', data = '\\x00eebc999c0b4ef8bb6d6bb9bd380a11'",
		"card = '01067', note = '01067'",
		"card = '4111222233334444', note = '00000000000000004111222233334444'",
		"card = '00000000000000004111222233334444', note = '4111222233334444'",
		"card = '00000000000000000000000000123456', total = 123456",
		"token = '00000000-0000-0000-4111-222233334444', note = '4111222233334444'",
		"token = '00000000-0000-0000-0000-000000123456', note = '00000000000000000000000000123456'",
		"card = '123456', token = '00000000-0000-0000-0000-000000123456', total = 123456",
		"card = '0000123456', total = 123456",
	} {
		assert.Contains(t, d.executeScript("UPDATE p SET "+assignments), repetitionRefusal, assignments)
	}
}

func TestSettingThatRepeatsAPersonalValueIsNotLogged(t *testing.T) {
	d := newCardsDatabase(t)
	statements, err := parser.Parse("UPDATE p SET card = 'ada@example.com', note = current_setting('application_name')")
	require.NoError(t, err)
	prepared, err := d.gateway.Prepare(d.loadCatalog(), statements[0], nil)
	require.NoError(t, err)
	for setting, isRefused := range map[string]bool{"ada@example.com": true, "shop (Ada@example.com)": true, "shop": false} {
		transaction := d.gateway.NewTransaction(Environment{Home: d.home, RunAtGateway: func(*eval.GatewayCall) (value.Value, error) {
			return value.NewText(setting), nil
		}})
		call, err := transaction.Bind(prepared, nil)
		require.NoError(t, err)
		_, err = transaction.Run(d.loadCatalog(), d.cloneStore(d.home), call, Reconnaissance)
		require.NoError(t, err)
		_, err = transaction.ConcealRepeatedValues([]*Call{call})
		assert.Equal(t, isRefused, sqlerr.HasCode(err, sqlerr.InsufficientPrivilege), setting)
	}
}
