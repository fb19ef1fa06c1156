package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

const (
	// These bound the inputs kept for records that have not arrived. The rest are
	// requested later.
	maxEarlyInputsCount, maxEarlyInputsBytes = 100_000, 32 << 20
	// messageFlushBytes is the size at which a batch of items is sent without waiting for more.
	messageFlushBytes = 1 << 20
)

// exchange is the state of a transaction whose footprint spans several nodes of the zone. Each reader
// sends its inputs to each writer, and each writer executes the transaction.
type exchange struct {
	readers, writers []txn.NodeID
	// responder is the writer that reports the outcome.
	responder txn.NodeID
	// sent is this node's inputs, once they are complete. This node executes on exactly these.
	sent *sharedInputs
	// own is the memory of sent.
	own sharedInputs
	// received holds the newest inputs from each of the other readers.
	received []sharedInputs
	// downloads holds the large inputs that other readers have offered, until they are in received.
	downloads []download
	// hasUsedInputs is set once an execution has started on received.
	hasUsedInputs bool
	// wasWaiting is set by one request round and acted on by the next.
	wasWaiting bool
	// discardedBy is a reader that reported that it no longer has its inputs, or 0. discardedRoundCount
	// counts the request rounds since then in which no other replica supplied them.
	discardedBy         txn.NodeID
	discardedRoundCount int
	// discardingNodes has every node of any zone that has reported that, even if another has supplied the inputs.
	discardingNodes []txn.NodeID
}

// sharedInputs is one node's part of a transaction's inputs.
type sharedInputs struct {
	// from is the reader in this zone, even if one of its replicas sent the inputs.
	from txn.NodeID
	// dependencies is those of the node that sent the inputs. It is nil in a node's own.
	dependencies []Dependency
	position     txn.Position
	homes        txn.HomeSet
	// payload is empty if these inputs alone exceed the limits of the record.
	payload []byte
	// checksum is not 0 if payload is large, and is then offered instead of sent.
	checksum uint64
	// values is set only if the record returns personal values. Checkpoints do not keep it.
	values personal.Values
}

// itemBatch accumulates one message. Each item has one length-prefixed field in personal.
type itemBatch struct {
	public, personal codec.Writer
	// previousLength is the length of the last message, up to maxBufferBytes.
	previousLength int
}

func (b *itemBatch) isFull() bool { return len(b.public)+len(b.personal) >= messageFlushBytes }

// addPosition appends an item that names a transaction.
func (b *itemBatch) addPosition(position txn.Position, homes txn.HomeSet) {
	position.Encode(&b.public)
	b.public.PutUint(uint64(homes))
	b.personal.PutBytes(nil)
}

// peerState is what an Engine keeps about one node that it exchanges inputs with.
type peerState struct {
	node                                 txn.NodeID
	inputs, outcomes, requests, discards itemBatch
	// isUnflushed is set while exchanger.unflushedPeers has the peer.
	isUnflushed bool
	retries     outcomeRetries
	// replicas is the nodes in other zones that store the same buckets.
	replicas []txn.NodeID
	// isBypassed is set for a node of this zone while its replicas deliver its inputs before it does.
	isBypassed bool
	// subscribedRoundCount is the number of request rounds for which a node of another zone still gets
	// this node's inputs without asking.
	subscribedRoundCount int
	notice               checkpointNotice
	// silentSweepCount counts the outbox sweeps since its last notice.
	silentSweepCount int
	// sharedTimes holds, by home, the highest position time of the inputs that it has sent.
	sharedTimes [txn.Global]txn.Time
}

// exchanger is the part of an Engine that talks to the other nodes of its zone, and to their replicas.
type exchanger struct {
	// scheduler is that of the Engine, and transactions holds its transactions by position.
	*scheduler
	transactions map[txn.Position]*transaction
	// isPassed is Engine.isPassed.
	isPassed func(txn.HomeSet, txn.Position) bool

	// peerStates is indexed by zone, then by index in the zone. A zone with another number of nodes
	// divides the buckets differently, and is empty.
	peerStates [placement.ZonesPerRegion][]peerState
	// unflushedPeers is those whose batches may have items, so that a Run does not visit the whole region.
	unflushedPeers []*peerState
	earlyInputs    map[txn.Position][]sharedInputs
	earlyBytes     int
	requestedAt    txn.Time
	// hasLostInputs is set once a transaction needs inputs that no reachable replica has.
	hasLostInputs bool
	// The owner passes each batch to Dependencies, and stores the inherited ones in checkpoints.
	Dependencies DependencyTracker
	outboxState
}

