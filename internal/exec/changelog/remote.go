package changelog

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxServedCount bounds the requests that a node serves at once. It drops further ones.
const maxServedCount = 64

// Client reads the Stores of its region, and serves that of its node. Its methods are goroutine-safe.
type Client struct {
	self  txn.NodeID
	store *Store
	// listNodes returns the nodes of the region, the preferred ones first.
	listNodes func() []txn.NodeID
	send      message.Sender
	served    chan struct{}
	// replies maps the ID of each request in flight to a channel of capacity 1.
	replies sync.Map
	// valueWaitStart is when awaitsValues first met a source without values, or nil.
	valueWaitStart atomic.Pointer[time.Time]
}

// NewClient returns the Client of node self. listNodes returns the nodes of the region, in the order of preference.
func NewClient(self txn.NodeID, store *Store, listNodes func() []txn.NodeID, send message.Sender) *Client {
	return &Client{self: self, store: store, listNodes: listNodes, send: send, served: make(chan struct{}, maxServedCount)}
}

// Receive handles a message.ChangesRequest or message.ChangesReply without blocking.
func (c *Client) Receive(m message.Message) error {
	r := codec.NewReader(m.Public)
	id := r.GetFixed64()
	if m.Kind == message.ChangesReply {
		if reply, isAwaited := c.replies.LoadAndDelete(id); isAwaited {
			m.Public = r.GetRemaining()
			reply.(chan message.Message) <- m
		}
		return r.Err()
	}
	request := decodeRequest(&r)
	if err := r.Finish(); err != nil {
		return err
	}
	select {
	case c.served <- struct{}{}:
		go func() {
			defer func() { <-c.served }()
			if err := background.Call(func() error {
				public, private := encodePage(id, c.store.Read(request))
				c.send(message.Message{To: m.From, Kind: message.ChangesReply, Public: public, Personal: private})
				return nil
			}); err != nil {
				c.store.Logger.Error("cannot serve a request for changes", "error", err)
			}
		}()
	default:
	}
	return nil
}

// fetchPage is Store.Read on node.
func (c *Client) fetchPage(ctx context.Context, node txn.NodeID, request Request) (page Page, err error) {
	if node == c.self {
		err = background.Call(func() error {
			page = c.store.Read(request)
			return nil
		})
		if err != nil {
			c.store.Logger.Error("cannot read the changes", "error", err)
		}
		return page, err
	}
	id, reply := rand.Uint64(), make(chan message.Message, 1)
	c.replies.Store(id, reply)
	defer c.replies.Delete(id)
	c.send(message.Message{To: node, Kind: message.ChangesRequest, Public: encodeRequest(id, &request)})
	select {
	case m := <-reply:
		return decodePage(m.Public, m.Personal)
	case <-ctx.Done():
		return Page{}, ctx.Err()
	}
}

func encodeRequest(id uint64, request *Request) []byte {
	var w codec.Writer
	w.PutFixed64(id)
	w.PutByte(byte(request.Home))
	request.After.Encode(&w)
	request.Buckets.Encode(&w)
	codec.PutList(&w, request.Relations, func(relation txn.RelationID, w *codec.Writer) { w.PutUint(uint64(relation)) })
	w.PutBool(request.HasValues)
	w.PutBool(request.isProbe)
	return w
}

func decodeRequest(r *codec.Reader) Request {
	request := Request{
		Home: txn.Home(r.GetByte()), After: DecodeCursor(r), Buckets: placement.DecodeBucketSet(r),
		Relations: codec.GetList(r, func(r *codec.Reader) txn.RelationID { return txn.RelationID(r.GetUint()) }),
		HasValues: r.GetBool(), isProbe: r.GetBool(),
	}
	if request.Home > txn.Global {
		r.Fail()
	}
	return request
}

func encodePage(id uint64, page Page) (public, private codec.Writer) {
	const headerBytes = 1024
	public = make(codec.Writer, 0, headerBytes+measureChanges(page.Changes))
	public.PutFixed64(id)
	page.Buckets.Encode(&public)
	page.Through.Encode(&public)
	public.PutBool(page.IsFinal)
	public.PutBool(page.lacksValues)
	public.PutCount(len(page.Changes))
	for i := range page.Changes {
		change := &page.Changes[i]
		if change.encode(&public); change.Personal != nil {
			private.PutUint(uint64(i))
			private.PutBytes(change.Personal)
		}
	}
	return public, private
}

func decodePage(public, private []byte) (Page, error) {
	r, values := codec.NewReader(public), codec.NewReader(private)
	page := Page{Buckets: placement.DecodeBucketSet(&r), Through: DecodeCursor(&r), IsFinal: r.GetBool(), lacksValues: r.GetBool(), Changes: codec.GetList(&r, decodeChange)}
	for len(values.GetRemaining()) > 0 && values.Err() == nil {
		if index := values.GetUint(); index < uint64(len(page.Changes)) {
			page.Changes[index].Personal = values.GetBytes()
		} else {
			values.Fail()
		}
	}
	return page, errors.Join(r.Finish(), values.Finish())
}
