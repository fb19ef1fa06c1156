package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// modelCard follows the value that a card has in the backup.
type modelCard struct {
	id, owner int
	// hasValue means that the live row still has that value.
	hasValue bool
	// backupOwner and declaredOwner are its owners in the backup and at the last declaration, or 0.
	backupOwner, declaredOwner int
	// allOwners holds everyone who has had the value.
	allOwners []int
}

// Each history moves, overwrites and deletes backed-up values while their subject key is declared and withdrawn.
func TestErasureReachesTheOwnersOfAValueAfterRandomDeclarations(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkRandomDeclarations(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func checkRandomDeclarations(t *testing.T, random *rand.Rand) {
	const personCount, stepCount = 3, 10
	d, isDeclared, hasLostCapture := newTestDatabase(t, schemaWithoutCardOwner, peopleRows, "DELETE FROM charges"), random.IntN(3) == 0, false
	if isDeclared {
		d.executeScripts(declareCardOwner)
	}
	var cards []*modelCard
	for owner := 1; owner <= personCount; owner++ {
		cards = append(cards, &modelCard{id: 10 + owner, owner: owner, hasValue: true, backupOwner: owner, allOwners: []int{owner}})
	}
	b := d.writeBackup()
	declareKey := func() {
		if isDeclared = true; random.IntN(4) > 0 {
			d.captureDeclaration(declareCardOwner)
		} else {
			d.executeScripts(declareCardOwner)
			hasLostCapture = true
		}
		for _, card := range cards {
			if card.declaredOwner = 0; card.hasValue {
				card.declaredOwner = card.owner
			}
		}
	}
	tryReencryption := func() bool {
		err := b.addLateLinks(t.Context(), d, b.openRepository())
		require.True(t, err == nil || hasLostCapture && strings.Contains(err.Error(), "delete the backup"), "%v", err)
		return err == nil
	}
	for range stepCount {
		card, owner := cards[random.IntN(len(cards))], 1+random.IntN(personCount)
		switch choice := random.IntN(10); {
		case choice < 3 && isDeclared:
			d.executeScripts("ALTER TABLE cards RENAME CONSTRAINT cards_data_subject TO cards_not_data_subject")
			isDeclared = false
		case choice < 3:
			declareKey()
		case choice == 3:
			tryReencryption()
		case choice == 4:
			d.executeScripts(fmt.Sprint("DELETE FROM cards WHERE id = ", card.id))
			card.hasValue = false
		case choice == 5 || isDeclared:
			d.executeScripts(fmt.Sprintf("UPDATE cards SET person_id = %d, token = 'b' WHERE id = %d", owner, card.id))
			card.hasValue = false
		case card.hasValue:
			d.executeScripts(fmt.Sprintf("UPDATE cards SET person_id = %d WHERE id = %d", owner, card.id))
			card.owner, card.allOwners = owner, append(card.allOwners, owner)
		}
	}
	if !isDeclared {
		declareKey()
	}
	if !tryReencryption() {
		return
	}
	for erased := 1; erased <= personCount; erased++ {
		copied := b.copyDirectory()
		copied.eraseSubject(d, "people", int64(erased))
		values, err := copied.tryRestore()
		require.NoError(t, err)
		for _, card := range cards {
			if value := fmt.Sprint("cards-", card.id); erased == card.backupOwner || erased == card.declaredOwner {
				require.NotContains(t, values, value, "after the erasure of person %d", erased)
			} else if !slices.Contains(card.allOwners, erased) {
				require.Contains(t, values, value, "after the erasure of person %d", erased)
			}
		}
	}
}
