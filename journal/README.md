# Journal

One entry for each design decision: the problem, what was tried, the numbers, and the choice.
An entry tells of its own day. [The architecture](../docs/architecture.md) tells how things are now.

Entries up to 051 use words that have since been replaced: see the
[table of old words and new](060-typed-events-and-standard-names.md#old-words-and-new).

- [001](001-prior-art.md) What existing rechunkers and tree reductions taught us
- [002](002-planner.md) The planner
- [003](003-exact-partials.md) Exact partials
- [004](004-selection-kernels.md) Selection kernels and cut-offs
- [005](005-sources.md) Sources
- [006](006-commit.md) Committing with nothing but put-if-absent
- [007](007-result-layout.md) What a result looks like
- [008](008-python-client.md) The Python client
- [009](009-transport.md) One port, under TLS
- [010](010-access.md) Who may do what
- [011](011-hosting.md) Who starts the nodes
- [012](012-simulation.md) A simulation of whole clusters
- [013](013-reuse.md) Computing a sub-shuffle once
- [014](014-fair-shares.md) Whose turn it is
- [015](015-status-page.md) The status page
- [016](016-promise-check.md) Checking the promises from outside
- [017](017-recovery.md) Recovery without reading the year again
- [018](018-baseline.md) The baseline
- [019](019-one-machine.md) One machine, and the cost of a byte
- [020](020-a-thousand-nodes.md) A thousand nodes
- [021](021-one-loop.md) One loop for reading, passes and every repair
- [022](022-many-machines.md) Faster than the wire
- [023](023-scale.md) What terabytes showed
- [024](024-tight-budgets.md) Budgets that were refused without need
- [025](025-coordinator-memory.md) The coordinator's memory
- [026](026-takeovers.md) What a takeover costs, and how jobs end
- [028](028-squeezed-parcels.md) Squeezed parcels
- [029](029-odd-shapes.md) Odd shapes and other people's archives
- [030](030-wide-gangs.md) A hundred machines, and a gang as wide as all of them
- [031](031-stale-plans.md) A plan that is older than its source
- [032](032-child-processes.md) Child processes within the budget
- [033](033-slow-owners.md) Slow, or only slower
- [034](034-deadly-inputs.md) Finding an input that kills its readers
- [035](035-the-slowest-twentieth.md) How short the slowest twentieth can be
- [036](036-what-tls-costs.md) What TLS costs, again
- [037](037-cycles.md) Where the cycles went
- [038](038-fewer-bytes.md) Fewer bytes, in fewer frames
- [039](039-samples-first.md) The owner that never got its cut-offs made
- [040](040-second-reads.md) Bytes served twice, and what a lost node costs
- [041](041-exact-labels.md) Exact labels
- [042](042-codecs-masks-and-wide-integers.md) Codecs, masks, and integers that float64 cannot hold
- [043](043-what-passes-for-a-result.md) What passes for a result
- [044](044-manifests-and-appends.md) Manifests that users can forge, and sources that grow
- [045](045-retry-budget.md) One retry budget, clean exits, and unequal nodes
- [046](046-versions.md) Versions for the protocol and the stored formats
- [047](047-damaged-and-full.md) A CLUSTER that is damaged, full, or without nodes
- [048](048-panics-and-fuzzing.md) A panic fails one job, and users' bytes are fuzzed
- [049](049-preemption.md) Long jobs yield
- [050](050-shared-limits.md) Limits that users share, and two requests for one DEST
- [051](051-where-the-time-went.md) Where a job's time went
- [052](052-decoding.md) Decoding at the libraries' speed
- [053](053-fetching-ahead.md) Fetching ahead of decoding
- [054](054-a-fast-mean.md) A mean that is faster than a percentile
- [055](055-rechunk-speed.md) A rechunk's time and memory
- [056](056-streamed-tiles.md) Rechunk tiles that are larger than memory
- [057](057-logical-plan.md) A request is a logical plan
- [058](058-tuning.md) Tuning constants that a benchmark can override
- [059](059-the-runtime-apart.md) The runtime apart from the shuffle, and what could not be removed
- [060](060-typed-events-and-standard-names.md) Typed events, tests that had been loosened, and standard names
- [061](061-the-reduction-registry.md) One registry of reductions
- [062](062-exchange.md) An interface between the shuffle and what it computes
- [063](063-data-path-removals.md) Five mechanisms on the data path, measured again
- [064](064-branches.md) One scan, several branches
- [065](065-the-coordinator-in-parts.md) The coordinator in parts, a simpler queue, and two things that could not go
- [066](066-storage-and-formats.md) Storage apart from formats, and planning inside the simulation
- [067](067-contained-requests.md) A result serves every request that it contains
- [068](068-shared-scans.md) Shared scans, and two old faults that their tests found
- [069](069-the-local-cache.md) Input chunks on the nodes' disks
- [070](070-one-archive.md) Forty users on one archive: the benchmark, and two faults of the queue that it found
- [071](071-conventions-before-peers.md) The conventions come before the peers: every copied quirk, decided again
- [072](072-libraries-or-our-own.md) Libraries or our own code: what went, and why the Blosc parser and the schema tracer stay
- [073](073-unknown-codecs.md) Unknown codecs: how far zarrs can be trusted inside a node
- [074](074-racily-clean-files.md) Files whose bytes change under one timestamp
- [075](075-blame-and-patience.md) Trial reads for poison inputs, and a slow cache that is not a damaged one
- [076](076-typed-failures.md) An error is a typed value from the node to Python
- [077](077-one-account-for-each-volume.md) One account for each volume: caches give way to spill, and only records take the last blocks
- [078](078-readers-and-owners-apart.md) Readers and owners get their own contexts, and the import circles end
- [080](080-one-straggler-rule.md) One rule for stragglers, in place of six
- [185](185-whose-link-is-slow.md) A slow frame counts for one end of its link
- [081](081-planted-bugs-and-a-deadlock.md) Planted bugs, and a deadlock that no test held
- [082](082-tests-under-load.md) Tests on a busy machine
- [083](083-sharing-the-store.md) The first job gets the store: spreading its gangs, or holding the others
- [084](084-what-a-job-costs.md) What a job costs: its output, what it has used, and the places that it takes
- [085](085-what-priority-needs.md) Each older mechanism off, and a request window that stuck
- [088](088-shared-scans-go.md) Shared scans are deleted: what they gained, and what is lost
- [089](089-precomputed-statistics.md) Precomputed statistics
- [090](090-reuse-apart.md) Answering from the cache leaves the shuffle
- [092](092-a-plan-that-runs.md) A plan that runs: schemas, stages, and a hash of the pipeline
- [093](093-dependent-stages.md) Stages that read other stages
- [096](096-expressions.md) Expressions in float64, and comparisons in NumPy's precision
- [097](097-programs.md) Branches and tile operations are one exchange
- [098](098-several-inputs.md) Several inputs: boxes, a fold, and a join
- [100](100-few-settings.md) A few settings, passed in
- [101](101-two-days-on-one-archive.md) Two days on one archive, and three faults that they found
- [180](180-the-slowest-waits-again.md) The slowest waits again
- [102](102-replaying-sent-blocks.md) Readers replay what they sent to a lost owner
- [103](103-inherited-bounds.md) Proving a quantile from another owner's blocks
- [104](104-chunk-references.md) Chunks as references into NetCDF files, with no table of them
- [105](105-joining-files.md) Joining files that differ in packing, chunks and times
- [120](120-tables-of-references.md) A table of references for each job, in CLUSTER
- [121](121-icechunk-and-parquet.md) Reading Icechunk and Parquet with their format crates alone
- [122](122-grib.md) GRIB: our own unpacking, and where cfgrib is not followed
- [123](123-the-index-cache.md) Caching the index of a file set
- [125](125-credentials-and-redirects.md) Credentials for each store, and which hosts a node may call
- [130](130-groups-by-keys.md) Groups by keys: sections, windows at the owner, and any frequency
- [131](131-anomalies.md) Anomalies: readers hold the climatology
- [132](132-climatology-speed.md) The first times of climatologies: windows are slow, and Dask needs large tasks
- [133](133-windows-by-insertion.md) Short windows are selected by insertion, and where the time of anomalies goes
- [126](126-xarray-objects-as-sources.md) Proving that an xarray object holds the values of its files
- [106](106-shared-reads.md) Waiting jobs share a read, by the means of precomputing
- [107](107-test-time.md) The time of the whole test suite
- [110](110-one-node-in-two-gangs.md) Wide gangs, and the node that was in two of them
- [111](111-spreading-lost-shards.md) A lost owner's shards all went to one node
- [112](112-eight-cores.md) Why machines of eight cores idled
- [113](113-new-seeds.md) A deadlock, and a time limit that is too short, from 21,000 new seeds
- [115](115-coding-the-bitmaps.md) Coding the bitmaps, and where the bytes really were
- [116](116-pruning.md) The start: owners prune what they hold
- [117](117-bytes-under-load.md) Bytes that depended on the machine's load
- [109](109-the-table-again.md) The table again, with Dask's fastest sort
- [108](108-a-newcomer-adds-an-operation.md) A newcomer adds `cumsum` and `rolling`: the files it took, and where the guide failed
- [145](145-lazy-schema.md) The schema of a lazy array is its result's metadata
- [146](146-overwriting.md) Overwriting by an exchange of folders
- [147](147-netcdf-results.md) NetCDF results are copied from Zarr by the client
- [148](148-documentation-site.md) The documentation site, and examples that are tests
- [135](135-selections-with-gaps.md) Selections with gaps are dense views below the reader
- [136](136-operands.md) Operands from xarray and from other sources
- [137](137-weights-and-runs.md) Weighted means in one read, and run lengths as bitmaps
- [138](138-the-bootstrap.md) The bootstrap of TX90p as a function of a series
- [165](165-what-positions-meant.md) A plan says what its positions meant, and longer requests with a token
- [166](166-weighted-means-and-wind.md) The speed of weighted means and of wind speed
- [167](167-everyday-use.md) Everyday use: what did not work as typed
- [140](140-functions-in-the-plan.md) A user's function ends a stage
- [141](141-python-children.md) Python children, their memory and their end
- [142](142-the-same-function.md) Telling whether a function is the same
- [143](143-speed-of-functions.md) A user's function beside Dask
- [144](144-wheels.md) Wheels for old glibc and for ARM
- [150](150-waiting-for-bounds.md) Three ways to shorten a wide gang's start, none of which was faster
- [151](151-threads-that-take-turns.md) Idle cores beside waiting threads
- [152](152-a-year-among-narrow-gangs.md) A year split among narrow gangs is slower than one wide gang, even without the merge
- [155](155-missed-bounds.md) When bounds miss
- [156](156-smaller-feedback.md) Smaller feedback
- [157](157-cycles-again.md) Where the cycles went, again
- [160](160-idle-cores-in-climatologies.md) Idle cores in climatologies and chains
- [161](161-a-bootstrap-that-stores-no-days.md) A bootstrap that stores no days
- [162](162-maps-in-slices.md) Maps in slices, and fewer copies for anomalies
- [170](170-own-results.md) Users' own results: who may read them, and deleting
- [171](171-overwriting-in-buckets.md) Overwriting in buckets, and lost intermediate files
- [175](175-an-hour-for-each-parser.md) An hour of fuzzing for each parser
- [176](176-a-sweep-that-can-be-trusted.md) A sweep that can be trusted
- [177](177-planted-bugs-in-every-run.md) Planted bugs in every run of the tests
- [178](178-two-hundred-thousand-seeds.md) 200,000 new seeds
- [179](179-the-promises-on-sixteen-machines.md) The promises, checked from outside on sixteen machines
