package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEmbeddedPersonalValueIsNotStoredAsShared(t *testing.T) {
	d, padding := newCardsDatabase(t), strings.Repeat("a1b2c3", 30)
	for _, c := range []struct{ personal, assignment, shared string }{
		{"ada@example.com", "extra = $2", `{"text": "Your login:\nada@example.com"}`},
		{"4915181726354", "extra = $2", `{"body": "{\"text\": \"Call:\\t4915181726354\"}"}`},
		{"prüfung@example.com", "note = $2::json", `{"to": "pr\u00fcfung@example.com"}`},
		{"𠮷田太郎@example.com", "note = $2::json", `{"to": "\u003c\ud842\udfb7\u7530\u592a\u90ce@example.com>"}`},
		{"nina@example.com", "note = $2", `EXAMPLE\nina@example.com`},
		{"ada@example.com", "note = $2", "ref: ada@example.com"},
		{"4915181726354", "note = $2", "ref:eu:4915181726354"},
		{"090-1234-5678", "note = $2", "電話番号は09012345678です"},
		{"山田太郎", "note = $2", "お客様は山田太郎さんです"},
		{"山田太郎", "note = $2", "山田太郎様"},
		{"山田 太郎", "note = $2", "宛名：山田太郎"},
		{"東京都港区芝公園", "note = $2", "配達先東京都港区芝公園四丁目"},
		{"ada@example.com", "data = $2", `\377ada@example.com\000`},
		{padding + "x" + padding, "extra = $2", `{"token": "` + padding + "x" + padding + `"}`},
	} {
		assert.Contains(t, d.executeScript("UPDATE p SET card = $1, "+c.assignment, c.personal, c.shared), repetitionRefusal, c.shared)
	}
	d.mustExecute("UPDATE p SET card = $1, note = $2", padding+"x"+padding, "token "+padding+"y"+padding)
}

func TestFourSyllablesInsideACompoundAreACoincidence(t *testing.T) {
	d := newCardsDatabase(t)
	for _, c := range []struct{ personal, shared string }{{"キャロル", "クリスマスキャロル割"}, {"羽田空港", "羽田空港定額"}, {"キャロル", "キャロルーム"}} {
		assert.NotContains(t, d.executeScript("UPDATE p SET card = $1, note = $2", c.personal, c.shared), "ERROR", c.shared)
	}
}

func TestConcealingACoincidenceDoesNotFailTheCommit(t *testing.T) {
	for _, script := range []string{
		"SELECT 1 FROM p; UPDATE p SET age = age + 1",
		"SELECT CASE WHEN total = 0 THEN 1 ELSE 0 END FROM p; UPDATE p SET age = 1",
		"SELECT 1::smallint, 1::bigint, 1.0, 1::float8, '1', 1 + 1 FROM p; UPDATE p SET age = 1",
		"SELECT ROW(1); UPDATE p SET age = 1",
		"SELECT ARRAY[1], power(1, 2); UPDATE p SET age = 1",
		"UPDATE p SET age = 1 WHERE EXISTS (SELECT 1 FROM p) RETURNING domicile.ref(age)",
		"UPDATE p SET age = age + 1 WHERE EXISTS (SELECT 1 FROM p) RETURNING domicile.ref(age), 1",
	} {
		t.Run(script, func(t *testing.T) {
			d := newCardsDatabase(t)
			run := d.runStatements(script, Reconnaissance)
			for i, call := range run.calls {
				run.ExpectResult(call, run.results[i])
			}
			d.finishDryRun(run, Reconnaissance)
			require.NoError(t, run.err)
			_, _, err := d.replayRun(run)
			require.NoError(t, err)
		})
	}
}
