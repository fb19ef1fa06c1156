package hometransfer

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// commandVersion is the format version of the commands in a home log.
const commandVersion = 1

func putTime(t txn.Time, w *codec.Writer) { w.PutInt(int64(t)) }

func getTime(r *codec.Reader) txn.Time { return txn.Time(r.GetInt()) }

// getFixedList is codec.GetList for a list that must have count elements. The result has that many even
// if r fails.
func getFixedList[T any](r *codec.Reader, count int, get func(*codec.Reader) T) []T {
	items := codec.GetList(r, get)
	if len(items) != count {
		r.Fail()
		return make([]T, count)
	}
	return items
}

// getHome consumes a home below homeCount.
func getHome(r *codec.Reader, homeCount int) txn.Home {
	home := r.GetByte()
	if int(home) >= homeCount {
		r.Fail()
		return 0
	}
	return txn.Home(home)
}

// links is the newest transactions that join one home with others, among those that a node has executed.
type links struct {
	// shared holds, by home, the newest that names that home too.
	shared []txn.Seal
	// expiries holds, by home, the latest expiry of one that a gateway of that region submitted.
	expiries []txn.Time
}

func newLinks(homeCount int) links {
	return links{shared: make([]txn.Seal, homeCount), expiries: make([]txn.Time, homeCount)}
}

func (l links) merge(other links) {
	for home := range l.shared {
		l.shared[home], l.expiries[home] = txn.MaxSeal(l.shared[home], other.shared[home]), max(l.expiries[home], other.expiries[home])
	}
}

func (l links) encode(w *codec.Writer) {
	codec.PutList(w, l.shared, txn.Seal.Encode)
	codec.PutList(w, l.expiries, putTime)
}

func decodeLinks(r *codec.Reader, homeCount int) links {
	return links{shared: getFixedList(r, homeCount, txn.DecodeSeal), expiries: getFixedList(r, homeCount, getTime)}
}

// homeSurvey is the state of one home on one node.
type homeSurvey struct {
	frontier txn.Seal
	// gapTime is the seal time of the batch after a gap at which replay has stopped, or 0.
	gapTime txn.Time
	// pendingLinks is the homes of the unfinished transactions that the home has installed.
	pendingLinks txn.HomeSet
	links        links
}

// survey is a node's reply to a HomeSurveyRequest.
type survey struct {
	// requestedAt is the time of the request, by the requester's clock.
	requestedAt txn.Time
	// durableRound is the round that the node's durable checkpoint has begun, or 0.
	durableRound uint64
	// importing is the homes whose rows match no position, and detached those of them that await a copy.
	importing, detached txn.HomeSet
	// isWorldClaimed is set while a coordinator of the node's region may be about to detach home world.
	isWorldClaimed bool
	homes          []homeSurvey
}

func (s *survey) encode() (w codec.Writer) {
	putTime(s.requestedAt, &w)
	w.PutFixed64(s.durableRound)
	w.PutUint(uint64(s.importing))
	w.PutUint(uint64(s.detached))
	w.PutBool(s.isWorldClaimed)
	codec.PutList(&w, s.homes, func(home homeSurvey, w *codec.Writer) {
		home.frontier.Encode(w)
		putTime(home.gapTime, w)
		w.PutUint(uint64(home.pendingLinks))
		home.links.encode(w)
	})
	return w
}

func decodeSurvey(r *codec.Reader, homeCount int) *survey {
	return &survey{
		requestedAt: getTime(r), durableRound: r.GetFixed64(), importing: txn.HomeSet(r.GetUint()), detached: txn.HomeSet(r.GetUint()),
		isWorldClaimed: r.GetBool(),
		homes: getFixedList(r, homeCount, func(r *codec.Reader) homeSurvey {
			return homeSurvey{frontier: txn.DecodeSeal(r), gapTime: getTime(r), pendingLinks: txn.HomeSet(r.GetUint()), links: decodeLinks(r, homeCount)}
		}),
	}
}

// pageRequest asks a node for its rows of home from start on, as of seal. An empty start only asks it to
// keep those versions, and to send the summary once it has executed through seal.
type pageRequest struct {
	round uint64
	home  txn.Home
	seal  txn.Seal
	start []byte
}

func (p *pageRequest) encode(w *codec.Writer) {
	w.PutFixed64(p.round)
	w.PutByte(byte(p.home))
	p.seal.Encode(w)
	w.PutBytes(p.start)
}

func decodePageRequest(r *codec.Reader, homeCount int) pageRequest {
	return pageRequest{round: r.GetFixed64(), home: getHome(r, homeCount), seal: txn.DecodeSeal(r), start: r.GetBytes()}
}

// summary is what one node, or one zone, knows of a home at a seal besides its rows.
type summary struct {
	digest    uint64
	links     links
	deletions []shard.RelationDeletion
}

func (s *summary) encode(w *codec.Writer) {
	w.PutFixed64(s.digest)
	s.links.encode(w)
	codec.PutList(w, s.deletions, shard.RelationDeletion.Encode)
}

func decodeSummary(r *codec.Reader, homeCount int) summary {
	return summary{digest: r.GetFixed64(), links: decodeLinks(r, homeCount), deletions: codec.GetList(r, shard.DecodeRelationDeletion)}
}

// A HomePageReply is the request, one of these, and then a summary or a page.
const (
	replyRefused byte = iota
	replySummary
	replyPage
)

// page is all rows of one node's buckets from the start of its request up to end. It has no field for
// personal values.
type page struct {
	end  txn.Key
	rows []storage.KeyVersion
}

func (p *page) encode(w *codec.Writer) {
	w.PutBytes(p.end)
	codec.PutList(w, p.rows, func(stored storage.KeyVersion, w *codec.Writer) {
		w.PutBytes(stored.Key)
		stored.Position.Encode(w)
		w.PutBytes(stored.Row)
	})
}

func decodePage(r *codec.Reader) page {
	return page{end: txn.DecodeKey(r), rows: codec.GetList(r, func(r *codec.Reader) storage.KeyVersion {
		return storage.KeyVersion{Key: txn.DecodeKey(r), Version: storage.Version{Position: txn.DecodePosition(r), Row: r.GetBytes()}}
	})}
}

func getHomeSpan(home txn.Home) txn.Span {
	return txn.Span{Start: txn.NewKey(home, 0), End: txn.NewKey(home+1, 0)}
}

// The kinds of command. Each follows commandVersion, and precedes the number of its round.
const (
	// commandBegin continues with a generation, a set of homes and, by home, the frontier that it requires.
	commandBegin byte = iota + 1
	// commandPage continues with the source node, its pageRequest and its page.
	commandPage
	// commandCommit continues with a seal and a summary for each home of the round.
	commandCommit
)

func newCommand(kind byte, round uint64) codec.Writer {
	w := codec.Writer{commandVersion, kind}
	w.PutFixed64(round)
	return w
}

// IsCommand reports whether an encoded record carries a command of this package in place of a
// transaction. Its origin is 0, and the command is its personal section, which is never mirrored.
func IsCommand(record []byte) bool { return len(record) > 0 && record[0] == 0 }
