package pgwire

import (
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

// settingValues holds a normalized value for each of settingDefinitions. It is immutable, so that a
// transaction without SET copies nothing.
type settingValues []string

func (values settingValues) replaceValue(index int, text string) settingValues {
	values = slices.Clone(values)
	values[index] = text
	return values
}

// settingStore holds the settings of one session, with PostgreSQL's transactional semantics.
type settingStore struct {
	// effective is derived from current. The gateway reads it on each call.
	effective        gateway.Settings
	statementTimeout time.Duration
	// login is the principal before any SET ROLE.
	login principal.Principal

	current    settingValues
	onCommit   settingValues // current without SET LOCAL
	onRollback settingValues
	initial    settingValues // what RESET restores: the defaults and the startup parameters
	reported   settingValues // what the client knows from ParameterStatus

	isChangedInTransaction, isChangedSinceReport bool
}

func (s *settingStore) loadDefaults(login principal.Principal, isSuperuser bool) {
	for _, definition := range settingDefinitions {
		s.initial = append(s.initial, definition.defaultValue)
	}
	s.login, s.initial[sessionAuthorizationIndex] = login, login.User
	if !isSuperuser {
		s.initial[isSuperuserIndex] = "off"
	}
	s.replaceAllValues(s.initial)
}

func (s *settingStore) getValue(index int) string {
	if index == readOnlyIndex && s.current[index] == "" {
		return s.onRollback[defaultReadOnlyIndex]
	}
	if index == roleIndex {
		name, _, _ := strings.Cut(s.current[index], roleIDSeparator)
		return name
	}
	return s.current[index]
}

func (s *settingStore) setValue(index int, normalized string, isLocal bool) {
	if s.current[index] == normalized && s.onCommit[index] == normalized {
		return
	}
	s.current = s.current.replaceValue(index, normalized)
	if !isLocal && index != readOnlyIndex {
		s.onCommit = s.onCommit.replaceValue(index, normalized)
	}
	s.isChangedInTransaction = true
	s.deriveEffectiveSettings()
}

func (s *settingStore) resetValue(name string, isLocal bool) error {
	index, err := findSetting(name)
	if err != nil {
		return err
	}
	if settingDefinitions[index].normalize == nil || index == readOnlyIndex {
		return newUnchangeableError(name)
	}
	s.setValue(index, s.initial[index], isLocal)
	return nil
}

// resetAll keeps the role, as in PostgreSQL.
func (s *settingStore) resetAll() {
	s.current = s.initial.replaceValue(readOnlyIndex, s.current[readOnlyIndex]).replaceValue(roleIndex, s.current[roleIndex])
	s.onCommit = s.initial.replaceValue(roleIndex, s.onCommit[roleIndex])
	s.isChangedInTransaction = true
	s.deriveEffectiveSettings()
}

func (s *settingStore) commitChanges() {
	if s.isChangedInTransaction {
		s.replaceAllValues(s.onCommit)
	}
}

func (s *settingStore) discardChanges() {
	if s.isChangedInTransaction {
		s.replaceAllValues(s.onRollback)
	}
}

// clearIdempotencyKey runs between transactions. It also clears a key that was a startup parameter, so
// that RESET cannot apply it to a second transaction.
func (s *settingStore) clearIdempotencyKey() {
	s.initial = s.initial.replaceValue(idempotencyKeyIndex, "")
	s.replaceAllValues(s.current.replaceValue(idempotencyKeyIndex, ""))
}

// substituteValues puts values in effect until its result is called. No setting may change meanwhile.
func (s *settingStore) substituteValues(values settingValues) (restore func()) {
	current := s.current
	s.current = values
	s.deriveEffectiveSettings()
	return func() {
		s.current = current
		s.deriveEffectiveSettings()
	}
}

func (s *settingStore) replaceAllValues(values settingValues) {
	s.current, s.onCommit, s.onRollback = values, values, values
	s.isChangedInTransaction = false
	s.deriveEffectiveSettings()
}

func (s *settingStore) deriveEffectiveSettings() {
	// Normalized values always parse.
	s.statementTimeout, _ = parseDuration(s.current[statementTimeoutIndex])
	zoneName := s.current[timeZoneIndex]
	if s.current[intervalStyleIndex] == "iso_8601" {
		zoneName = datetime.AddISOIntervals(zoneName)
	}
	zone, _ := value.LoadTimeZone(zoneName)
	lockTimeout, _ := parseDuration(s.current[lockTimeoutIndex])
	s.effective = gateway.Settings{
		Access:           s.effective.Access,
		Statistics:       s.effective.Statistics,
		Task:             s.effective.Task,
		LockTimeout:      lockTimeout,
		ReadMode:         readModes[s.current[readModeIndex]],
		StatementTimeout: s.statementTimeout,
		TimeZone:         zone,
		Role:             s.encodePrincipal(),
		IsReadOnly:       s.getValue(readOnlyIndex) == "on",
		IsDump:           s.isDump(),
		IdempotencyKey:   s.current[idempotencyKeyIndex],
	}
	s.isChangedSinceReport = true
}

// setTimeoutExemption suspends or restores statement_timeout, which does not apply to COPY. It still bounds the wait for a
// commit that is in doubt.
func (c *connection) setTimeoutExemption(isExempt bool) {
	effective, timeout := &c.settings.effective, c.settings.statementTimeout
	if effective.StatementTimeout, effective.InDoubtTimeout = timeout, 0; isExempt {
		effective.StatementTimeout, effective.InDoubtTimeout = 0, timeout
	}
}

// reportChanges sends a ParameterStatus for each reported setting whose value the client does not know.
func (s *settingStore) reportChanges(o *output) {
	if !s.isChangedSinceReport {
		return
	}
	for index, definition := range settingDefinitions {
		if definition.isReported && (s.reported == nil || s.reported[index] != s.current[index]) {
			o.appendMessage(&pgproto3.ParameterStatus{Name: definition.name, Value: s.current[index]})
		}
	}
	s.reported, s.isChangedSinceReport = s.current, false
}
