package client

import (
	"context"
	"fmt"
	"strconv"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// Account 0 of each home is hot and well funded, so its bounded adds can skip pending versions. The
// others are often too low for a transfer, so their guards depend on the order.
const (
	accountsPerHome   = 5
	hotOpeningBalance = 2000
	openingBalance    = 100
	maxTransferAmount = 120
	accountPageSize   = 2
)

func (c *client) chooseAccount() int64 {
	if c.drawPercent(40) {
		return 0
	}
	return c.random.Int64N(accountsPerHome)
}

func (c *client) runBankOperation(ctx context.Context) {
	if c.drawPercent(min(c.foreignPercent, 35)) {
		c.readBalances(ctx)
		return
	}
	fromHome, from, toHome, to := c.chooseHome(), c.chooseAccount(), c.chooseHome(), c.chooseAccount()
	transfer := &history.Transfer{
		ID: c.allocateID(), From: history.FormatKey(fromHome, from), To: history.FormatKey(toHome, to), Amount: 1 + c.random.Int64N(maxTransferAmount),
	}
	o := &history.Operation{Kind: history.KindTransfer, Form: choose(c.random, history.FormRoutine, history.FormRoutine, history.FormInteractive), Transfer: transfer}
	var isAccepted string
	call := newStatement("SELECT transfer($1, $2, $3, $4, $5, $6)", transfer.ID, fromHome, from, toHome, to, transfer.Amount).withValue(&isAccepted)
	c.runOperation(ctx, o, call)
	transfer.IsDeclined = isAccepted == "false"
}

// addBalances adds rows of home, ID and balance to balances.
func addBalances(balances map[string]int64, rows [][]string) (err error) {
	for _, row := range rows {
		key := row[0] + "/" + row[1]
		if _, isRepeated := balances[key]; isRepeated {
			return fmt.Errorf("account %s is repeated", key)
		}
		if balances[key], err = strconv.ParseInt(row[2], 10, 64); err != nil {
			return err
		}
	}
	return nil
}

// readBalances reads all accounts with one statement, with one for each home, or page by page.
func (c *client) readBalances(ctx context.Context) {
	const selectAccounts = "SELECT home, id, balance FROM accounts"
	o := &history.Operation{
		Kind: history.KindBalances, Form: choose(c.random, history.FormStatement, history.FormPipeline, history.FormInteractive),
		ReadMode: c.chooseReadMode(), Balances: map[string]int64{},
	}
	consume := func(rows [][]string) error { return addBalances(o.Balances, rows) }
	if o.Form == history.FormStatement {
		c.runOperation(ctx, o, newStatement(selectAccounts).withConsumer(consume))
		return
	}
	var statements []*statement
	for _, index := range c.random.Perm(len(c.regions)) {
		for offset := 0; offset < accountsPerHome; offset += accountPageSize {
			page := newStatement(selectAccounts+" WHERE home = $1 ORDER BY id LIMIT $2 OFFSET $3", c.regions[index], accountPageSize, offset)
			statements = append(statements, page.withConsumer(consume))
		}
	}
	c.runOperation(ctx, o, statements...)
}
