package pgcatalog

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

// fixedSettings holds the name and value of the settings that are the same in every session. The
// gateway supplies the others.
var fixedSettings = [][2]string{
	{"bytea_output", "hex"}, {"client_encoding", "UTF8"}, {"default_transaction_isolation", "serializable"}, {"integer_datetimes", "on"},
	{"IntervalStyle", "postgres"}, {"jit", "off"}, {"lc_collate", "C"}, {"lc_ctype", "C.UTF-8"}, {"max_identifier_length", "63"}, {"max_index_keys", "32"},
	{"server_encoding", "UTF8"}, {"server_version", "15.0"}, {"server_version_num", "150000"}, {"standard_conforming_strings", "on"},
	{"synchronous_commit", "on"}, {"transaction_isolation", "serializable"},
}

func (s *snapshot) listFixedSettings() [][2]string {
	settings := slices.Clone(fixedSettings)
	if s.version.IsBeforeVersion4 {
		settings[slices.Index(settings, [2]string{"lc_ctype", "C.UTF-8"})][1] = "C"
	}
	return settings
}

func listSettingRows(s *snapshot) (rows []fields) {
	for _, setting := range s.listFixedSettings() {
		if setting[0] != "IntervalStyle" || s.version.IsBeforeVersion4 { // sessions can now change it
			rows = append(rows, fields{"name": setting[0], "setting": setting[1]})
		}
	}
	return rows
}

func (s *snapshot) findFixedSetting(name string) string {
	for _, setting := range s.listFixedSettings() {
		if strings.EqualFold(setting[0], name) {
			return setting[1]
		}
	}
	return ""
}

func getSetting(c *call) (any, error) {
	name := c.arguments[0].GetText()
	if strings.EqualFold(name, "TimeZone") {
		return datetime.GetZoneName(c.context.TimeZone), nil
	}
	if strings.EqualFold(name, "IntervalStyle") && datetime.HasISOIntervals(c.context.TimeZone) {
		return "iso_8601", nil
	}
	if setting := c.findFixedSetting(name); setting != "" {
		return setting, nil
	}
	return c.context.ReadSetting(c.arguments)
}
