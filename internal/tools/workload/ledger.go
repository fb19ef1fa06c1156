package workload

import (
	"context"
	_ "embed" // Provides go:embed.
	"fmt"
	"strings"
	"text/template"
	"time"
)

//go:embed ledger.sql
var ledgerTemplateSQL string

const (
	ledgerPayTemplateSQL           = "SELECT {{.Prefix}}_pay($1, $2, $3, $4, $5, $6{{if .HasFee}}, $7, $8{{end}})"
	ledgerBalanceChangeTemplateSQL = "SELECT id, balance - {{.OpeningCents}} FROM {{.Prefix}}_accounts WHERE home = $1"
)

const (
	ledgerAccountsPerUnit = 100
	defaultLedgerSize     = 1000
	defaultLedgerSkew     = 1.1
	maxPaymentCents       = 1000
	// With these opening balances, about a tenth and a third of the payments are declined in the steady state.
	regularLedgerCents, lowLedgerCents = 5 * maxPaymentCents, maxPaymentCents
	feeCents                           = 1
	// feeAccountID receives all fees of its home. The other accounts start at 1.
	feeAccountID = 0
	// resendFraction of the calls repeat one of the last resendWindow requests, which may still be in flight.
	resendFraction = 0.1
	resendWindow   = 200

	replyDeclined  = 0
	replyDuplicate = -1
)

// ledgerVariant selects the schema of a ledger workload. Its names are exported for the template.
type ledgerVariant struct {
	// Prefix starts the names of the variant's tables, so that all variants can share a database.
	Prefix string
	// Numbering is the source of an entry's number: "account", "counter", "upsert" or "max".
	Numbering          string
	OpeningCents       int64
	HasFee, HasResends bool
}

// ledgerLeg is one entry of a payment. Change is SQL, and starts with a sign.
type ledgerLeg struct{ Role, Change string }

// ListLegs returns the entries of a payment, in the order of the routine's parameters.
func (v ledgerVariant) ListLegs() []ledgerLeg {
	if v.HasFee {
		return []ledgerLeg{{"payer", "- p_cents"}, {"payee", fmt.Sprintf("+ (p_cents - %d)", feeCents)}, {"fee", fmt.Sprintf("+ %d", feeCents)}}
	}
	return []ledgerLeg{{"payer", "- p_cents"}, {"payee", "+ p_cents"}}
}

func (v ledgerVariant) expandTemplate(text string) string {
	var sql strings.Builder
	if err := template.Must(template.New(v.Prefix).Parse(text)).Execute(&sql, v); err != nil {
		panic(err) // The templates are constants.
	}
	return sql.String()
}

func newLedgerScenario(v ledgerVariant) *scenario {
	aggregateEntries := func(aggregate string) string {
		return v.expandTemplate("SELECT account_id, (" + aggregate + ")::bigint FROM {{.Prefix}}_entries WHERE home = $1 GROUP BY account_id")
	}
	// The numbers are distinct, so they are 1 to n if there are n of them, the lowest is 1 and the highest is n.
	equalities := []equality{
		{"gapless_numbers", aggregateEntries("CASE WHEN min(number) = 1 THEN max(number) ELSE 0 END"), aggregateEntries("count(*)")},
		{"entry_sums", v.expandTemplate(ledgerBalanceChangeTemplateSQL), aggregateEntries("sum(cents)")},
	}
	if v.Numbering != "max" {
		equalities = append(equalities, equality{"entry_counters", aggregateEntries("count(*)"), v.expandTemplate(
			`SELECT {{if eq .Numbering "account"}}id, entry_count FROM {{.Prefix}}_accounts{{else}}account_id, entry_count FROM {{.Prefix}}_counters{{end}} WHERE home = $1`)})
	}
	balances := &trackedCounter{name: "balance", sql: v.expandTemplate("SELECT id, balance FROM {{.Prefix}}_accounts WHERE home = $1"), isConserved: true}
	return &scenario{ledger: &v, schema: v.expandTemplate(ledgerTemplateSQL), unitName: "accounts", defaultSize: defaultLedgerSize, unitSize: ledgerAccountsPerUnit,
		defaultZipfExponent: new(defaultLedgerSkew), loadUnit: v.loadAccounts, counters: []*trackedCounter{balances}, equalities: equalities,
		checksumQueries: []string{aggregateEntries("sum(request_id % 1000003 * number % 1000003)")},
		fillTraffic: func(r *scenarioRun) {
			l := &ledgerRun{scenarioRun: r, variant: v, balances: balances, accounts: newZipfDistribution(int(r.Size), r.ZipfExponent),
				// A run makes fewer than one request a microsecond, so its IDs stay below those of every later run.
				firstRequestID: time.Now().UnixMicro(),
				payStatement:   &statement{"pay", v.expandTemplate(ledgerPayTemplateSQL)}}
			r.fillMixedTraffic(0, l.generatePayment, []*statement{l.payStatement})
			r.paymentCounts, r.checkRows = map[string]int64{}, l.checkEntries
		}}
}

