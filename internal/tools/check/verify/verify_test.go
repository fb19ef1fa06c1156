package verify

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// fixture is a correct serial history, whose operations have names so that a test can falsify one.
type fixture struct {
	*history.History
	named map[string]*history.Operation
}

// addOperation appends o as a committed operation of its own session, at the next position.
func (f fixture) addOperation(name string, o history.Operation) {
	o.Index, o.Outcome, o.Region, o.ReadMode, o.Form = len(f.Operations), history.Committed, "eu", history.ModeSession, history.FormPipeline
	o.Session, o.Start, o.End = int64(o.Index), time.Duration(10*o.Index), time.Duration(10*o.Index+5)
	o.TokenBefore, o.Token = "00", fmt.Sprintf("%02d", o.Index+1)
	f.Operations, f.named[name] = append(f.Operations, &o), &o
}

func (f fixture) setFailure(name string, outcome history.Outcome, code string) {
	f.named[name].Outcome, f.named[name].Code, f.named[name].Detail = outcome, code, "an ID"
}

func newRead(key string, list ...int64) history.Step { return history.Step{Key: key, List: list} }

func newAppend(key string, element int64) history.Step {
	return history.Step{Key: key, Element: element}
}

func newFixture() fixture {
	f := fixture{named: map[string]*history.Operation{}, History: &history.History{
		OpeningBalances: map[string]int64{"eu/0": 10, "us/0": 0},
		Final: &history.FinalState{
			Lists:    map[string][]int64{"x": {1, 3}, "y": {2, 4}, "z": {5, 6}, "w": {7, 8}, "d": {9, 10}},
			Balances: map[string]int64{"eu/0": 3, "us/0": 7}, Ledger: map[int64]bool{1: true},
			Secrets: map[string]string{"eu/0": "canary-eu-2"}, Objects: map[string]bool{"kept": true},
		},
	}}
	addLists := func(name string, steps ...history.Step) {
		f.addOperation(name, history.Operation{Kind: history.KindLists, Steps: steps})
	}
	addSecret := func(name string, kind history.Kind, subject, value string) {
		f.addOperation(name, history.Operation{Kind: kind, Secrets: []history.Secret{{Subject: subject, Value: value}}})
	}
	addLists("append both", newAppend("x", 1), newAppend("y", 2))
	addLists("read both", newRead("x", 1), newRead("y", 2))
	addLists("read y, append x", newRead("y", 2), newAppend("x", 3), newRead("x", 1, 3))
	addLists("read x, append y", newRead("x", 1, 3), newAppend("y", 4))
	addLists("append z", newAppend("z", 5))
	addLists("read z", newRead("z", 5))
	addLists("append z again", newAppend("z", 6))
	addLists("append w twice", newAppend("w", 7), newAppend("w", 8))
	addLists("defer", newAppend("d", 9))
	addLists("deferred", newAppend("d", 10))
	f.named["deferred"].Form, f.named["deferred"].Outcome, f.named["deferred"].Parent = history.FormDeferred, history.Unknown, f.named["defer"].Index
	f.addOperation("transfer", history.Operation{Kind: history.KindTransfer, Transfer: &history.Transfer{ID: 1, From: "eu/0", To: "us/0", Amount: 7}})
	f.addOperation("declined", history.Operation{Kind: history.KindTransfer, Transfer: &history.Transfer{ID: 2, From: "eu/0", To: "us/0", Amount: 4, IsDeclined: true}})
	f.addOperation("balances", history.Operation{Kind: history.KindBalances, Balances: map[string]int64{"eu/0": 3, "us/0": 7}})
	f.addOperation("compare", history.Operation{Kind: history.KindCompare, Results: []string{"a", "a"}})
	addSecret("write secret", history.KindWriteSecret, "eu/0", "canary-eu-1")
	addSecret("read secret", history.KindReadSecrets, "eu/0", "canary-eu-1")
	f.addOperation("erase", history.Operation{Kind: history.KindErase, Key: "eu/0"})
	addSecret("read erased", history.KindReadSecrets, "eu/0", "")
	addSecret("rewrite secret", history.KindWriteSecret, "eu/0", "canary-eu-2")
	addSecret("read foreign", history.KindReadSecrets, "us/0", "ref:us:1")
	addSecret("export", history.KindExportSecret, "us/0", history.RefusedCanary)
	f.setFailure("export", history.Refused, "42501")
	f.addOperation("create", history.Operation{Kind: history.KindCreate, Key: "kept"})
	f.addOperation("create dropped", history.Operation{Kind: history.KindCreate, Key: "dropped"})
	f.addOperation("drop", history.Operation{Kind: history.KindDrop, Key: "dropped"})
	return f
}