func newExchanger(distributed *scheduler, isPassed func(txn.HomeSet, txn.Position) bool) exchanger {
	topology := distributed.Topology
	x := exchanger{
		scheduler: distributed, transactions: map[txn.Position]*transaction{}, isPassed: isPassed, Dependencies: newDependencyTracker(topology.ListStreams()),
		earlyInputs: map[txn.Position][]sharedInputs{}, outboxState: outboxState{outboxValues: map[txn.Position]personal.Values{}},
	}
	for zone := range x.peerStates {
		if x.sharesDivision(placement.Location{Region: x.region, Zone: zone}) {
			// The capacity keeps the results of getPeer valid when the zone grows.
			x.peerStates[zone] = make([]peerState, 0, topology.GetMaxZoneSize(x.region))
		}
	}
	x.addPeers(x.getZoneSize())
	return x
}

func (e *nodeState) getZoneSize() int {
	return len(e.Topology.ListZoneNodes(e.region, e.Topology.GetLocation(e.Self).Zone))
}

// addPeers extends peerStates to setCount replica sets.
func (e *exchanger) addPeers(setCount int) {
	for zone, peers := range e.peerStates {
		for index := len(peers); peers != nil && index < setCount; index++ {
			node := e.Topology.GetNode(placement.Location{Region: e.region, Zone: zone, Index: index})
			e.peerStates[zone] = append(e.peerStates[zone], peerState{node: node, replicas: e.Topology.ListBucketReplicas(node)})
		}
	}
}

// isDropped reports whether the replica set of peer has been drained and stopped.
func (e *exchanger) isDropped(peer *peerState) bool {
	return !e.Topology.IsActive(peer.node) && !slices.Contains(e.ownership.Load().newest.Members, e.findLocalReplica(peer.node))
}

func (e *exchanger) iteratePeers(yield func(*peerState) bool) {
	for _, zone := range e.peerStates {
		for index := range zone {
			if !yield(&zone[index]) {
				return
			}
		}
	}
}

// getPeer returns the state of node, for which findLocalReplica is not 0.
func (e *exchanger) getPeer(node txn.NodeID) *peerState {
	location := e.Topology.GetLocation(node)
	if location.Index >= len(e.peerStates[location.Zone]) {
		e.addPeers(location.Index + 1)
	}
	return &e.peerStates[location.Zone][location.Index]
}

// findLocalReplica returns the node of this zone that stores the same buckets as node, or 0 if there
// is none or node is in another region.
func (e *exchanger) findLocalReplica(node txn.NodeID) txn.NodeID {
	location := e.Topology.GetLocation(node)
	if location.Region != e.region || e.peerStates[location.Zone] == nil {
		return 0
	}
	location.Zone = e.Topology.GetLocation(e.Self).Zone
	return e.Topology.GetNode(location)
}

// planExchange assigns the roles of t. Every node of the zone computes the same ones.
func (e *exchanger) planExchange(t *transaction) *exchange {
	if t.exchangeBuffer == nil {
		t.exchangeBuffer = &exchange{}
	}
	plan := t.exchangeBuffer
	*plan = exchange{readers: plan.readers[:0], writers: plan.writers[:0], received: plan.received[:0], own: sharedInputs{payload: plan.own.payload}}
	assign := func(node txn.NodeID, mode txn.Mode) {
		if !slices.Contains(plan.readers, node) {
			plan.readers = append(plan.readers, node)
		}
		if mode != txn.Read && !slices.Contains(plan.writers, node) {
			plan.writers = append(plan.writers, node)
		}
	}
	for i, access := range t.record.Footprint.Keys {
		assign(t.keys[i].owner, access.Mode)
	}
	for _, access := range t.record.Footprint.Spans {
		for _, owner := range e.getZoneMap(t.position.Era).ListSpanOwners(access.Span) {
			assign(owner, access.Mode)
		}
	}
	if len(plan.writers) == 0 {
		plan.writers = append(plan.writers, plan.readers[:min(1, len(plan.readers))]...)
	}
	if origin := e.findLocalReplica(t.record.ID.Origin); slices.Contains(plan.writers, origin) {
		plan.responder = origin
	} else if len(plan.writers) > 0 {
		plan.responder = plan.writers[0]
	}
	return plan
}