func (v ledgerVariant) loadAccounts(ctx context.Context, s *session, home string, unit int64) error {
	var accounts, counters [][]any
	firstID := unit*ledgerAccountsPerUnit + 1
	if unit == 0 {
		firstID = feeAccountID
	}
	for id := firstID; id <= (unit+1)*ledgerAccountsPerUnit; id++ {
		accounts = append(accounts, []any{home, id, v.OpeningCents, int64(0)})
		if v.Numbering == "counter" {
			counters = append(counters, []any{home, id, int64(0)})
		}
	}
	if err := insertRows(ctx, s, v.Prefix+"_accounts", accounts); err != nil {
		return err
	}
	return insertRows(ctx, s, v.Prefix+"_counters", counters)
}

// ledgerRequest is one payment, which may be sent several times.
type ledgerRequest struct {
	cents int64
	// changes is parallel to ledgerVariant.ListLegs.
	changes []counterChange
	// payerNumber is the number in the reply that acknowledged the payment, or 0. scenarioRun.mutex guards it and isUnknown.
	payerNumber int64
	isUnknown   bool
}

// ledgerRun holds the requests of one run.
type ledgerRun struct {
	*scenarioRun
	variant      ledgerVariant
	payStatement *statement
	balances     *trackedCounter
	accounts     distribution
	// requests is indexed by the request's ID minus firstRequestID.
	requests       []*ledgerRequest
	firstRequestID int64
}

func (l *ledgerRun) selectAccount(home homeDataset) counterKey {
	return counterKey{l.balances, home.index, int64(l.accounts.selectIndex(l.Float64()) + 1)}
}

// createRequest may draw one account as both payer and payee.
func (l *ledgerRun) createRequest() *ledgerRequest {
	payerHome, cents := l.selectHome(), l.selectBetween(1, maxPaymentCents)
	payeeHome := l.selectCounterpart(payerHome, l.getCrossBorderFraction())
	request := &ledgerRequest{cents: cents, changes: []counterChange{{l.selectAccount(payerHome), -cents}, {l.selectAccount(payeeHome), cents}}}
	if l.variant.HasFee {
		feeHome := payeeHome
		for len(l.data) > 2 && payeeHome != payerHome && feeHome == payeeHome {
			feeHome = l.selectCounterpart(payerHome, 1)
		}
		request.changes[1].amount -= feeCents
		request.changes = append(request.changes, counterChange{counterKey{l.balances, feeHome.index, feeAccountID}, feeCents})
	}
	return request
}

// selectRequest returns a new or resent request, and the arguments of payStatement.
func (l *ledgerRun) selectRequest() (request *ledgerRequest, requestID int64, arguments []any) {
	index := len(l.requests)
	if l.variant.HasResends && index > 0 && l.Float64() < resendFraction {
		index -= 1 + l.IntN(min(index, resendWindow))
	} else {
		l.requests = append(l.requests, l.createRequest())
	}
	request, requestID = l.requests[index], l.firstRequestID+int64(index)
	arguments = []any{requestID, request.cents}
	for _, change := range request.changes {
		arguments = append(arguments, l.data[change.key.home].name, change.key.id)
	}
	return request, requestID, arguments
}

func (l *ledgerRun) generatePayment() *operation {
	request, requestID, arguments := l.selectRequest()
	payerHome := l.data[request.changes[0].key.home]
	farthestHome := payerHome
	for _, change := range request.changes {
		home := l.data[change.key.home]
		if farthestHome == payerHome || l.getRoundTrip(payerHome, home) > l.getRoundTrip(payerHome, farthestHome) {
			farthestHome = home
		}
	}
	return l.newTransaction(l.payStatement, payerHome, farthestHome, arguments, func(outcome status, reply result) bool {
		l.recordOutcome(request, requestID, outcome, reply)
		return true
	})
}

func (l *ledgerRun) recordOutcome(request *ledgerRequest, requestID int64, outcome status, reply result) {
	switch {
	case outcome == statusUnknown:
		request.isUnknown = true
		l.recordChanges(request.changes, outcome)
	case outcome != statusCommitted:
	case len(reply.rows) != 1 || reply.rows[0].isNull(0):
		l.wrongAnswers.add("request %d returned %d rows, expected one value", requestID, len(reply.rows))
	case reply.rows[0].getInt(0) == replyDeclined:
		l.paymentCounts["declined"]++
	case reply.rows[0].getInt(0) == replyDuplicate && l.variant.HasResends:
		l.paymentCounts["duplicate"]++
	case reply.rows[0].getInt(0) < 0 || request.payerNumber != 0:
		l.wrongAnswers.add("request %d returned entry number %d, after %d", requestID, reply.rows[0].getInt(0), request.payerNumber)
	default:
		l.paymentCounts["paid"]++
		request.payerNumber = reply.rows[0].getInt(0)
		l.recordChanges(request.changes, outcome)
	}
}
