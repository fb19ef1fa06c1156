package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

// TriggerEvents is a set of row operations. The values are stored, and are those of pg_trigger.tgtype.
type TriggerEvents uint8

// The operations that fire a trigger.
const (
	InsertEvent TriggerEvents = 4 << iota
	DeleteEvent
	UpdateEvent
)

// TriggerEventNames holds the SQL keyword of each operation.
var TriggerEventNames = map[TriggerEvents]string{InsertEvent: "INSERT", DeleteEvent: "DELETE", UpdateEvent: "UPDATE"}

// Trigger defines a row-level trigger.
type Trigger struct {
	Name     string
	IsBefore bool `json:",omitempty"`
	Events   TriggerEvents
	// UpdateColumns holds the names in UPDATE OF.
	UpdateColumns []string `json:",omitempty"`
	// Condition is the WHEN clause, or "". TimeZone is that of its literals, or "" for UTC.
	Condition, TimeZone          string `json:",omitempty"`
	FunctionSchema, FunctionName string
	Arguments                    []string `json:",omitempty"`
	IsDisabled                   bool     `json:",omitempty"`
	Comment                      string   `json:",omitempty"`
	// ClusterVersion is the result of Catalog.GetDefinitionVersion when Condition was defined.
	ClusterVersion clusterversion.Version `json:",omitempty"`
}

// IsCalling reports whether routine is the function of t.
func (t *Trigger) IsCalling(routine *Routine) bool {
	return t.FunctionSchema == routine.Schema && t.FunctionName == routine.Name
}

// FindTrigger returns the index of the named trigger in t.Triggers, or -1.
func (t *Table) FindTrigger(name string) int {
	return slices.IndexFunc(t.Triggers, func(trigger Trigger) bool { return trigger.Name == name })
}