func TestEachCheckFailsOnAFalsifiedHistory(t *testing.T) {
	missZ := func(f fixture) *history.Operation {
		f.named["read z"].Steps[0].List = nil
		return f.named["read z"]
	}
	for _, test := range []struct {
		name string
		// promise is the one that must be violated, with an example that has text. It is empty if none may be.
		promise Promise
		text    string
		falsify func(fixture)
	}{
		{"unchanged", "", "", func(fixture) {}},
		{"an old read in another session", "", "", func(f fixture) { missZ(f) }},
		{"an old read in stale mode", "", "", func(f fixture) {
			o := missZ(f)
			o.ReadMode, o.Session, o.TokenBefore = history.ModeStale, f.named["append z"].Session, f.named["append z"].Token
		}},
		{"an old fresh read in another region", "", "", func(f fixture) { o := missZ(f); o.ReadMode, o.Region = history.ModeFresh, "us" }},
		{"an unknown write that took effect", "", "", func(f fixture) { f.setFailure("append w twice", history.Unknown, "40003") }},
		{"a read concurrent with an erasure", "", "", func(f fixture) { f.named["read secret"].End = f.named["erase"].End + 1 }},

		{"a lost write", Saved, "0 of its 1 writes", func(f fixture) { f.Final.Lists["z"] = []int64{5} }},
		{"a lost transfer", Saved, "0 of its 1 writes", func(f fixture) { f.Final.Ledger, f.Final.Balances = nil, f.OpeningBalances }},
		{"a lost personal value", Saved, "ended with", func(f fixture) { f.Final.Secrets["eu/0"] = "" }},
		{"a restored personal value", Saved, "ended with", func(f fixture) { f.Final.Secrets["eu/0"] = "canary-eu-1" }},
		{"a lost table", Saved, "create", func(f fixture) { f.Final.Objects["kept"] = false }},
		{"a lost drop", Saved, "drop", func(f fixture) { f.Final.Objects["dropped"] = true }},

		{"read skew", Serializable, "cycle", func(f fixture) { f.named["read both"].Steps[1].List = nil }},
		{"write skew", Serializable, "cycle", func(f fixture) { f.named["read x, append y"].Steps[0].List = []int64{1} }},
		{"an intermediate read", Serializable, "cycle", func(f fixture) { f.named["read z"].Steps = []history.Step{newRead("w", 7)} }},
		{"a read of another order", Serializable, "not a prefix", func(f fixture) { f.named["read z"].Steps[0].List = []int64{6} }},
		{"a missed own write", Serializable, "after it had appended", func(f fixture) { f.named["read y, append x"].Steps[2].List = []int64{1} }},
		{"a read of a later own write", Serializable, "later append", func(f fixture) {
			f.named["append z again"].Steps = []history.Step{newRead("z", 5, 6), newAppend("z", 6)}
		}},
		{"an invented element", Serializable, "no client appended", func(f fixture) { f.Final.Lists["v"] = []int64{99} }},

		{"a session that misses its write", Sessions, "session order", func(f fixture) { missZ(f).Session = f.named["append z"].Session }},
		{"an ignored token", Sessions, "had token", func(f fixture) { missZ(f).TokenBefore = f.named["append z"].Token }},
		{"tokens against the order", Sessions, "their tokens", func(f fixture) { f.named["append z again"].Token = "01" }},
		{"a snapshot against the order of tokens", Sessions, "token is lower", func(f fixture) {
			f.named["read z"].Steps = append(f.named["read z"].Steps, newRead("x", 1))
		}},
		{"a decreasing token", Sessions, "lowered", func(f fixture) { f.named["compare"].TokenBefore = "99" }},
		{"an old fresh read", FreshReads, "acknowledged", func(f fixture) { missZ(f).ReadMode = history.ModeFresh }},

		{"a refused append that took effect", Atomicity, "refused", func(f fixture) { f.setFailure("append w twice", history.Refused, "55R01") }},
		{"refused DDL that took effect", Atomicity, "refused", func(f fixture) { f.setFailure("create", history.Refused, "55R01") }},
		{"a refused value that was read", Atomicity, "no accepted write", func(f fixture) { f.setFailure("write secret", history.Refused, "55R01") }},
		{"half of an unknown write", Atomicity, "1 of the 2", func(f fixture) {
			f.setFailure("append w twice", history.Unknown, "40003")
			f.Final.Lists["w"] = []int64{7}
		}},
		{"a wrong status of aborted", Atomicity, "is aborted", func(f fixture) {
			f.setFailure("append w twice", history.Unknown, "40003")
			f.named["append w twice"].Statuses = []string{history.StatusPending, history.StatusAborted}
		}},
		{"a wrong status of committed", Atomicity, "is committed", func(f fixture) {
			f.setFailure("append w twice", history.Unknown, "40003")
			f.named["append w twice"].Statuses, f.Final.Lists["w"] = []string{history.StatusCommitted}, nil
		}},
		{"a status that changes", Atomicity, "changed", func(f fixture) {
			f.setFailure("transfer", history.Unknown, "40003")
			f.named["transfer"].Statuses = []string{history.StatusCommitted, history.StatusPending}
		}},
		{"a lost deferred call", Atomicity, "ran 0 times", func(f fixture) { f.Final.Lists["d"] = []int64{9} }},
		{"a deferred call of a refused write", Atomicity, "ran 1 times", func(f fixture) {
			f.setFailure("defer", history.Refused, "55R01")
			f.Final.Lists["d"] = []int64{10}
		}},
		{"a write that ran twice", Atomicity, "twice", func(f fixture) { f.Final.Lists["z"] = []int64{5, 6, 6} }},

		{"a wrong total", Bank, "total 11", func(f fixture) { f.named["balances"].Balances["eu/0"]++ }},
		{"an overdraft", Bank, "negative", func(f fixture) { f.named["balances"].Balances = map[string]int64{"eu/0": -1, "us/0": 11} }},
		{"balances that differ from the ledger", Bank, "ledger gives", func(f fixture) { f.Final.Balances = f.OpeningBalances }},
		{"an invented transfer", Bank, "clients sent", func(f fixture) { f.Final.Ledger[99] = true }},
		{"a wrongly declined transfer", Bank, "at least 3", func(f fixture) { f.named["declined"].Transfer.Amount = 3 }},
		{"a wrongly accepted transfer", Bank, "at most 3", func(f fixture) {
			f.named["declined"].Transfer.IsDeclined, f.Final.Ledger[2] = false, true
			f.Final.Balances = map[string]int64{"eu/0": -1, "us/0": 11}
		}},
		{"an index that differs", Indexes, "returned", func(f fixture) { f.named["compare"].Results[0] = "b" }},

		{"an erased value", Erasure, "canary-eu-1", func(f fixture) { f.named["read erased"].Secrets[0].Value = "canary-eu-1" }},
		{"a value read abroad", Residency, "expected a reference", func(f fixture) { f.named["read foreign"].Secrets[0].Value = "canary-us-1" }},
		{"a value written abroad", Residency, "stored", func(f fixture) { f.named["export"].Outcome = history.Committed }},
		{"a value in an error", Residency, "holds", func(f fixture) { f.named["export"].Message = history.RefusedCanary }},

		{"an internal error", Errors, "XX000", func(f fixture) { f.setFailure("compare", history.Refused, "XX000") }},
		{"a conflict outside BEGIN", Errors, "40001", func(f fixture) { f.setFailure("compare", history.Refused, "40001") }},
		{"a young snapshot that is too old", Errors, "72000", func(f fixture) { f.setFailure("compare", history.Refused, "72000") }},
		{"no answer", Errors, "no-answer", func(f fixture) { f.setFailure("compare", history.Unknown, history.CodeNoAnswer) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, report := newFixture(), Report{}
			test.falsify(f)
			report.CheckHistory(f.History)
			if test.promise == "" {
				require.Empty(t, report.ListViolated(), "%v", report)
				return
			}
			// A broken snapshot also contradicts the order of tokens.
			violated := report.ListViolated()
			require.Equal(t, []Promise{test.promise}, slices.DeleteFunc(violated, func(p Promise) bool {
				return p == Sessions && test.promise == Serializable
			}), "%v", report)
			require.Contains(t, report[test.promise].Examples[0], test.text)
		})
	}
}

func TestRestoreCheckFindsLostAndReturnedValues(t *testing.T) {
	expected := map[string]string{"live": "value", "erased": ""}
	for name, actual := range map[string]map[string]string{
		"correct": expected, "lost value": {"live": "", "erased": ""}, "returned value": {"live": "value", "erased": "old"}, "lost row": {"live": "value"},
	} {
		report := Report{}
		report.CheckRestoredSecrets(expected, actual)
		require.Equal(t, name == "correct", len(report.ListViolated()) == 0, name)
	}
}
