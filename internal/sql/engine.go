// Package sql is the facade of the SQL engine. A gateway prepares statements, runs them in a
// Transaction and encodes them as a program; every replica passes that program to Engine.Replay.
//
// A program is public. It holds canonical texts, which have no literals, and arguments in which each
// personal value is a reference. Gateways and replicas compile the same text with the same code, and
// replay is a pure function of the program, the catalog and the rows.
package sql

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/cache"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

const (
	catalogCacheCapacity = 16
	// statementCacheCapacity is in bytes of source text, those of called routines and expanded views included. Compiled
	// code is many times larger.
	statementCacheCapacity = 4 << 20
	// statementOverhead is the cost of a cached statement beyond its source text.
	statementOverhead = 256
)

// Engine compiles and executes statements. It is goroutine-safe.
type Engine struct {
	// ListPendingNodes is eval.Context.ListPendingNodes. It may be set only before the first use.
	ListPendingNodes func(startedAt txn.Time) []string
	// ListBucketOwners is eval.Context.ListBucketOwners.
	ListBucketOwners func() []eval.BucketOwner
	// FindUnrecordedErasures is eval.Context.FindUnrecordedErasures.
	FindUnrecordedErasures func() (map[string]bool, error)
	// AdoptClusterVersion, unless nil, receives the version of each catalog before LoadCatalog reads it.
	AdoptClusterVersion func(clusterversion.Version)
	// SeesVersion4Roles replays the DDL of programs before version 4 as the release of version 4 did, which aborts some that had
	// committed. It is set for data of clusterversion.OriginVersion4, whose replicas may have stored that outcome.
	SeesVersion4Roles bool

	regionNames []string
	catalogs    *cache.Cache[*catalog.Catalog]
	// statements is keyed by descriptor. An entry is valid for every catalog in which its
	// dependencies are unchanged.
	statements *cache.Cache[*compiledStatement]
	executions sync.Pool
	// independentArguments has the result of recordIndependence, by buildIndependenceKey.
	independentArguments *cache.Cache[argumentSet]
	// compileMemory counts the bytes of maxReplayCompileBytes.
	compileMemory *compileMemory
	// version1, version2 and version3 compile and cache the statements of programs of those versions.
	version1, version2, version3 *Engine
	version                      builtin.ProgramVersion
}

// NewEngine returns an Engine for a cluster whose region with Home h is regionNames[h].
func NewEngine(regionNames []string) *Engine {
	compileMemory := &compileMemory{Weighted: semaphore.NewWeighted(maxReplayCompileBytes)}
	newVersionEngine := func(version builtin.ProgramVersion) *Engine {
		return &Engine{version: version, compileMemory: compileMemory, statements: cache.New[*compiledStatement](statementCacheCapacity)}
	}
	return &Engine{
		SeesVersion4Roles: clusterversion.GetOrigin() == clusterversion.OriginVersion4,

		independentArguments: cache.New[argumentSet](independenceCacheCapacity),

		compileMemory: compileMemory,
		regionNames:   slices.Clone(regionNames),
		catalogs:      cache.New[*catalog.Catalog](catalogCacheCapacity),
		statements:    cache.New[*compiledStatement](statementCacheCapacity),
		version1:      newVersionEngine(builtin.ProgramVersion1),
		version2:      newVersionEngine(builtin.ProgramVersion2),
		version3:      newVersionEngine(builtin.ProgramVersion3),
		executions:    sync.Pool{New: func() any { return newExecution() }},
	}
}

// LoadCatalog returns the catalog in global, a snapshot of home txn.Global that holds only committed
// rows. It costs two Gets if that version is cached. For uncommitted DDL see Transaction.Catalog.
func (e *Engine) LoadCatalog(global kv.Store) (*catalog.Catalog, error) {
	version, err := catalog.ReadVersion(global)
	if err != nil {
		return nil, err
	}
	clusterVersion, err := catalog.ReadClusterVersion(global)
	if err != nil {
		return nil, err
	} else if e.AdoptClusterVersion != nil {
		e.AdoptClusterVersion(clusterVersion)
	}
	key := [9]byte{8: byte(clusterVersion)}
	binary.BigEndian.PutUint64(key[:], uint64(version))
	if cached, isCached := e.catalogs.GetBytes(key[:]); isCached {
		return cached, nil
	}
	loaded, err := catalog.Load(global)
	if err == nil {
		e.catalogs.Put(string(key[:]), loaded, 1)
	}
	return loaded, err
}

// recoverAsError, when deferred, turns a panic into XX000 in *err. Every replica would meet the same
// bug at the same record, so a crash would stop the whole cluster. Only the text of a runtime error is
// kept, because any other may hold a personal value.
func recoverAsError(err *error) {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		*err = sqlerr.New(sqlerr.InternalError, "internal error in the SQL engine: %v", cause)
	default:
		*err = sqlerr.New(sqlerr.InternalError, "internal error in the SQL engine")
	}
}
