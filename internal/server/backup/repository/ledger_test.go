package repository

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestConcurrentErasuresShareABatch(t *testing.T) {
	const erasureCount = 20
	var r *Repository
	awaitCalls := sync.OnceFunc(func() {
		assert.Eventually(t, func() bool {
			callCount := 0
			for range r.recordCalls.Range {
				callCount++
			}
			return callCount == erasureCount
		}, time.Minute, time.Millisecond)
	})
	r = newFaultFixture(t).startProcess("owner", func(string) error {
		awaitCalls()
		return nil
	})
	var group errgroup.Group
	for key := range int64(erasureCount) {
		group.Go(func() error { return eraseTarget(r, newTarget(key, 0), 20) })
	}
	require.NoError(t, group.Wait())
	require.Len(t, r.state.erasures, erasureCount)
	require.Equal(t, r.state.erasures[0].Number, r.GetLastNumber())
}

func TestTakeOverFencesTheFormerOwnerAndAbandonsItsBackup(t *testing.T) {
	f := newFaultFixture(t)
	former, successor := f.startProcess("owner", nil), f.startProcess("successor", nil)
	running, err := startBackup(former, "second", 20)
	require.NoError(t, err)
	require.NoError(t, former.RegisterTargets(running, []holder.Target{addedTarget, keptTarget}))
	require.NoError(t, former.MarkRegistered("second"))
	addedSecret := requireKey(t, former, "second", addedTarget).Secret

	require.ErrorIs(t, successor.Claim(), ErrNotOwner)
	require.NoError(t, successor.TakeOver())
	for _, err := range []error{former.CompleteBackup("second"), former.DeleteBackup("first"), eraseTarget(former, keptTarget, 30), former.Purge(wholeStore)} {
		require.ErrorIs(t, err, ErrNotOwner)
	}
	require.ErrorContains(t, successor.CreateBackup("third", "third"), "take-over of this cluster is not complete")
	require.NoError(t, successor.CompleteTakeOver())
	require.NoError(t, successor.Purge(wholeStore))
	require.False(t, f.containsSecret(addedSecret))
	require.True(t, f.containsSecret(f.keptSecret))

	require.NoError(t, successor.DeleteBackup("first"))
	require.NoError(t, successor.Purge(wholeStore))
	require.False(t, f.containsSecret(f.keptSecret))
}

func TestTentativeErasureEndsOnlyWithItsOutcome(t *testing.T) {
	f := newFaultFixture(t)
	r := f.startProcess("owner", nil)
	recordAttempt := func(serial uint64, number int, requests ...Commit) {
		require.NoError(t, r.RecordAttempt(singleTableCluster{}, Attempt{txn.ID{Serial: serial}, number, 50}, requests))
	}
	countTentative := func() int { return len(r.ListTentativeErasures(r.FindBackup("first"))) }
	request := newCommit(erasedTarget, 0)
	recordAttempt(1, 2)
	recordAttempt(1, 1, request)
	require.Zero(t, countTentative(), "a delayed attempt follows its cancellation")
	recordAttempt(2, 1, request)
	require.NoError(t, r.SettleAttempts(49))
	require.Equal(t, 1, countTentative())
	require.NoError(t, r.SettleAttempts(50))
	require.Zero(t, countTentative())

	recordAttempt(3, 1, request)
	require.NoError(t, r.RaiseEpoch(60, 60))
	require.NoError(t, r.SettleAttempts(70))
	require.Equal(t, 1, countTentative(), "the recovery may have lost its commit")
	require.NoError(t, r.Purge(wholeStore))
	require.Equal(t, Key{Target: erasedTarget, Secret: f.erasedSecret}, requireKey(t, r, "first", erasedTarget))
}

func TestErasureDoesNotWaitForTheScrubAfterADeletion(t *testing.T) {
	var volumes volumePair
	var targets []holder.Target
	for key := range int64(3 * maxScrubCount) {
		targets = append(targets, newTarget(key, 0))
	}
	r := volumes.startProcess("owner", nil)
	require.NoError(t, takeBackup(r, "first", 10, targets...))
	var secrets []Secret
	for _, target := range targets {
		secrets = append(secrets, requireKey(t, r, "first", target).Secret)
	}
	countSecrets := func() int {
		return len(slices.DeleteFunc(slices.Clone(secrets), func(secret Secret) bool { return !volumes.containsSecret(secret) }))
	}
	last := slices.MaxFunc(targets, func(a, b holder.Target) int {
		return cmp.Compare(GetShardNumber(a.Holder.Key), GetShardNumber(b.Holder.Key))
	})
	require.NoError(t, takeBackup(r, "second", 20, last))
	require.NoError(t, r.DeleteBackup("first"))
	require.NoError(t, eraseTarget(r, last, 30))

	require.NoError(t, r.Purge(wholeStore))
	require.False(t, volumes.containsSecret(secrets[slices.Index(targets, last)]))
	require.Greater(t, countSecrets(), maxScrubCount)
	require.NoError(t, errors.Join(r.Purge(wholeStore), r.Purge(wholeStore)))
	require.Zero(t, countSecrets())
}

func TestNewBackupEndsTheWaitForAnInterruptedOne(t *testing.T) {
	r := newFaultFixture(t).startProcess("owner", nil)
	_, err := startBackup(r, "interrupted", 20)
	require.NoError(t, err)
	require.NoError(t, r.CreateBackup("next", "next"))
	commit := newCommit(erasedTarget, 30)
	commit.LaterBackupID = "next"
	for _, expected := range []Outcome{{AwaitedBackup: "interrupted"}, {IsRecorded: true}} {
		outcomes, err := r.RecordErasures(singleTableCluster{}, []Commit{commit})
		require.NoError(t, err)
		require.Equal(t, expected, outcomes[0])
		require.NoError(t, r.AbandonPredecessors("next"))
	}
	require.Equal(t, Complete, r.FindBackup("first").Phase)
}

func TestErasureOfASupersededClusterSelectsNoHolderOfTheOther(t *testing.T) {
	f, added := newFaultFixture(t), newTarget(2, 1)
	former, successor := f.startProcess("owner", nil), f.startProcess("successor", nil)
	require.NoError(t, errors.Join(successor.TakeOver(), successor.CompleteTakeOver(), takeBackup(successor, "second", 40, added), former.TakeOver()))
	outcomes, err := former.RecordErasures(singleTableCluster{}, []Commit{{ID: "id", Position: txn.Position{Time: 30}, Request: holder.Request{Subject: added.GetSubject()}}})
	require.NoError(t, err)
	require.Len(t, outcomes[0].Undecided, 1)
	require.False(t, requireKey(t, former, "second", added).IsErased)
}

func TestRepetitionStaysUndecidedUntilAnErasureReachesItsTables(t *testing.T) {
	r := newFaultFixture(t).startProcess("owner", nil)
	repetition, answer := newCommit(erasedTarget, 20), newCommit(erasedTarget, 40)
	repetition.Answer, repetition.ReachedTables, answer.ReachedTables = holder.Unconfirmed, []holder.Table{keptTarget.Table}, []holder.Table{keptTarget.Table}
	for undecidedCount, commit := range slices.Backward([]Commit{answer, newCommit(erasedTarget, 30)}) {
		outcomes, err := r.RecordErasures(singleTableCluster{}, []Commit{repetition, commit})
		require.NoError(t, err)
		require.Len(t, outcomes[0].Undecided, undecidedCount)
	}
}
