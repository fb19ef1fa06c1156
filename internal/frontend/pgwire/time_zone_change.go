package pgwire

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The calls that run together share the time zone of their arguments and results. So one that changes it with set_config
// must be alone in the pipeline.

// mayChangeTimeZone reports whether the statement of p has set_config, and the name of such a setting.
func mayChangeTimeZone(p *portal) bool {
	parsed := p.statement.Parsed
	if prepared := p.statement.Prepared; prepared != nil && !prepared.ChangesSettings || parsed.Kind == parser.DDL {
		return false
	}
	hasName := slices.ContainsFunc(parsed.Literals, func(literal parser.Literal) bool { return eval.IsTimeZoneSetting(literal.Text) }) ||
		slices.ContainsFunc(p.arguments, func(argument value.Value) bool {
			return !argument.IsNull() && argument.GetKind().IsText() && eval.IsTimeZoneSetting(argument.GetText())
		})
	if !hasName && !strings.Contains(parsed.Text, "'") {
		return false
	}
	text := strings.ToLower(parsed.Text)
	return strings.Contains(text, "set_config") && (hasName || strings.Contains(text, "'timezone'") || strings.Contains(text, "'intervalstyle'"))
}

// isolateTimeZoneChange runs the queued calls before p, which is for the gateway, if either may change the time zone.
func (c *connection) isolateTimeZoneChange(p *portal) error {
	if err := c.applyTimeZoneChange(); err != nil {
		return err
	}
	if len(c.pipeline.calls) > 0 && mayChangeTimeZone(p) {
		return c.drainPipeline()
	}
	return nil
}

// applyTimeZoneChange runs a queued call that may change the time zone. One that uses nothing else of its transaction does not make
// that interactive.
func (c *connection) applyTimeZoneChange() error {
	entries := c.pipeline.entries
	if len(entries) != 1 || entries[0].portal == nil || !mayChangeTimeZone(entries[0].portal) {
		return nil
	}
	described := *c.pipeline.calls[0].Statement
	if c.settings.effective.ArrivalMark = c.getArrivalMark(); described.Prepared == nil && c.session.Describe(&described) != nil {
		return c.drainPipeline()
	} else if prepared := described.Prepared; prepared.HasDependencies() || prepared.TakesAdvisoryLock || mayWrite(&described) {
		return c.drainPipeline()
	}
	return c.runPipeline()
}

// checkTimeZoneChange follows a call of set_config that has changed the time zone.
func (c *connection) checkTimeZoneChange(name string) error {
	if len(c.pipeline.calls) <= 1 {
		return nil
	}
	return sqlerr.NewUnsupported("set_config of %q in a routine or with a computed name, in a request with other statements", name).
		WithHint("Send the statement in a request of its own, or use SET.")
}
