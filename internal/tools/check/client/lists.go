package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

const (
	// Operations use activeListCount lists of each home, and move on by one list after appendsPerList appends.
	activeListCount = 6
	appendsPerList  = 16
	// listsPerGroup is the number of lists with one partition value. routines.sql has it too.
	listsPerGroup       = 4
	listPageSize        = 2
	maxGlobalWriteDelay = 2 * time.Second

	selectGlobalLists = "SELECT id, elements FROM global.global_lists WHERE id BETWEEN $1 AND $2"
)

func parseList(text string) ([]int64, error) {
	var list []int64
	for field := range strings.FieldsSeq(text) {
		element, err := strconv.ParseInt(field, 10, 64)
		if err != nil {
			return nil, err
		}
		list = append(list, element)
	}
	return list, nil
}

// listTransaction builds the statements and the steps of one operation.
type listTransaction struct {
	*client
	operation  *history.Operation
	statements []*statement
	// steps holds the steps of each statement. Those of a read are empty until its rows have arrived.
	steps [][]history.Step
}

func (c *client) newListTransaction(form history.Form) *listTransaction {
	return &listTransaction{client: c, operation: &history.Operation{Kind: history.KindLists, Form: form, ReadMode: c.chooseReadMode()}}
}

// chooseListHome is chooseHome, except that some of the foreign choices are home world.
func (c *client) chooseListHome() string {
	if c.drawPercent(c.foreignPercent / 4) {
		return history.WorldHome
	}
	return c.chooseHome()
}

func (t *listTransaction) chooseList(home string) int64 {
	return t.appendCounts[home].Load()/appendsPerList + t.random.Int64N(activeListCount)
}

func (t *listTransaction) allocateElement(home string) int64 {
	t.appendCounts[home].Add(1)
	return t.allocateID()
}

func (t *listTransaction) addStatement(s *statement, steps ...history.Step) (index int) {
	t.statements, t.steps = append(t.statements, s), append(t.steps, steps)
	return len(t.steps) - 1
}

func (t *listTransaction) addAppend(home string) {
	id, element := t.chooseList(home), t.allocateElement(home)
	s := newStatement(`INSERT INTO lists VALUES ($1, $2, $3, $4)
		ON CONFLICT (home, group_id, id) DO UPDATE SET elements = lists.elements || ' ' || excluded.elements`,
		home, id/listsPerGroup, id, fmt.Sprint(element))
	if home == history.GlobalHome {
		s = newStatement(`INSERT INTO global.global_lists VALUES ($1, $2)
			ON CONFLICT (id) DO UPDATE SET elements = global_lists.elements || ' ' || excluded.elements`, id, fmt.Sprint(element))
	}
	t.addStatement(s, history.Step{Key: history.FormatKey(home, id), Element: element})
}

// addRead adds a read of one list or a range of lists, by one of the access paths.
func (t *listTransaction) addRead(home string) {
	const selectLists = "SELECT id, elements FROM lists WHERE home = $1 AND "
	id := t.chooseList(home)
	group := id / listsPerGroup
	switch path := t.random.IntN(8); {
	case home == history.GlobalHome:
		t.addRangeRead(home, id, id+2, newStatement(selectGlobalLists, id, id+2))
	case path == 0:
		t.addRangeRead(home, group*listsPerGroup, (group+1)*listsPerGroup-1, newStatement(selectLists+"group_id = $2", home, group))
	case path == 1:
		t.addRangeRead(home, group*listsPerGroup, (group+2)*listsPerGroup-1, newStatement(selectLists+"group_id BETWEEN $2 AND $3", home, group, group+1))
	case path == 2:
		t.addRangeRead(home, id, id+3, newStatement(selectLists+"id BETWEEN $2 AND $3", home, id, id+3))
	case path == 3 && t.operation.Form == history.FormInteractive:
		t.addPagedRead(home, id-2, id+4, selectLists)
	default:
		t.addRangeRead(home, id, id, newStatement(selectLists+"group_id = $2 AND id = $3", home, group, id))
	}
}

// addRangeRead adds s, which reads the lists from first to last. One without a row was read as empty.
func (t *listTransaction) addRangeRead(home string, first, last int64, s *statement) {
	index := t.addStatement(s)
	s.consume = func(rows [][]string) (err error) {
		t.steps[index], err = buildReadSteps(home, first, last, rows)
		return err
	}
}

// addPagedRead reads the lists from first to last with one statement for each page, in either direction.
func (t *listTransaction) addPagedRead(home string, first, last int64, selectLists string) {
	direction := choose(t.random, "ASC", "DESC")
	s := newStatement(fmt.Sprintf("%s id BETWEEN $2 AND $3 ORDER BY id %s LIMIT %d", selectLists, direction, listPageSize), home, first, last)
	index := t.addStatement(s)
	isLastPage := false
	s.consume = func(rows [][]string) error {
		from, to := first, last
		if isLastPage = len(rows) < listPageSize; !isLastPage {
			end, err := strconv.ParseInt(rows[len(rows)-1][0], 10, 64)
			if err != nil {
				return err
			}
			if direction == "ASC" {
				to, first = end, end+1
			} else {
				from, last = end, end-1
			}
		}
		steps, err := buildReadSteps(home, from, to, rows)
		t.steps[index] = append(t.steps[index], steps...)
		return err
	}
	s.repeat = func() []any {
		if isLastPage {
			return nil
		}
		return []any{home, first, last}
	}
}

