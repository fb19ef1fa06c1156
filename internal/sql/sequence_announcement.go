package sql

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// From cluster version 5 on, the global log announces a reset before a homed record queues it, and its publication removes the
// announcement. So the era of a session token tells which logs may have a reset that the token's session has read.

// ResetAnnouncement says that a record whose position has a time of at most Expiry may queue a reset. It is stored in JSON.
type ResetAnnouncement struct {
	// ID is CounterReset.AnnouncementID. It is 0 in the combination of those that have expired without a publication.
	ID     int64
	Expiry txn.Time
}

func buildAnnouncementKey(region txn.Home, counterID int64) txn.Key {
	return buildPublishedSerialKey(region, counterID).AppendInt(0)
}

// ReadAnnouncedExpiry returns the highest Expiry that region has announced for a sequence, or 0 if it has no announcement.
func ReadAnnouncedExpiry(region txn.Home, counterID int64, readGlobalRow func(txn.Key) (row.Row, error)) (expiry txn.Time, err error) {
	var announcements []ResetAnnouncement
	stored, readErr := readGlobalRow(buildAnnouncementKey(region, counterID))
	_, err = decodeJSONRow(stored, &announcements)
	for _, announcement := range announcements {
		expiry = max(expiry, announcement.Expiry)
	}
	return expiry, cmp.Or(readErr, err)
}

// NewResetAnnouncement returns the global call that stores announcement for the sequences with counterIDs, in the gateway's region.
func NewResetAnnouncement(announcement ResetAnnouncement, counterIDs []int64) InternalCall {
	call := newIntegerCall("CALL domicile.announce_resets($1, $2, $3)", announcement.ID, int64(announcement.Expiry))
	encoded, _ := json.Marshal(counterIDs)
	call.Arguments = append(call.Arguments, value.NewBytea(encoded))
	return call
}

func defineAnnouncementRoutine() plpgsql.SystemRoutine {
	routine := defineInternalRoutine("announce_resets", value.Void, globalEffects, announceResets, "id", "expiry", "data")
	routine.MinVersion = 5
	return routine
}

// NewResetWithdrawal returns the global call that removes the announcement with announcementID for the sequences with counterIDs.
func NewResetWithdrawal(announcementID int64, counterIDs []int64) InternalCall {
	return NewResetAnnouncement(ResetAnnouncement{ID: announcementID}, counterIDs)
}

// announceResets performs a withdrawal if the expiry is 0.
func announceResets(c *eval.Context, arguments []value.Value) (value.Value, error) {
	added := ResetAnnouncement{ID: arguments[0].GetInt(), Expiry: txn.Time(arguments[1].GetInt())}
	var counterIDs []int64
	err := json.Unmarshal(arguments[2].GetBytes(), &counterIDs)
	for index := 0; index < len(counterIDs) && err == nil; index++ {
		err = updateAnnouncements(c, c.Home, counterIDs[index], func(earlier []ResetAnnouncement) []ResetAnnouncement {
			if added.Expiry == 0 {
				return excludeAnnouncement(earlier, added.ID)
			}
			kept := []ResetAnnouncement{added}
			// An expired one is still needed in a region that lacks the log up to its Expiry.
			var expired ResetAnnouncement
			for _, announcement := range earlier {
				if announcement.ID == added.ID {
					kept[0].Expiry = max(added.Expiry, announcement.Expiry)
				} else if announcement.ID == 0 || announcement.Expiry < c.Now {
					expired.Expiry = max(expired.Expiry, announcement.Expiry)
				} else {
					kept = append(kept, announcement)
				}
			}
			if expired.Expiry != 0 {
				kept = append(kept, expired)
			}
			return kept
		})
	}
	return value.Null, err
}

// removeAnnouncement is part of the publication of reset.
func removeAnnouncement(c *eval.Context, reset CounterReset) error {
	if reset.AnnouncementID == 0 {
		return nil
	}
	return updateAnnouncements(c, reset.Region, reset.CounterID, func(announcements []ResetAnnouncement) []ResetAnnouncement {
		return excludeAnnouncement(announcements, reset.AnnouncementID)
	})
}

func excludeAnnouncement(announcements []ResetAnnouncement, announcementID int64) []ResetAnnouncement {
	return slices.DeleteFunc(announcements, func(announcement ResetAnnouncement) bool { return announcement.ID == announcementID })
}

func updateAnnouncements(c *eval.Context, region txn.Home, counterID int64, update func([]ResetAnnouncement) []ResetAnnouncement) error {
	key := buildAnnouncementKey(region, counterID)
	var announcements []ResetAnnouncement
	stored, readErr := c.Store.Get(key, kv.ForWrite)
	_, err := decodeJSONRow(stored, &announcements)
	if err = cmp.Or(readErr, err); err != nil {
		return err
	}
	if announcements = update(announcements); len(announcements) > 0 {
		return putSystemRow(c, key, encodeJSONRow(announcements))
	} else if stored != nil {
		return putSystemRow(c, key, nil)
	}
	return nil
}
