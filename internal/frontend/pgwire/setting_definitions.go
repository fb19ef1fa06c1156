package pgwire

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

// A normalizer validates the text of a setting's value and returns the form that SHOW displays. It
// fails with errInvalidValue, or with errUnsupportedValue if the value's behavior is not implemented.
type normalizer func(text string) (string, error)

var (
	errInvalidValue     = errors.New("invalid value")
	errUnsupportedValue = errors.New("unsupported value")
)

type settingDefinition struct {
	name, defaultValue string
	// normalize is nil for a setting that cannot be changed.
	normalize normalizer
	// isReported makes the server send ParameterStatus. isList admits several arguments in SET.
	isReported, isList bool
}

var readModes = map[string]gateway.ReadMode{"fresh": gateway.ReadFresh, "session": gateway.ReadSession, "stale": gateway.ReadStale}

var settingDefinitions = append([]settingDefinition{
	{name: "application_name", normalize: normalizeApplicationName, isReported: true},
	{name: "bytea_output", defaultValue: "hex", normalize: restrictValues(normalizeKeyword("hex", "escape"), "hex")},
	{name: "check_function_bodies", defaultValue: "on", normalize: normalizeBool},
	{name: "client_encoding", defaultValue: "UTF8", normalize: normalizeEncoding, isReported: true},
	{name: "client_min_messages", defaultValue: "notice", normalize: normalizeKeyword(
		"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning", "error")},
	{name: "data_directory_mode", defaultValue: "0700"},
	{name: "DateStyle", defaultValue: "ISO, MDY", normalize: normalizeDateStyle, isReported: true, isList: true},
	{name: "default_table_access_method", defaultValue: "heap", normalize: restrictValues(keepValue, "heap")},
	{name: "default_tablespace", normalize: restrictValues(keepValue, "")},
	{name: "default_transaction_deferrable", defaultValue: "off", normalize: normalizeBool},
	{name: "default_transaction_isolation", defaultValue: "serializable", normalize: normalizeIsolation},
	{name: "default_transaction_read_only", defaultValue: "off", normalize: normalizeBool, isReported: true},
	{name: "domicile.idempotency_key", normalize: keepValue},
	{name: "domicile.read_mode", defaultValue: "fresh", normalize: normalizeKeyword("fresh", "session", "stale")},
	{name: "domicile.session_token", normalize: normalizeToken},
	// Every positive value selects the shortest exact output.
	{name: "extra_float_digits", defaultValue: "1", normalize: restrictValues(normalizeInteger, "1", "2", "3")},
	{name: "idle_in_transaction_session_timeout", defaultValue: "0", normalize: restrictValues(normalizeDuration, "0")},
	{name: "idle_session_timeout", defaultValue: "0", normalize: restrictValues(normalizeDuration, "0")},
	{name: "in_hot_standby", defaultValue: "off", isReported: true},
	{name: "integer_datetimes", defaultValue: "on", isReported: true},
	{name: "IntervalStyle", defaultValue: "postgres", isReported: true, normalize: restrictValues(
		normalizeKeyword("postgres", "postgres_verbose", "sql_standard", "iso_8601"), "postgres", "iso_8601")},
	{name: "is_superuser", defaultValue: "on", isReported: true},
	{name: "jit", defaultValue: "off", normalize: restrictValues(normalizeBool, "off")},
	{name: "lc_collate", defaultValue: "C"},
	{name: "lc_ctype", defaultValue: "C.UTF-8"},
	{name: "lock_timeout", defaultValue: "0", normalize: normalizeDuration},
	{name: "max_identifier_length", defaultValue: "63"},
	{name: "password_encryption", defaultValue: "scram-sha-256", normalize: restrictValues(normalizeKeyword("scram-sha-256", "md5"), "scram-sha-256")},
	{name: "role", defaultValue: noRole, normalize: keepValue},
	{name: "row_security", defaultValue: "on", normalize: normalizeBool},
	{name: "search_path", defaultValue: `"$user", public`, normalize: normalizeSearchPath, isList: true},
	{name: "server_encoding", defaultValue: "UTF8", isReported: true},
	{name: "server_version", defaultValue: "15.0", isReported: true},
	{name: "server_version_num", defaultValue: "150000"},
	{name: "session_authorization", normalize: refuseValue, isReported: true},
	{name: "standard_conforming_strings", defaultValue: "on", normalize: restrictValues(normalizeBool, "on"), isReported: true},
	{name: "statement_timeout", defaultValue: "10s", normalize: normalizeDuration},
	{name: "synchronize_seqscans", defaultValue: "on", normalize: normalizeBool},
	{name: "synchronous_commit", defaultValue: "on", normalize: restrictValues(normalizeBool, "on")},
	{name: "TimeZone", defaultValue: "UTC", normalize: normalizeTimeZone, isReported: true},
	{name: "transaction_deferrable", defaultValue: "off", normalize: normalizeBool},
	{name: "transaction_isolation", defaultValue: "serializable", normalize: normalizeIsolation},
	// The empty value stands for default_transaction_read_only as of the start of the transaction.
	{name: "transaction_read_only", normalize: normalizeBool},
	{name: "wal_level", defaultValue: "logical"},
	{name: "xmloption", defaultValue: "content", normalize: restrictValues(normalizeKeyword("content", "document"), "content")},
}, listTuningSettings()...)