func buildReadSteps(home string, first, last int64, rows [][]string) ([]history.Step, error) {
	var steps []history.Step
	for id := first; id <= last; id++ {
		steps = append(steps, history.Step{Key: history.FormatKey(home, id)})
	}
	for _, row := range rows {
		id, err := strconv.ParseInt(row[0], 10, 64)
		if err != nil || id < first || id > last || steps[id-first].List != nil {
			return nil, fmt.Errorf("list ID %q is repeated or outside %d to %d", row[0], first, last)
		}
		if steps[id-first].List, err = parseList(row[1]); err != nil {
			return nil, err
		}
	}
	return steps, nil
}

// addRoutineCall adds a call of run_steps that appends at least once.
func (t *listTransaction) addRoutineCall() {
	const stepCount = 3
	var arguments []any
	var steps []history.Step
	var home string
	var id int64
	appendIndex := t.random.IntN(stepCount)
	for i := range stepCount {
		home = t.chooseListHome()
		id = t.chooseList(home)
		step := history.Step{Key: history.FormatKey(home, id)}
		if i == appendIndex || t.drawPercent(25) {
			step.Element = t.allocateElement(home)
		}
		arguments, steps = append(arguments, home, id, step.Element), append(steps, step)
	}
	s := newStatement("SELECT * FROM run_steps($1, $2, $3, $4, $5, $6, $7, $8, $9)", arguments...)
	index := t.addStatement(s, slices.DeleteFunc(slices.Clone(steps), isRead)...)
	s.consume = func(rows [][]string) (err error) {
		if len(rows) != 1 {
			return fmt.Errorf("found %d rows, expected 1", len(rows))
		}
		steps[stepCount-1].Key = history.FormatKey(home, id+int64(len(rows[0][0])%2))
		for i := 0; i < stepCount && err == nil; i++ {
			steps[i].List, err = parseList(rows[0][i])
		}
		t.steps[index] = steps
		return err
	}
}

func isRead(step history.Step) bool { return step.Element == 0 }

func (t *listTransaction) run(ctx context.Context) {
	t.recordOperation(ctx, t.operation, func(ctx context.Context) error {
		defer func() { t.operation.Steps = slices.Concat(t.steps...) }()
		return t.connection.runTransaction(ctx, t.operation.Form, t.statements)
	})
}

func (c *client) runListTransaction(ctx context.Context) {
	c.runListSteps(ctx, choose(c.random, history.FormStatement, history.FormRoutine, history.FormPipeline, history.FormInteractive), choose(c.random, 0, 50, 50))
}

func (c *client) runListRead(ctx context.Context) {
	c.runListSteps(ctx, choose(c.random, history.FormStatement, history.FormPipeline, history.FormInteractive), 0)
}

func (c *client) runListSteps(ctx context.Context, form history.Form, appendPercent int) {
	t := c.newListTransaction(form)
	statementCount := 1
	if form == history.FormPipeline || form == history.FormInteractive {
		statementCount = 2 + c.random.IntN(3)
	}
	for range statementCount {
		switch {
		case form == history.FormRoutine:
			t.addRoutineCall()
		case c.drawPercent(appendPercent):
			t.addAppend(c.chooseListHome())
		case c.drawPercent(15):
			t.addRead(history.GlobalHome)
		default:
			t.addRead(c.chooseListHome())
		}
	}
	t.run(ctx)
}

// runEraRead reads the global lists and several homes, in any order, at one snapshot. Each further home
// can move the snapshot, while global writes move the era.
func (c *client) runEraRead(ctx context.Context) {
	t := c.newListTransaction(history.FormPipeline)
	homes := append([]string{history.GlobalHome, history.WorldHome}, c.regions...)
	for _, index := range c.random.Perm(len(homes)) {
		home := homes[index]
		first := t.appendCounts[home].Load() / appendsPerList
		last := first + activeListCount
		s := newStatement("SELECT id, elements FROM lists WHERE home = $3 AND id BETWEEN $1 AND $2", first, last, home)
		if home == history.GlobalHome {
			s = newStatement(selectGlobalLists, first, last)
		}
		t.addRangeRead(home, first, last, s)
	}
	t.run(ctx)
}

// runGlobalListTransaction appends to a global list. Each such write opens an era, so they are rare.
func (c *client) runGlobalListTransaction(ctx context.Context) {
	t := c.newListTransaction(choose(c.random, history.FormPipeline, history.FormInteractive))
	t.operation.IsGlobal = true
	t.addRead(history.GlobalHome)
	t.addAppend(history.GlobalHome)
	t.run(ctx)
	c.runListRead(ctx)
	c.sleepUpTo(maxGlobalWriteDelay)
	c.disconnect()
}
