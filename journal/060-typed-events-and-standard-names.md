# 060: Typed events in place of log text, and the table of renamed terms

Subsystem: Code structure, packaging and documents

## Tests that matched log text

The simulation found what had happened by searching the log for words, and four Python tests and a benchmark did the
same. Renaming about a hundred things was going to reword most of those lines. A test that waits for a line then fails,
which is only a nuisance. But the simulation's false-alarm check *forbade* ten phrases, and would have gone on passing
with nothing left to find. One scenario also matched `LeaderLost`, the debug form of a private enum.

| Option | Result |
|---|---|
| Shared constants for the messages | Not tried. Fields would still be parsed from text, and Python would need a copy. |
| An observer on the `Host` seam | Not tried. The leader and the scheduler are state machines without a host, and it would be a hook that only tests use. |
| An enum that logs itself through `tracing`, and is deserialised from its fields | Chosen. |

`crates/events` declares each event once, with its fields, level, kind and message. Operators get a stable `event` field,
and can filter by kind. The simulation rebuilds the enum from the logged fields, so each run also checks that the log
is complete. Its tests select events with Rust patterns, which the compiler checks. Python tests read a node's log by kind,
and fail on a kind that does not exist. Limits, workloads and timing are unchanged.

Errors are still matched by their text where a simulated user reads them, because text is all that a user gets.

## Tests that had been loosened

An independent review found seven. All are as strict as before or stricter, and none then failed.

| Test | How it had been loosened | Now |
|---|---|---|
| A slow member gets fewer shards | Commit c1cd67b ran nine seeds, and discarded up to three in which any node was quarantined, even a healthy one. Journal 045 did not say so. | Six seeds, each judged. |
| Sums that cancel | Rewritten for partial sums, which left raw values at their owner untested. | Both cases. |
| The commit tests' store | It allowed any recursive listing. | Only in a confined DEST. |
| The sweep of seeds | One seed in six had become a rolling restart, which may drop its other faults. | 1,200 seeds, for the mutants too. |
| Resuming a claim | It no longer asserted the claim's id, and its two metadata documents had become equal. | It does, and they differ. |
| Excuses for "no plan fits" | They never expired. | They expire once a node that fits has been reachable for 3 s. |
| A stranded cluster | It ignored small nodes, even a healthy one that fitted the job. | It counts each node that fits, for each workload. |

The first test is fragile. Over 60 seeds, 5 runs quarantined the member that is ten times slower before the fourth
sub-shuffle, and none quarantined a healthy node. Two straggler mechanisms race: one gives the member fewer shards, and the
other excludes it. In those runs exclusion was the better outcome, at about 1 s a sub-shuffle against 3.7 s. So a change
of timing can fail this test. That is a reason to merge the two mechanisms, and not to discard runs.

## Keeping the old words out

Until [072](072-libraries-or-our-own.md), `make lint` ran `tools/check_vocabulary.py`. It fails on a retired word in any file or path outside this journal,
inside identifiers too, and on a Rust type name that is defined twice outside tests (`Error` and `Result` apart). Its
first run, halfway through the renames, had about 1,800 findings. Ordinary words such as *room* and *turn* cannot be banned
from prose, so they are banned only as type names. Names that are stored, or that scripts use, keep their old spelling.

## Old words and new

Earlier entries use the old words. Words come first, and then names in the code.