// shareInputs sends t's local inputs, which are complete, to the other writers, unless it has already.
// It may postpone or suspend t instead.
func (e *exchanger) shareInputs(t *transaction) error {
	if t.exchange.sent != nil {
		return nil
	}
	t.exchange.own = sharedInputs{from: e.Self, position: t.position, homes: t.record.Homes, payload: t.exchange.own.payload[:0]}
	if hasRecipient := len(t.exchange.writers) > 1 || t.exchange.writers[0] != e.Self; hasRecipient && !t.isTooLarge() {
		if t.localSize.KeyBytes+t.localSize.SpanBytes > e.LargeInputBytes {
			e.shareLargeInputs(t)
			return nil
		}
		if err := e.encodeLocalInputs(t); err != nil {
			return err
		}
	}
	e.sendOwnInputs(t)
	return nil
}

// shareLargeInputs postpones t, or suspends it while a Job encodes its inputs.
func (e *exchanger) shareLargeInputs(t *transaction) {
	if !e.admitLargeInputs(t) || !e.acquireSlot(t, max(e.classifyCost(t), mediumSlot)) {
		return
	}
	e.startJob(t, e.encodeLocalInputs, func(copied *transaction) error {
		t.exchange.own = copied.exchange.own
		e.sendOwnInputs(t)
		return e.owner.gatherAndExecute(t)
	})
}

// copyInputs returns an exchange with only the inputs of x, which later messages do not change.
func (x *exchange) copyInputs() *exchange {
	return &exchange{own: x.own, received: slices.Clone(x.received)}
}

func (x *exchange) hasSameInputs(other *exchange) bool {
	return slices.EqualFunc(x.received, other.received, func(a, b sharedInputs) bool { return bytes.Equal(a.payload, b.payload) })
}

func (e *exchanger) sendOwnInputs(t *transaction) {
	t.exchange.sent = &t.exchange.own
	if t.record.ReturnsPersonal {
		t.exchange.sent.values = slices.Concat(t.values...)
	}
	for _, writer := range t.exchange.writers {
		if writer == e.Self {
			continue
		}
		e.sendInputs(writer, t.exchange.sent)
		for _, replica := range e.getPeer(writer).replicas {
			if e.getPeer(replica).subscribedRoundCount > 0 {
				e.sendInputs(replica, t.exchange.sent)
			}
		}
	}
}

// encodeLocalInputs sets the payload of t.exchange.own. A Job may call it.
func (e *exchanger) encodeLocalInputs(t *transaction) error {
	rowCount, err := e.countSpanRows(t)
	if err != nil {
		return err
	}
	// A key and a row below 2 MiB need at most this much for their lengths.
	const lengthBytes = 5
	own, size := &t.exchange.own, t.localSize
	payload := codec.Writer(slices.Grow(own.payload, size.KeyBytes+size.SpanBytes+lengthBytes*(1+len(t.keys)+rowCount)))
	for i, input := range t.inputs.Keys {
		if t.keys[i].owner == e.Self {
			payload.PutBytes(input.Row)
			payload.PutBytes(input.High)
		}
	}
	payload.PutCount(rowCount)
	own.payload = payload
	for _, input := range t.spanRows {
		own.appendSpanRow(input.Key, input.Row)
	}
	if e.isStreamed(t) {
		err = e.visitSpanRows(t, t.record.Footprint.Spans, false, func(found storage.KeyVersion) { own.appendSpanRow(found.Key, found.Row) })
	}
	own.setChecksumIfLarge(e.LargeInputBytes)
	return err
}

func (s *sharedInputs) appendSpanRow(key txn.Key, value row.Row) {
	w := (*codec.Writer)(&s.payload)
	w.PutBytes(key)
	w.PutBytes(value)
}