// Indexes in settingDefinitions of the settings that have an effect.
var (
	clientMinMessagesIndex    = getSettingIndex("client_min_messages")
	defaultReadOnlyIndex      = getSettingIndex("default_transaction_read_only")
	idempotencyKeyIndex       = getSettingIndex("domicile.idempotency_key")
	inHotStandbyIndex         = getSettingIndex("in_hot_standby")
	intervalStyleIndex        = getSettingIndex("IntervalStyle")
	isSuperuserIndex          = getSettingIndex("is_superuser")
	roleIndex                 = getSettingIndex("role")
	lockTimeoutIndex          = getSettingIndex("lock_timeout")
	readModeIndex             = getSettingIndex("domicile.read_mode")
	readOnlyIndex             = getSettingIndex("transaction_read_only")
	sessionAuthorizationIndex = getSettingIndex("session_authorization")
	sessionTokenIndex         = getSettingIndex("domicile.session_token")
	statementTimeoutIndex     = getSettingIndex("statement_timeout")
	timeZoneIndex             = getSettingIndex("TimeZone")
)

func getSettingIndex(name string) int {
	return slices.IndexFunc(settingDefinitions, func(definition settingDefinition) bool { return strings.EqualFold(definition.name, name) })
}

func findSetting(name string) (int, error) {
	if index := getSettingIndex(name); index >= 0 {
		return index, nil
	}
	if slices.Contains(missingSettingNames, strings.ToLower(name)) {
		return 0, sqlerr.NewUnsupported("the configuration parameter %q", name)
	}
	return 0, sqlerr.New(sqlerr.UndefinedObject, "unrecognized configuration parameter %q", name)
}

// findAssignedSetting is findSetting for SET, with which PostgreSQL defines any name that has a dot.
func findAssignedSetting(name string) (int, error) {
	index, err := findSetting(name)
	if prefix, _, isQualified := strings.Cut(name, "."); err != nil && isQualified && !strings.EqualFold(prefix, "domicile") {
		err = sqlerr.NewUnsupported("the custom configuration parameter %q", name)
	}
	return index, err
}

func newUnchangeableError(name string) error {
	return sqlerr.New(sqlerr.CantChangeRuntimeParameter, "parameter %q cannot be changed", name)
}

func (d *settingDefinition) normalizeValue(text string) (string, error) {
	if d.normalize == nil {
		return "", newUnchangeableError(d.name)
	}
	normalized, err := d.normalize(text)
	switch {
	case err == nil:
		return normalized, nil
	case errors.Is(err, errUnsupportedValue):
		return "", sqlerr.NewUnsupported("setting parameter %q to %q", d.name, text)
	default:
		return "", sqlerr.New(sqlerr.InvalidParameterValue, "invalid value for parameter %q: %q", d.name, text)
	}
}

func keepValue(text string) (string, error) { return text, nil }

func refuseValue(string) (string, error) { return "", errUnsupportedValue }

// restrictValues returns a normalizer that supports only some of the results of normalize.
func restrictValues(normalize normalizer, supported ...string) normalizer {
	return func(text string) (string, error) {
		normalized, err := normalize(text)
		if err == nil && !slices.Contains(supported, normalized) {
			err = errUnsupportedValue
		}
		return normalized, err
	}
}

