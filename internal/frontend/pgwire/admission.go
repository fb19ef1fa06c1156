package pgwire

import (
	"regexp"

	"github.com/domicile-db/domicile/internal/frontend/admission"
	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// Only a transaction's first call of the gateway is refused. BEGIN, SET and the like always run, since a client that has
// already sent the next statements would otherwise run those outside its block, or with other settings.

// AdmissionController is the part of admission.Controller that a Server uses.
type AdmissionController interface {
	IsExpired(wait eventloop.QueueWait) bool
	RecordRefusal()
}

// admissionState is the decision about the messages up to the next ReadyForQuery or Flush.
type admissionState uint8

const (
	admissionGranted admissionState = iota
	admissionPending
	admissionRefused
)

// queryPrefix matches only texts whose first statement is a call of the gateway.
var queryPrefix = regexp.MustCompile(`^(?i)\s*(select|insert|update|delete|with|call|copy)\s`)

// errRefused is never modified, unlike an error that leaves this file.
var errRefused = admission.NewRefusal()

// refusalResponse is all that a refused request outside a block gets.
var refusalResponse = func() []byte {
	var o output
	o.appendMessage(newErrorResponse("ERROR", errRefused))
	o.appendReadyForQuery(statusIdle)
	return o.buffer
}()

// resetAdmission precedes the wait for the client's next request.
func (c *connection) resetAdmission() {
	if c.admission = admissionGranted; !c.transaction.isInteractive {
		c.admission = admissionPending
		c.task.SetPriority(eventloop.NewRequest)
	}
}

// decideAdmission follows the arrival of input.
func (c *connection) decideAdmission() {
	if c.admission != admissionPending {
		return
	}
	c.task.SetPriority(eventloop.Normal)
	if c.admission = admissionGranted; c.server.Admission.IsExpired(c.task.GetQueueWait()) {
		c.admission = admissionRefused
	}
}

// checkAdmission returns 53000 if the request in progress is refused.
func (c *connection) checkAdmission() error {
	if c.admission != admissionRefused {
		return nil
	}
	c.server.Admission.RecordRefusal()
	return admission.NewRefusal()
}

// checkTextAdmission is checkAdmission before text is parsed. Whether a failure ends an idempotency key depends on the statement.
func (c *connection) checkTextAdmission(text string) error {
	if c.admission != admissionRefused || len(c.pipeline.calls) > 0 || c.transaction.status == statusFailed ||
		c.settings.hasIdempotencyKey() || !queryPrefix.MatchString(text) {
		return nil
	}
	return c.checkAdmission()
}

// tryRefuseStagedRequest reports whether it has answered the request at the start of the unparsed input with refusalResponse.
func (c *connection) tryRefuseStagedRequest() bool {
	request := &c.staged.request
	if c.settings.hasIdempotencyKey() || !request.parse(c.input.unparsed) || c.server.isDraining.Load() || c.convertReceiveError(nil) != nil {
		return false
	}
	s := c.statements[string(request.statementName)]
	isNamedQuery := request.form == formNamed && s != nil && s.Prepared != nil && s.Parsed.Kind == parser.Query
	if !isNamedQuery && (request.form == formNamed || !queryPrefix.Match(request.text)) || !c.tryLeaveBoundary() {
		return false
	}
	class := requeststats.None
	if isNamedQuery {
		if class = requeststats.Read; mayWrite(&s.Statement) {
			class = requeststats.Write
		}
		c.statistics.Record(class, 1, c.task.GetQueueWait().Duration, errRefused)
	} else {
		c.setStatement("", nil)
		c.releaseClosedStatements()
	}
	c.server.Admission.RecordRefusal()
	c.server.Statistics.RecordError(class, errRefused.Code)
	c.input.unparsed, c.output.buffer = c.input.unparsed[request.length:], append(c.output.buffer, refusalResponse...)
	c.output.flushBuffer()
	c.resetAdmission()
	c.enterBoundary()
	return true
}