| Old | New | Area |
|---|---|---|
| abridge, restore | quantize, dequantize | |
| alibi | the job's record of the term in which it ran | |
| audit, lack | inventory, missing batches | |
| bell, ring | long poll, notify | |
| benched, shunned, pardoned | excluded, quarantined, reinstated | |
| berth, lodging | memory for subprocesses | |
| blueprint | job plan | |
| ceiling, floor | upper bound, lower bound | |
| census | cluster state | |
| crew, site, desk | worker, worker context, attempt context | |
| cut-offs | quantile bounds; to the shuffle, feedback | |
| deadly input | poison input | |
| deal | assign shards | |
| debt, creditor | pending block, destination | |
| dock, shipment | send buffer, outgoing frame | |
| drag, culprit | straggler detection, straggler | |
| drudges | compute pool | |
| edition | version of the routing table | |
| ending | final status | |
| errand | call of a sandboxed subprocess | |
| fold | partial aggregate | |
| hail | TCP probe | |
| ledger | coverage check | |
| office | leadership | |
| outline | the result's metadata | |
| parcel | block | |
| pile | tile buffer | |
| plea | unreachability vote | |
| premise | source fingerprint | |
| ration, allowance, slack | minimum reservation, sub-pool, headroom | |
| recycler | buffer pool | |
| room | memory or disk reservation | |
| roster, seat | members, member state | |
| shelf | cache index | |
| sieve | bounds filter | |
| sighting | bulk stat | |
| silence | peer timeout (the flag is still `--silence`) | |
| squeeze | bit-pack | |
| tail | top-k | |
| takeover | failover | |
| tenure | ownership | |
| trails | crash markers | |
| turn, rank | CPU permit, priority | |
| wish | client request | |
| stage, of quantile bounds | sample share | |
| `Absence` | `ContactFailure` | cluster |
| `Account` | `Coverage` | blocks, readers, owners |
| `Action` | `LeaderAction` | runtime, leader |
| `Alarm` | `TaskWaker` | tests, simulation |
| `Allotment` | `Allocation` | planning, clients |
| `Allowance` | `SubPool` | runtime, leader |
| `Answer` | `Response` | runtime, leader |
| `Answer` | `Scalar` | reductions |
| `Archivist` | `SourceEditor` | tests, simulation |
| `Ask` | `AxisRequest` | planning, clients |
| `Audit` | `Inventory` | runtime, leader |
| `Audit` | `ManifestCheck` | storage, formats |
| `Axis` | `CellAxis` | reductions |
| `Batch` | `TileInputs` | reductions |
| `Bells` | `LongPolls` | runtime, leader |
| `Bench` | `ExclusionReason` | runtime, leader |
| `Blueprint` | `JobPlan` | cluster |
| `Body` | `ObjectBody` | storage, formats |
| `Booking` | `ResourceDemand` | cluster |
| `Books` | `CoverageCheck` | blocks, readers, owners |
| `Bounds` | `ProcessLimits` | runtime, leader |
| `Branches`, and a branch of it | `CompositeExchange`, and a child | blocks, readers, owners |
| `Child` | `ListedChild` | storage, formats |
| `Children` | `ChildTracer` | tests, simulation |
| `Chunking` | `ChunkLayout` | storage, formats |
| `Commission` | `PlanRequest` | cluster |
| `Confined` | `ConfinedFolder` | storage, formats |
| `Connection` | `SimStore` | tests, simulation |
| `Contents` | `ResultContents` | storage, formats |
| `Copyist` | `CacheRestore` | runtime, leader |
| `Cover` | `BatchSet` | blocks, readers, owners |
| `Crew` | `Worker` | runtime, leader |
| `Crowd` | `LargeCluster` | tests, simulation |
| `Crowded` | `NeedsCompaction` | blocks, readers, owners |
| `Cues` | `Signals` | tests, simulation |
| `Cutoffs` | `Bounds` | blocks, readers, owners |
| `Cutoffs` | `Feedback` | blocks, readers, owners |
| `Cuts` | `AxisChunks` | planning, clients |
| `Cutter` | `Sizer` | blocks, readers, owners |
| `DamagedOutline` | `DamagedMetadata` | storage, formats |
| `Data` | `InputData` | tests, simulation |
| `Deadly` | `Poison` | tests, simulation |
| `Deaf` | `DropIncoming` | tests, simulation |
| `Deafen` | `DropIncoming` | tests, simulation |
| `Decoder` | `CodecPipeline` | storage, formats |
| `Decoder` | `ValueDecoder` | reductions |
| `Description` | `ArrayDescription` | storage, formats |
| `Desk` | `AttemptContext` | runtime, leader |
| `Dest` | `AuditedDest` | tests, simulation |
| `Directive` | `NodeCommand` | cluster |
| `Disk` | `SimDisk` | tests, simulation |
| `Dock` | `SendBuffer` | blocks, readers, owners |
| `Doors` | `KeyedMutex` | cluster |
| `Draft` | `BlockBuilder` | blocks, readers, owners |
| `Draft` | `PlannedJob` | cluster |
| `Drag` | `StragglerDetector` | runtime, leader |
| `Encoding` | `WireFormat` | tests, simulation |
| `Enlistment` | `AttemptStatus` | runtime, leader |
| `Entry` | `PathHandle` | storage, formats |
| `Errand` | `SandboxCall` | runtime, leader |
| `Errand` | `UserScript` | tests, simulation |
| `Errands` | `Sandbox` | runtime, leader |
| `Event` | `TraceEvent` | tests, simulation |
| `Expected` | `ExpectedObject` | storage, formats |
| `Expendable` | `NoSync` | storage, formats |
| `Extent` | `TileBox` | reductions |
| `File` | `SimSpillFile` | tests, simulation |
| `Filed` | `StoredJob` | cluster |
| `Filled` | `FilledSlots` | storage, formats |
| `Finding` | `Problem` | storage, formats |
| `Finished` | `TileCounts` | blocks, readers, owners |
| `Fitting` | `SizedSubShuffle` | cluster |
| `Flaw` | `ProblemKind` | storage, formats |
| `Fleet` | `SimCluster` | tests, simulation |
| `Fold` | `PartialAggregate` | reductions |
| `Folder` | `LocalFolder` | storage, formats |
| `Folder` | `MetaStore` | cluster |
| `Folding` | `Aggregates` | reductions |
| `Garble` | `CorruptLinks` | tests, simulation |
| `Garbling` | `CorruptLinks` | tests, simulation |
| `Groups` | `AxisGroups` | planning, clients |
| `Harm` | `FaultKind` | tests, simulation |
| `Header` | `FrameHeader` | blocks, readers, owners |
| `Header` | `Preamble` | blocks, readers, owners |
| `HeldShard` | `OwnedShard` | blocks, readers, owners |
| `HeldTile` | `OwnedTile` | blocks, readers, owners |
| `Held` | `PendingReason` | cluster |
| `Holder` | `ClaimRecord` | storage, formats |
| `Institute` | `MultiUserCluster` | tests, simulation |
| `Intake` | `InsertOutcome` | blocks, readers, owners |
| `Intake` | `SubmissionPipeline` | cluster |
| `JobState` | `JobSpans` | tests, simulation |
| `Keepsake` | `CacheCandidate` | cluster |
| `Key` | `DestKey` | tests, simulation |
| `Key` | `SortKey` | reductions |
| `Knock` | `CheckStoreAccess` | cluster |
| `Label` | `BlockHeader` | blocks, readers, owners |
| `Lack` | `MissingBatches` | runtime, leader |
| `Leadership` | `LeaderStatus` | runtime, leader |
| `Leave` | `SpanGuard` | tests, simulation |
| `Ledger` | `CheckedBlocks` | blocks, readers, owners |
| `Limits` | `ManifestLimits` | storage, formats |
| `Lineage` | `BoundsHistory` | blocks, readers, owners |
| `Listen` | `PollCoordinator` | cluster |
| `Listen` | `PollLeader` | runtime, leader |
| `Lodging` | `SubprocessReservation` | runtime, leader |
| `Loss` | `ShardError` | blocks, readers, owners |
| `Machine` | `OsHost` | cluster |
| `Marks` | `FilterBitmaps` | blocks, readers, owners |
| `Method` | `QuantileMethod` | reductions |
| `Mute` | `DropOutgoing` | tests, simulation |
| `Nameplate` | `NodeInfo` | cluster |
| `Network` | `SimNetwork` | tests, simulation |
| `NodeState` | `RecorderState` | tests, simulation |
| `Notes` | `PendingReport` | runtime, leader |
| `Number` | `StoredNumber` | storage, formats |
| `Objects` | `DestObjects` | tests, simulation |
| `Office` | `Admin` | tests, simulation |
| `Orders` | `ReportResponse` | runtime, leader |
| `Outbox` | `ReportState` | runtime, leader |
| `Outcome` | `ExitState` | planning, clients |
| `Outline` | `Metadata` | tests, simulation |
| `Outline` | `ResultMetadata` | storage, formats |
| `Outlook` | `ReadState` | runtime, leader |
| `Output` | `ResultWriter` | reductions |
| `Packed` | `WrittenBlock` | blocks, readers, owners |
| `Page` | `Dashboard` | cluster |
| `Parcels` | `Blocks` | blocks, readers, owners |
| `Part` | `OutputGroup` | planning, clients |
| `Part` | `UserRole` | tests, simulation |
| `PatientClient` | `HedgingClient` | storage, formats |
| `PatientConnector` | `HedgingConnector` | storage, formats |
| `Pattern` | `ValuePattern` | tests, simulation |
| `Phase` | `FaultPhase` | tests, simulation |
| `Phase` | `LeaderPhase` | runtime, leader |
| `Pile` | `TileBuffer` | blocks, readers, owners |
| `Plan` | `PhysicalPlan` | planning, clients |
| `Player` | `OwnerCandidate` | runtime, leader |
| `Pool` | `MemoryPool` | runtime, leader |
| `Post` | `AttemptHandle` | runtime, leader |
| `Precedence` | `PriorityGate` | runtime, leader |
| `Premise` | `ArrayFingerprint` | storage, formats |
| `Premises` | `SourceFingerprint` | storage, formats |
| `Process` | `SimProcess` | tests, simulation |
| `Prospects` | `GangDemand` | cluster |
| `Pulse` | `SilenceTimer` | cluster |
| `Question` | `Rpc` | runtime, leader |
| `Questions` | `RankQueries` | blocks, readers, owners |
| `Quirk` | `ChunkFault` | tests, simulation |
| `Rank` | `Priority` | runtime, leader |
| `Read` | `ReadRequest` | runtime, leader |
| `Readers` | `ReaderPool` | tests, simulation |
| `Reading` | `SimSource` | tests, simulation |
| `Ready` | `ReadyQueue` | tests, simulation |
| `Recorded` | `RecordedContents` | storage, formats |
| `Recycler` | `BufferPool` | runtime, leader |
| `Reference` | `ReferenceResult` | tests, simulation |
| `Refusal` | `InvalidRequest` | planning, clients |
| `Refused` | `UsageError` | planning, clients |
| `Registration` | `TimerState` | tests, simulation |
| `Remains` | `FinishedRun` | tests, simulation |
| `Remote` | `RemoteReader` | storage, formats |
| `Reply` | `ClientResponse` | cluster |
| `Report` | `RunReport` | tests, simulation |
| `Repute` | `ThroughputEstimate` | runtime, leader |
| `Rereading` | `SourceCheck` | runtime, leader |
| `Retries` | `Backoff` | storage, formats |
| `Role` | `AxisRole` | planning, clients |
| `Room` | `Reservation` | runtime, leader |
| `Roster` | `Members` | runtime, leader |
| `RotDisk` | `CorruptDisk` | tests, simulation |
| `RottenDisk` | `CorruptDisk` | tests, simulation |
| `Routes` | `RoutingTable` | runtime, leader |
| `Run` | `ElementRun` | reductions |
| `Schema` | `SchemaSnapshot` | tests, simulation |
| `Scratch` | `ScratchDir` | runtime, leader |
| `Seat` | `MemberState` | runtime, leader |
| `Settling` | `RecoveryWindow` | cluster |
| `Sheet` | `Plane` | reductions |
| `Shelf` | `CacheIndex` | cluster |
| `Shipment` | `OutgoingFrame` | blocks, readers, owners |
| `Sieved` | `Filtered` | blocks, readers, owners |
| `Sieves` | `FeedbackCache` | blocks, readers, owners |
| `Site` | `WorkerContext` | runtime, leader |
| `Slab` | `Accumulators` | reductions |
| `Space` | `ShardSpace` | runtime, leader |
| `Span` | `AxisSlice` | planning, clients |
| `Span` | `ByteSpan` | storage, formats |
| `Span` | `ElementSpan` | blocks, readers, owners |
| `Speed` | `RelativeThroughput` | runtime, leader |
| `Spiteful` | `Adversarial` | tests, simulation |
| `Split` | `Partition` | tests, simulation |
| `Stack` | `ChunkStack` | reductions |
| `Standing` | `WorkerStatus` | runtime, leader |
| `State` | `InputState` | tests, simulation |
| `Step` | `Stride` | reductions |
| `Stickler` | `EdgeCaseUser` | tests, simulation |
| `Stretch` | `RangeDigest` | storage, formats |
| `Stretches` | `CoordinateDigests` | storage, formats |
| `SubShuffleVerdict` | `SubShuffleReport` | storage, formats |
| `Submissions` | `SubmissionDeduplicator` | cluster |
| `SyncFirst` | `SyncBeforeRead` | storage, formats |
| `Tally` | `ReadSummary` | runtime, leader |
| `Tally` | `ValidCounter` | blocks, readers, owners |
| `Task` | `SimTask` | tests, simulation |
| `Tasks` | `TaskTable` | tests, simulation |
| `Tenure` | `Ownership` | runtime, leader |
| `Term` | `LeaderDriver` | runtime, leader |
| `Ticket` | `InFlightBatch` | blocks, readers, owners |
| `Tidiness` | `Cleanup` | tests, simulation |
| `Total` | `ExactSum` | reductions |
| `Traffic` | `BucketTraffic` | storage, formats |
| `Traps` | `Triggers` | tests, simulation |
| `Tree` | `Hierarchy` | storage, formats |
| `Trouble` | `FailureKind` | storage, formats |
| `Trouble` | `MemberError` | runtime, leader |
| `Turn` | `CpuPermit` | runtime, leader |
| `Turns` | `CpuPermits` | runtime, leader |
| `Undone` | `SandboxError` | runtime, leader |
| `VariablePlan` | `Stage` | planning, clients |
| `Verdict` | `VerifyReport` | storage, formats |
| `Vigil` | `LeaseWatcher` | cluster |
| `Visit` | `BlockVisitor` | blocks, readers, owners |
| `Walk` | `DirectoryWalk` | storage, formats |
| `Wall` | `BlockInbound` | tests, simulation |
| `Walled` | `InboundBlocked` | tests, simulation |
| `Wanted` | `LabelQuery` | planning, clients |
| `Weight` | `ShardSize` | runtime, leader |
| `When` | `Trigger` | tests, simulation |
| `Whom` | `FaultTarget` | tests, simulation |
| `Wire` | `SimConnection` | tests, simulation |
| `Wish` | `ClientRequest` | cluster |
| `Writes` | `StagingWrites` | runtime, leader |