func (e *exchanger) sendInputs(to txn.NodeID, inputs *sharedInputs) {
	if inputs.checksum != 0 {
		e.offerInputs(to, inputs)
		return
	}
	pending := &e.openBatches(to).inputs
	if pending.public == nil {
		pending.public = make(codec.Writer, 0, pending.previousLength+len(inputs.payload)+64)
	}
	inputs.encode(&pending.public)
	pending.personal.PutBytes(inputs.values)
	if pending.isFull() {
		e.flushBatch(to, message.Inputs, pending)
	}
}

func (s *sharedInputs) encode(w *codec.Writer) {
	s.position.Encode(w)
	w.PutUint(uint64(s.homes))
	w.PutBytes(s.payload)
}

func decodeSharedInputs(r *codec.Reader, from txn.NodeID) sharedInputs {
	return sharedInputs{from: from, position: txn.DecodePosition(r), homes: txn.HomeSet(r.GetUint()), payload: r.GetBytes()}
}

// assembleInputs fills in the inputs of the other readers. It reports whether all inputs together are within
// the limits of the record.
func (t *transaction) assembleInputs() (isWithinLimits bool) {
	spanRows, size := slices.Clip(t.spanRows), t.localSize
	for _, received := range t.exchange.received {
		if len(received.payload) == 0 {
			return false
		}
		r := codec.NewReader(received.payload)
		for i := range t.keys {
			if t.keys[i].owner == received.from {
				t.inputs.Keys[i] = workspace.KeyInput{Row: r.GetBytes(), High: r.GetBytes()}
				size.AddKeyRow(t.record.Footprint.Keys[i].Mode, len(t.inputs.Keys[i].Row))
			}
		}
		rowCount := r.GetCount()
		spanRows = slices.Grow(spanRows, rowCount)
		for range rowCount {
			input := workspace.Write{Key: txn.DecodeKey(&r), Row: r.GetBytes()}
			spanRows = append(spanRows, input)
			if !t.record.Footprint.IsInTail(input.Key) {
				size.AddSpanRow(input.Key, len(input.Row))
			}
		}
		if r.Finish() != nil {
			panic(fmt.Sprintf("shard: inputs from node %d do not match the record at %v", received.from, t.position))
		}
	}
	if len(spanRows) > len(t.spanRows) {
		slices.SortFunc(spanRows, func(a, b workspace.Write) int { return bytes.Compare(a.Key, b.Key) })
	}
	t.inputs.SpanRows = spanRows
	return !t.record.InputLimit.IsExceededBy(size)
}

func measureInputs(list []sharedInputs) (byteCount int) {
	for i := range list {
		byteCount += len(list[i].payload) + len(list[i].values)
	}
	return byteCount
}

func findInputs(list []sharedInputs, from txn.NodeID) int {
	return slices.IndexFunc(list, func(inputs sharedInputs) bool { return inputs.from == from })
}

// replaceInputs puts inputs in list, and reports whether it had none from that reader.
func replaceInputs(list []sharedInputs, inputs sharedInputs) (_ []sharedInputs, isFirst bool) {
	index := findInputs(list, inputs.from)
	if index < 0 {
		return append(list, inputs), true
	}
	list[index] = inputs
	return list, false
}

func (x *exchange) forgetInputs(from txn.NodeID) {
	x.received = slices.DeleteFunc(x.received, func(inputs sharedInputs) bool { return inputs.from == from })
}

// Step handles a message from the Engine of another node of this region. Run then executes what has
// become possible.
func (e *exchanger) Step(m message.Message) error {
	reader := e.findLocalReplica(m.From)
	if reader == 0 || reader == e.Self {
		return fmt.Errorf("message of kind %d from node %d, which exchanges no inputs with this node", m.Kind, m.From)
	}
	switch m.Kind {
	case message.Inputs:
		dependencies, err := e.Dependencies.removeTrailer(&m)
		if err != nil {
			return err
		}
		return decodeItems(m, func(public *codec.Reader, values personal.Values) {
			inputs := decodeSharedInputs(public, reader)
			if inputs.values, inputs.dependencies = values, dependencies; public.Err() == nil && e.receivePeerInputs(m.From, inputs) {
				e.getPeer(reader).isBypassed = m.From != reader
			}
		})
	case message.InputsOffer:
		return e.receiveOffer(reader, m)
	case message.InputsChunkRequest:
		return e.answerChunkRequest(m)
	case message.InputsChunk:
		return e.receiveChunk(reader, m)
	case message.InputsRequest:
		return decodePositions(m, func(position txn.Position, homes txn.HomeSet) { e.answerInputsRequest(m.From, position, homes) })
	case message.InputsDiscarded:
		return decodePositions(m, func(position txn.Position, _ txn.HomeSet) { e.noteDiscardedInputs(m.From, position) })
	case message.InputsSubscription:
		e.getPeer(m.From).subscribedRoundCount = subscriptionRoundCount
		return nil
	case message.Outcome:
		return e.receiveOutcomes(m)
	case message.OutcomeAcknowledgement:
		return e.receiveOutcomeAcknowledgement(m)
	case message.CheckpointNotice:
		return e.receiveNotice(m)
	default:
		return fmt.Errorf("message of kind %d is not for a shard", m.Kind)
	}
}

