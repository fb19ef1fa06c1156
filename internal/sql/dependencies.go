package sql

import (
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
)

// dependencies is the part of the catalog that a compiled statement depends on. Compiling its text
// against any catalog in which areCurrent holds gives the same code and the same fingerprint.
type dependencies struct {
	clusterVersion clusterversion.Version

	tables   []*catalog.Table
	routines []*catalog.Routine
	objects  []*catalog.Object
	// missingRoutines must stay undefined. They are not in the fingerprint, because a compilation
	// that finds one of them has it in routines.
	missingRoutines []plpgsql.RoutineName
	// isWholeCatalog means that any change to the catalog of compiledVersion outdates the statement.
	isWholeCatalog  bool
	compiledVersion catalog.Version
	// verifiedVersion is the catalog version that areDefinitionsCurrent last accepted.
	verifiedVersion atomic.Uint64
}

func (d *dependencies) areCurrent(c *catalog.Catalog) bool {
	return d.clusterVersion == c.ClusterVersion && d.areDefinitionsCurrent(c)
}

func (d *dependencies) areDefinitionsCurrent(c *catalog.Catalog) bool {
	if d.verifiedVersion.Load() == uint64(c.Version) {
		return true
	}
	if d.isWholeCatalog {
		return false
	}
	for _, table := range d.tables {
		if current := c.GetTable(table.ID); current == nil || current.Version != table.Version {
			return false
		}
	}
	if d.hasChangedRoutine(c) {
		return false
	}
	for _, object := range d.objects {
		if current := c.FindObject(object.Kind, object.Schema, object.Name); current == nil || current.Version != object.Version {
			return false
		}
	}
	for _, missing := range d.missingRoutines {
		if c.FindRoutine(missing.Schema, missing.Name) != nil {
			return false
		}
	}
	d.verifiedVersion.Store(uint64(c.Version))
	return true
}

func (d *dependencies) hasChangedRoutine(c *catalog.Catalog) bool {
	return slices.ContainsFunc(d.routines, func(routine *catalog.Routine) bool {
		current := c.FindRoutine(routine.Schema, routine.Name)
		return current == nil || current.Version != routine.Version
	})
}

// HasChangedRoutine reports whether c has dropped or replaced a routine that p calls.
func (p *Prepared) HasChangedRoutine(c *catalog.Catalog) bool {
	return p.compiled.dependencies.hasChangedRoutine(c)
}

// computeFingerprint returns a hash, never 0, that does not depend on the order of the lists.
func (d *dependencies) computeFingerprint() uint64 {
	var sum uint64
	addObject := func(schema, name string, version catalog.Version) {
		var w codec.Writer
		w.PutString(schema)
		w.PutString(name)
		w.PutFixed64(uint64(version))
		sum += xxhash.Sum64(w)
	}
	for _, table := range d.tables {
		addObject(table.Schema, table.Name, table.Version)
	}
	for _, routine := range d.routines {
		addObject(routine.Schema, routine.Name, routine.Version)
	}
	for _, object := range d.objects {
		addObject(object.Schema, object.Name, object.Version)
	}
	if d.isWholeCatalog {
		addObject("", "", d.compiledVersion)
	}
	if d.clusterVersion > clusterversion.First {
		addObject("", "cluster version", catalog.Version(d.clusterVersion))
	}
	return sum | 1
}
