package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// modelCard is a row of the table "cards". An owner of 0 is NULL.
type modelCard struct {
	owner  int
	serial uint64
}

// backedUpCard says whose erasure must remove the value of a card from one backup, and whose may.
type backedUpCard struct {
	modelCard
	// isDeclared means that the backup names the owner, and the card has not taken a value to another one since.
	isDeclared bool
	isOwner    map[int]bool
	isErased   bool
	// isReleased means that the card was deleted or truncated. heldOwners has each rider_id from the backup until then.
	isReleased bool
	heldOwners map[int]bool
	// mayBeErased means that one of heldOwners was erased, or any rider after a withdrawal of the key.
	mayBeErased bool
}

// ownershipModel changes the owners of cards, and the declaration of their subject key, at random.
type ownershipModel struct {
	*modelDatabase
	random     *rand.Rand
	isDeclared bool
	// mayBeDisputed means that a card was deleted after a backup, or written while its key was withdrawn.
	wasWithdrawn, mayBeDisputed bool
	// hasOwnerlessBackup means that a backup precedes the declaration, or has a card without an owner.
	hasOwnerlessBackup, isTruncatedAfterBackup bool
	cards                                      map[int]modelCard
	backedUp                                   map[*modelBackup]map[int]*backedUpCard
}

func (m *ownershipModel) backUpCards() {
	m.createBackup()
	cards := map[int]*backedUpCard{}
	m.hasOwnerlessBackup = m.hasOwnerlessBackup || !m.isDeclared
	for id, card := range m.cards {
		m.hasOwnerlessBackup = m.hasOwnerlessBackup || card.owner == 0
		cards[id] = &backedUpCard{modelCard: card, isDeclared: m.isDeclared && card.owner != 0, isOwner: map[int]bool{card.owner: m.isDeclared}, heldOwners: map[int]bool{card.owner: true}}
	}
	m.backedUp[m.backups[len(m.backups)-1]] = cards
}

// recordLastOwner precedes the removal of the value of a card. An erasure of its owner would have removed it too.
func (m *ownershipModel) recordLastOwner(id int) {
	for _, cards := range m.backedUp {
		if card := cards[id]; m.isDeclared && card != nil && card.serial == m.cards[id].serial {
			card.isOwner[m.cards[id].owner] = true
		}
	}
}

func (m *ownershipModel) releaseKey(id int) {
	delete(m.cards, id)
	for _, cards := range m.backedUp {
		if cards[id] != nil {
			cards[id].isReleased = true
		}
	}
}

func (m *ownershipModel) eraseRider(rider int) {
	liveValues, isLiveErased := listValues(m.loadCatalog(), m.store), map[uint64]bool{}
	if err := m.executeScript(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", rider)); err != nil {
		isAmbiguous := m.mayBeDisputed || m.isTruncatedAfterBackup && (m.hasOwnerlessBackup || m.wasWithdrawn)
		require.True(m.t, isAmbiguous && sqlerr.HasCode(err, sqlerr.ObjectNotInPrerequisiteState), "%v after\n%s", err, m)
		// The model sends no value twice.
		m.mustExecute(fmt.Sprintf("CALL domicile.erase_reused_key('riders', 'eu', %d, 'current')", rider))
	}
	for id, card := range m.cards {
		if m.isDeclared && card.owner == rider {
			m.recordLastOwner(id)
			isLiveErased[card.serial], m.cards[id] = true, modelCard{owner: rider}
		}
	}
	m.requireErased(liveValues, func(b *modelBackup, serial uint64, isRemoved bool) bool {
		for _, card := range m.backedUp[b] {
			if card.serial == serial {
				card.mayBeErased = card.mayBeErased || card.heldOwners[rider] || m.wasWithdrawn
				card.isErased = card.isErased || card.isOwner[rider] && (m.isDeclared || card.isDeclared) || isRemoved && !card.isDeclared && card.mayBeErased
				return card.isErased
			}
		}
		return isLiveErased[serial]
	})
}

func (m *ownershipModel) runStep() {
	id, rider := m.random.IntN(2), m.random.IntN(4)
	card, exists := m.cards[id]
	choice := m.random.IntN(14)
	if exists && (choice == 7 || choice > 8 && m.wasWithdrawn && !m.isDeclared) {
		m.mayBeDisputed = m.backups != nil
	}
	switch {
	case choice < 2:
		m.backUpCards()
	case choice < 5:
		m.eraseRider(max(rider, 1))
	case choice < 7:
		names := map[bool]string{true: "key_data_subject", false: "key_not_data_subject"}
		m.mustExecute(fmt.Sprintf("ALTER TABLE cards RENAME CONSTRAINT %s TO %s", names[m.isDeclared], names[!m.isDeclared]))
		m.isDeclared, m.wasWithdrawn = !m.isDeclared, m.wasWithdrawn || m.isDeclared
	case choice == 7:
		m.recordLastOwner(id)
		m.mustExecute(fmt.Sprintf("DELETE FROM cards WHERE id = %d", id))
		m.releaseKey(id)
	case choice == 8:
		if err := m.executeScript("TRUNCATE cards"); err != nil {
			require.True(m.t, sqlerr.HasCode(err, sqlerr.ObjectNotInPrerequisiteState), "%v after\n%s", err, m)
			return
		}
		for id := range m.cards {
			m.recordLastOwner(id)
			m.releaseKey(id)
		}
		m.isTruncatedAfterBackup = m.backups != nil
	case choice < 11 && exists && !m.isDeclared:
		m.mustExecute(fmt.Sprintf("UPDATE cards SET rider_id = nullif(%d, 0) WHERE id = %d", rider, id))
		m.cards[id] = modelCard{rider, card.serial}
		for _, cards := range m.backedUp {
			if cards[id] != nil {
				cards[id].isDeclared = false
			}
		}
	default:
		m.recordLastOwner(id)
		m.mustExecute(fmt.Sprintf("INSERT INTO cards VALUES (%d, nullif(%d, 0), 'value %d') ON CONFLICT (id) DO UPDATE SET rider_id = excluded.rider_id, token = excluded.token", id, rider, m.serial+1))
		m.cards[id] = modelCard{rider, m.serial}
	}
	for _, cards := range m.backedUp {
		if card := cards[id]; card != nil && !card.isReleased {
			card.heldOwners[m.cards[id].owner] = true
		}
	}
}

func TestErasureRemovesExactlyItsSubjectAfterRandomChangesOfOwners(t *testing.T) {
	for seed := range uint64(1000) {
		m := &ownershipModel{
			modelDatabase: newModelDatabase(t), random: rand.New(rand.NewPCG(seed, 0)), cards: map[int]modelCard{}, backedUp: map[*modelBackup]map[int]*backedUpCard{},
		}
		m.log = append(m.log, fmt.Sprintf("-- seed %d", seed))
		m.mustExecute(`CREATE TABLE riders (id int PRIMARY KEY);
			CREATE TABLE cards (id int PRIMARY KEY, rider_id int CONSTRAINT key_not_data_subject REFERENCES riders, token personal.text)`)
		m.mustExecute("INSERT INTO riders VALUES (1), (2), (3)")
		for range 10 + seed%40 {
			m.runStep()
		}
	}
}
