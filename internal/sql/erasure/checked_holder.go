package erasure

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// OwnPosition stands in Row.InsertionPositions for the position of the erasing transaction, which no execution knows.
var OwnPosition = txn.Position{Era: math.MaxUint32}

// requireCheckedHolder fails a replay with kv.ErrStaleGuess unless request.Last is that of its dry run, which the gateway has
// checked with the repository. It returns the element of Row.InsertionPositions for request.
func requireCheckedHolder(c *eval.Context, home txn.Home, request holder.Request) (txn.Position, error) {
	if c.ClusterVersion < 5 {
		return txn.Position{}, nil
	}
	description := codec.Writer{byte(home)}
	request.Subject.Encode(&description)
	request.Last.Encode(&description)
	encoded, err := c.ComputeInLastDryRun(eval.NewSite("last holder "+string(description)), func() (eval.Outcome, error) {
		position, err := findInsertionPosition(c, home, request.Last.Holder)
		var w codec.Writer
		position.Encode(&w)
		return eval.Outcome{Disclosed: value.NewBytea(w)}, err
	})
	if err != nil {
		return txn.Position{}, err
	}
	r := codec.NewReader(encoded.GetBytes())
	return txn.DecodePosition(&r), nil
}

// findInsertionPosition runs at the gateway. It returns the zero position if id has no holder row.
func findInsertionPosition(c *eval.Context, home txn.Home, id holder.ID) (txn.Position, error) {
	if id.Insertion == (holder.Insertion{}) || c.ReadCommittedRow == nil {
		return txn.Position{}, nil
	} else if id.Insertion.Nonce == c.Nonce && id.Insertion.Time >= c.Now {
		return OwnPosition, nil
	}
	source := catalog.HolderSource{Table: catalog.TableIdentity(id.Table), Generation: txn.Time(id.Generation)}
	stored, position, err := c.ReadCommittedRow(source.BuildKey(home, []byte(id.Key)))
	if source.DecodeHolder([]byte(id.Key), stored) != id {
		return txn.Position{}, err
	}
	return position, err
}