// decodeItems calls decode for each item of a message built from an itemBatch.
func decodeItems(m message.Message, decode func(public *codec.Reader, values personal.Values)) error {
	public, private := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	for len(public.GetRemaining()) > 0 {
		decode(&public, private.GetBytes())
	}
	return errors.Join(public.Err(), private.Finish())
}

// decodePositions calls visit for each item that itemBatch.addPosition appended.
func decodePositions(m message.Message, visit func(txn.Position, txn.HomeSet)) error {
	return decodeItems(m, func(public *codec.Reader, _ personal.Values) {
		if position, homes := txn.DecodePosition(public), txn.HomeSet(public.GetUint()); public.Err() == nil {
			visit(position, homes)
		}
	})
}

// receiveInputs keeps inputs if they may be needed, and reports whether they were missing.
func (e *exchanger) receiveInputs(inputs sharedInputs) (isFirst bool) {
	if t := e.transactions[inputs.position]; t != nil {
		t.exchange.received, isFirst = replaceInputs(t.exchange.received, inputs)
		t.exchange.removeDownload(inputs.from)
		// A transaction that is still gathering is scheduled by its blocker.
		if t.exchange.sent != nil {
			e.schedule(t)
		}
		return isFirst
	}
	if e.isPassed(inputs.homes, inputs.position) {
		return false // already finished here
	}
	if len(e.earlyInputs) < maxEarlyInputsCount && e.earlyBytes < maxEarlyInputsBytes {
		early := e.earlyInputs[inputs.position]
		e.earlyBytes -= measureInputs(early)
		early, isFirst = replaceInputs(early, inputs)
		e.earlyInputs[inputs.position], e.earlyBytes = early, e.earlyBytes+measureInputs(early)
	}
	return isFirst
}

func (e *exchanger) claimEarlyInputs(t *transaction) {
	if t.exchange == nil {
		return
	}
	if early := e.earlyInputs[t.position]; early != nil {
		t.exchange.received = append(t.exchange.received, early...)
		e.earlyBytes -= measureInputs(early)
		delete(e.earlyInputs, t.position)
	}
}

// openBatches is getPeer for a caller that adds an item to one of the peer's batches.
func (e *exchanger) openBatches(node txn.NodeID) *peerState {
	peer := e.getPeer(node)
	if !peer.isUnflushed {
		peer.isUnflushed, e.unflushedPeers = true, append(e.unflushedPeers, peer)
	}
	return peer
}

func (e *exchanger) flushMessages() {
	defer clearBuffer(&e.unflushedPeers)
	for _, peer := range e.unflushedPeers {
		peer.isUnflushed = false
		e.flushBatch(peer.node, message.Inputs, &peer.inputs)
		e.flushOutcomes(peer)
		e.flushBatch(peer.node, message.InputsRequest, &peer.requests)
		e.flushBatch(peer.node, message.InputsDiscarded, &peer.discards)
	}
}

func (e *exchanger) flushBatch(to txn.NodeID, kind message.Kind, batch *itemBatch) {
	if len(batch.public) > 0 {
		if kind == message.Inputs {
			batch.public = e.Dependencies.appendTrailer(batch.public)
		}
		e.Send(message.Message{To: to, Kind: kind, Public: batch.public, Personal: batch.personal})
		*batch = itemBatch{previousLength: min(len(batch.public), maxBufferBytes)}
	}
}