func normalizeKeyword(keywords ...string) normalizer {
	return func(text string) (string, error) {
		if text = strings.ToLower(text); !slices.Contains(keywords, text) {
			return "", errInvalidValue
		}
		return text, nil
	}
}

func normalizeBool(text string) (string, error) {
	parsed, err := value.ParseText(value.NewType(value.Bool), text, nil)
	if err == nil && parsed.GetBool() {
		return "on", nil
	}
	return "off", err
}

func normalizeInteger(text string) (string, error) {
	number, err := strconv.Atoi(strings.TrimSpace(text))
	return strconv.Itoa(number), err
}

// normalizeIsolation accepts every level, since serializable satisfies them all.
func normalizeIsolation(text string) (string, error) {
	_, err := normalizeKeyword("serializable", "repeatable read", "read committed", "read uncommitted")(text)
	return "serializable", err
}

func normalizeApplicationName(text string) (string, error) {
	const maxLength = 63
	name := []byte(text[:min(len(text), maxLength)])
	for index, character := range name {
		if character < ' ' || character > '~' {
			name[index] = '?'
		}
	}
	return string(name), nil
}

// normalizeEncoding also accepts SQL_ASCII, which psql sends in the C locale: it means no conversion,
// so the client exchanges UTF-8 all the same.
func normalizeEncoding(text string) (string, error) {
	switch strings.ToUpper(strings.Trim(text, "'")) {
	case "UTF8", "UTF-8", "UNICODE":
		return "UTF8", nil
	case "SQL_ASCII":
		return "SQL_ASCII", nil
	default:
		return "", errUnsupportedValue
	}
}

func splitList(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return character == ',' || unicode.IsSpace(character) })
}

func normalizeDateStyle(text string) (string, error) {
	for _, item := range splitList(strings.ToUpper(text)) {
		if item != "ISO" && item != "MDY" && item != "US" {
			return "", errUnsupportedValue
		}
	}
	return "ISO, MDY", nil
}

// normalizeSearchPath accepts the paths that resolve every name as the default one does, and the empty one.
func normalizeSearchPath(text string) (string, error) {
	schemas := splitList(strings.ReplaceAll(text, `"`, ""))
	isUnknown := func(schema string) bool {
		return schema != "public" && schema != "$user" && schema != "pg_catalog" && !strings.HasPrefix(schema, catalog.DumpMarker)
	}
	if len(schemas) > 0 && !slices.Contains(schemas, "public") || slices.ContainsFunc(schemas, isUnknown) {
		return "", errUnsupportedValue
	}
	return strings.ReplaceAll(strings.Join(schemas, ", "), "$user", `"$user"`), nil
}

func normalizeTimeZone(text string) (string, error) {
	zone, err := value.LoadTimeZone(text)
	if err != nil && datetime.RefuseDaylightZone(text) != nil {
		return "", errUnsupportedValue
	} else if err != nil {
		return "", err
	}
	return zone.String(), nil
}

func normalizeToken(text string) (string, error) {
	if _, isValid := txn.ParseToken(text); !isValid {
		return "", errInvalidValue
	}
	return text, nil
}

// durationUnits is in descending order.
var durationUnits = []struct {
	name string
	size time.Duration
}{{"d", 24 * time.Hour}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}, {"ms", time.Millisecond}, {"us", time.Microsecond}}

// parseDuration parses a number with an optional unit, milliseconds by default, and rounds it to
// milliseconds.
func parseDuration(text string) (time.Duration, error) {
	text = strings.TrimSpace(text)
	digits := strings.TrimRightFunc(text, unicode.IsLetter)
	unitName := text[len(digits):]
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	for _, unit := range durationUnits {
		if unit.name == unitName || (unitName == "" && unit.size == time.Millisecond) {
			milliseconds := math.Round(number * float64(unit.size) / float64(time.Millisecond))
			if err == nil && milliseconds >= 0 && milliseconds <= math.MaxInt32 {
				return time.Duration(milliseconds) * time.Millisecond, nil
			}
		}
	}
	return 0, errInvalidValue
}

func normalizeDuration(text string) (string, error) {
	duration, err := parseDuration(text)
	for _, unit := range durationUnits {
		if duration > 0 && duration%unit.size == 0 {
			return strconv.FormatInt(int64(duration/unit.size), 10) + unit.name, nil
		}
	}
	return "0", err
}
