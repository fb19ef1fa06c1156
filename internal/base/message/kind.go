package message

// Kind selects the handler and the payload format. The numbers are part of the wire format.
type Kind uint8

// This is the only table of kinds, in ascending order.
const (
	// Below 64, the log server handles a kind, unless a comment names another handler.
	Raft             Kind = 1
	Submit           Kind = 2
	Certify          Kind = 3
	Subscribe        Kind = 4
	MirrorBatches    Kind = 5
	Progress         Kind = 6
	ReadIndexRequest Kind = 7
	ClockProbe       Kind = 8
	EraSchedule      Kind = 9
	Freeze           Kind = 10

	// The routers of a region aggregate its periodic reports, and probe and bypass links.
	ReportBundle    Kind = 14
	ReportAggregate Kind = 15
	ReportRefusal   Kind = 16
	LinkPing        Kind = 17
	LinkPong        Kind = 18
	Detour          Kind = 19

	ReplicaQuery  Kind = 20
	ReplicaReply  Kind = 21
	PromiseReport Kind = 22
	PromiseReply  Kind = 23

	// The clock.
	ZoneClockProbe Kind = 24
	ZoneClockReply Kind = 25

	StallNotice Kind = 26

	// A log replica stores the exclusion of a silent peer on other nodes.
	ExclusionRequest Kind = 27
	ExclusionReply   Kind = 28

	// A log that has lost batches takes them back from a mirror or a spool.
	RepairRequest Kind = 36
	RepairReply   Kind = 37

	// The backup agent of an erasure's home records it in that region's backups.
	ErasureRecordRequest Kind = 38
	ErasureRecordReply   Kind = 39

	DistanceProbe    Kind = 40
	DistanceReply    Kind = 41
	HandoverNotice   Kind = 42
	WorldEraSchedule Kind = 43

	// Two followers commit without their silent leader.
	CommitQuery Kind = 53
	CommitReply Kind = 54

	// An executor asks whether its checkpoint belongs to the log's history.
	BatchVerificationRequest Kind = 57

	// A log replica, and an executor that takes the stream from another zone, address the log server that spools it.
	ReplicaHeartbeat Kind = 58
	SpoolRequest     Kind = 59

	ReplayProgress Kind = 60

	// ProvisionalSubmit is a Submit with a txn.Resolution.BoundEra. It exists from cluster version 6.
	ProvisionalSubmit Kind = 61

	// From 64 to 127, the executor handles a kind, unless a comment names another handler.
	SliceBatches           Kind = 64
	Inputs                 Kind = 65
	InputsRequest          Kind = 66
	Outcome                Kind = 67
	ShardStatus            Kind = 68
	ReadRequest            Kind = 69
	ClockReply             Kind = 70
	CheckpointNotice       Kind = 71
	FreezeReply            Kind = 72
	RegionObservation      Kind = 73
	CertificateNotice      Kind = 79
	InputsSubscription     Kind = 80
	InputsDiscarded        Kind = 81
	SnapshotRequest        Kind = 82
	SnapshotChunk          Kind = 83
	SnapshotRefusal        Kind = 84
	OutcomeAcknowledgement Kind = 85
	Departure              Kind = 86

	// Package digestcheck.
	DigestRequest    Kind = 87
	DigestReply      Kind = 88
	DivergenceNotice Kind = 89

	// A shard pulls the large inputs of a transaction from another.
	InputsOffer        Kind = 91
	InputsChunkRequest Kind = 92
	InputsChunk        Kind = 93

	// A snapshot.Endpoint replaces damaged personal values by those of a replica, or compares them.
	ValueRepairRequest       Kind = 97
	ValueRepairReply         Kind = 98
	TransactionStatusRequest Kind = 100
	ValueConfirmationRequest Kind = 102
	ValueConfirmationReply   Kind = 103

	DeadRowRequest Kind = 105
	DeadRowReply   Kind = 106

	// ValuesTooLarge answers a SubmitWithCopies whose rows hold too many bytes of personal values. Its payload is the txn.ID.
	ValuesTooLarge Kind = 107

	// Package purge.
	PurgeReport Kind = 108

	BucketReport      Kind = 109
	Quarantine        Kind = 110
	BucketPageRequest Kind = 111
	BucketPageReply   Kind = 112
	BootstrapRequest  Kind = 113

	// The status.Collector.
	StatusRequest Kind = 114
	StatusReply   Kind = 115

	BootstrapReply Kind = 116

	// A starting executor compares its backlog with those of its replicas.
	BacklogRequest Kind = 117
	BacklogReply   Kind = 118

	// Package hometransfer.
	HomeSurveyRequest Kind = 120
	HomeSurveyReply   Kind = 121
	HomePageRequest   Kind = 122
	HomePageReply     Kind = 123

	// An executor asks one of another region how far it has replayed each home.
	FrontiersRequest Kind = 124
	FrontiersReply   Kind = 125

	BatchVerificationReply Kind = 126

	// From 128, the read client handles a kind, unless a comment names another handler.
	ReadReply              Kind = 128
	ReadIndexReply         Kind = 129
	TransactionStatusReply Kind = 130

	// Continued marks a frame that holds a leading part of the next message. It never leaves the transport.
	Continued Kind = 131

	// A read client gets read indexes through another one of its zone.
	DelegatedIndexRequest Kind = 140
	DelegatedIndexReply   Kind = 141

	// ErasurePrepareRequest goes to a backup agent before an erasure is submitted. ErasureRecordReply answers it.
	ErasurePrepareRequest Kind = 160

	// SubmitWithCopies is a Submit from another region whose personal section the receiving node builds. Its payload is a
	// list of txn.ValueCopy, and then that of the Submit.
	SubmitWithCopies Kind = 161

	// UnconfirmedSubmit is a record whose write set must pass the confirmation.Gate of the receiving node. It exists from
	// cluster version 6.
	UnconfirmedSubmit Kind = 162

	// The forwarding.Server of a partition's owner runs a gateway's statements, and replies to its read client.
	StatementRequest Kind = 175
	StatementReply   Kind = 176

	// A gateway's reservation table.
	Reservation Kind = 190

	// Package rowlock.
	RowLockRequest     Kind = 191
	RowLockReply       Kind = 192
	RowLockRecall      Kind = 193
	RowLockRecallReply Kind = 194

	// Package purge.
	WriteReport    Kind = 213
	ReferenceQuery Kind = 214
	ReferenceReply Kind = 215

	// Package keycustody.
	KeyRequest Kind = 220
	KeyReply   Kind = 221

	// Package statementstats, within a region.
	StatisticsRequest Kind = 234
	StatisticsReply   Kind = 235

	// Package changelog, within a region.
	ChangesRequest Kind = 240
	ChangesReply   Kind = 241

	// The transport sends and handles these. The payload of ClusterVersion is the sender's clusterversion.GetActive, in one
	// byte. Every release must keep its number and its frame.
	ClusterVersion Kind = 254
	Placements     Kind = 255
)

// IsForClock reports whether the clock handles k.
func (k Kind) IsForClock() bool { return k == ZoneClockProbe || k == ZoneClockReply }

// IsForLogServer reports whether the log server handles k.
func (k Kind) IsForLogServer() bool { return k < SliceBatches && !k.IsForClock() }

// IsSubmit reports whether k carries a record to the log server.
func (k Kind) IsSubmit() bool { return k == Submit || k == ProvisionalSubmit }

// IsForSnapshotTransfer reports whether k, a kind of the executor, is for its snapshot.Endpoint.
func (k Kind) IsForSnapshotTransfer() bool {
	return k >= SnapshotRequest && k <= SnapshotRefusal || k == ValueRepairRequest || k == ValueRepairReply || k == ValueConfirmationRequest || k == ValueConfirmationReply
}

// IsForReadClient reports whether the read client handles k. The executor handles the other kinds.
func (k Kind) IsForReadClient() bool { return k >= ReadReply }

// IsForRowLocks reports whether package rowlock handles k.
func (k Kind) IsForRowLocks() bool { return k >= RowLockRequest && k <= RowLockRecallReply }
