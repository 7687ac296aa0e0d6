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
- [200](200-late-deletes.md) Late deletes
- [201](201-late-publishing.md) Late publishing
- [202](202-two-overwrites.md) Two overwrites in a bucket
- [203](203-late-removal-of-intermediate-files.md) A late removal of intermediate files
- [204](204-an-old-result-that-stays.md) An old result that cannot be removed
- [205](205-unsynced-parents.md) Folders above a result were not synced
- [206](206-deleting-on-a-full-volume.md) Deleting on a full volume
- [207](207-a-failure-hid-an-open-dest.md) A failure hid that DEST was not fenced
- [208](208-fencing-after-an-outage.md) Fencing after an outage
- [209](209-a-manifest-of-unseen-files.md) A manifest of files that nobody sees
- [210](210-a-damaged-record-and-leftovers.md) A damaged record, and temporary files
- [211](211-nfs-options.md) The NFS options that the fence needs
- [230](230-what-a-job-really-reads.md) What a job really reads
- [231](231-links-in-dest.md) Clean-up followed a link in DEST
- [232](232-a-store-of-links.md) A store of links was taken for empty
- [233](233-a-users-files-in-cluster.md) A cluster removed files that its folder held
- [234](234-up-from-a-link-in-python.md) Python went up from a link, and not from its target
- [235](235-the-type-of-a-vectorized-block.md) A vectorized block took the type of its first cell
- [236](236-a-caught-memory-error.md) A function that catches everything hid its lack of memory
- [237](237-arguments-changed-in-place.md) An argument that was changed in place reached later blocks
- [238](238-the-chunks-of-an-xarray-source.md) `map_blocks` ignored the chunks of an xarray source
- [239](239-coordinates-that-a-function-changes.md) A coordinate that a function changed kept its old value
- [240](240-the-order-of-a-regions-cells.md) A function got a region's cells in the order of the chunks
- [241](241-a-forked-process-answered.md) A forked process answered the node
- [242](242-a-trial-that-waited.md) The trial waited for a function's workers
- [243](243-programs-of-a-function.md) A function's programs outlived the node
- [244](244-other-periods-of-a-netcdf-result.md) A NetCDF overwrite left the old result's other years
- [245](245-checksums-on-a-resume.md) A rerun said `committed` over a damaged chunk
- [246](246-valid-ranges-in-verify.md) `verify` ignored a valid range
- [247](247-a-failed-submission-that-ran.md) A submission that had failed ran later
- [248](248-what-a-failure-says-is-committed.md) "Nothing is committed", with two years committed
- [249](249-an-answer-that-was-lost.md) An answer that could not be printed gave status 0
- [260](260-integer-beside-a-boolean.md) An integer to the left of a boolean
- [261](261-constants-in-a-formula.md) Constants in a formula
- [262](262-one-precision-for-each-value.md) One precision for each value
- [263](263-one-label-or-a-span.md) One label, or a span of time
- [264](264-units-of-a-label.md) The units of the label that `idxmax` gives
- [265](265-points-along-a-dropped-dimension.md) Points along a dimension that an operand has dropped
- [266](266-a-variable-without-its-time.md) A variable from which one time was selected
- [267](267-missing-durations.md) Missing integers with the units of a duration
- [268](268-results-that-cannot-be-opened.md) Results that could not be opened
- [269](269-joining-a-dataset.md) Steps on a Dataset whose variables have different labels
- [270](270-arithmetic-in-place.md) Arithmetic in place
- [271](271-missing-booleans.md) Missing extremes of stored booleans
- [272](272-weighted-rows.md) Infinities and missing weights in weighted statistics
- [273](273-a-list-of-one-quantile.md) A list of one quantile
- [275](275-options-that-are-false.md) Options that are false
- [276](276-units-in-a-saved-plan.md) Units in a saved plan
- [277](277-float32-keys.md) Keys of float32
- [278](278-inverting-unsigned-integers.md) Inverting unsigned integers
- [279](279-a-slice-after-rolling.md) A slice after `rolling`
- [280](280-smaller-differences-from-xarray.md) Smaller differences from xarray, and the fuzzers that found them
- [300](300-one-mask-in-netcdf.md) One mask in a NetCDF result
- [301](301-times-in-netcdf.md) Times reach a NetCDF file as they are stored
- [302](302-attribute-names-in-netcdf.md) Attributes whose names NetCDF forbids
- [303](303-repeated-steps-are-compared.md) Repeated time steps are compared
- [304](304-what-joined-coordinates-mean.md) What the coordinates of joined files mean
- [305](305-what-the-hdf5-parser-misreads.md) What the HDF5 parser reads otherwise than NetCDF
- [306](306-lost-chunks-of-coordinates.md) A lost chunk of a coordinate
- [307](307-grib-label-of-another-variable.md) A GRIB variable with the label of another
- [308](308-unreadable-grib-fields.md) A GRIB field that cannot be read fails its variable
- [309](309-an-object-and-its-files.md) When an xarray object is not what its files hold
- [310](310-inlined-dask-graphs.md) An inlined Dask graph is not run
- [311](311-grib-octets-that-were-ignored.md) Two fields of GRIB 2 that were ignored
- [312](312-shared-grib-bitmaps.md) GRIB fields that share a bitmap
- [313](313-packed-netcdf-coordinates.md) A coordinate that is packed in single precision
- [314](314-globs-in-folders-with-brackets.md) A relative glob in a folder with brackets
- [315](315-zarr-durations.md) Zarr's own durations
- [316](316-coordinates-and-the-planners-memory.md) A long coordinate and the planner's memory
- [317](317-default-fill-value-in-integers.md) NetCDF's default fill value in integers
- [340](340-keys-of-boxes.md) The local cache gave a box the hours of other days
- [341](341-sha-256-in-keys-and-versions.md) Keys and versions could be forged
- [342](342-joining-an-old-snapshot.md) A request joined a job on an older snapshot
- [343](343-the-final-check.md) A change after a commit went unnoticed
- [344](344-one-source-under-two-names.md) Two stages read one source under two names
- [345](345-options-belong-to-a-source.md) Two sources shared one set of options
- [346](346-filled-results.md) A filled result satisfied a strict run
- [347](347-what-a-fingerprint-missed.md) A changed function counted as the same
- [348](348-modules-on-the-nodes.md) The nodes' copy of a module differed from the user's
- [349](349-packages-on-the-nodes.md) The nodes ran other versions than were hashed
- [350](350-the-same-function-did-not-resume.md) The same function did not resume
- [351](351-files-that-never-settle.md) Files on tmpfs and overlayfs never settle
- [352](352-objects-without-etags.md) An object without an ETag changed within its second
- [353](353-stale-file-indexes.md) The index of a NetCDF file was cached too soon
- [380](380-one-deadline-for-silence.md) One deadline for stores that do not answer
- [381](381-queued-jobs-in-an-outage.md) Queued jobs in an outage
- [382](382-sick-nodes.md) One sick node beside healthy ones
- [383](383-memory-of-hung-threads.md) The memory of hung threads
- [384](384-a-window-for-uploads.md) A window for uploads
- [385](385-a-paused-client.md) A paused client
- [386](386-changes-during-a-long-read.md) Changes during a long read
- [387](387-planning-beside-a-silent-store.md) Planning beside a silent store
- [410](410-large-tasks.md) Tasks that are larger than a message
- [411](411-handing-over.md) A coordinator that cannot use a store hands over
- [412](412-forks.md) Cancelling after a fork
- [413](413-temporary-stores.md) Who removes a temporary store
- [414](414-least-memory.md) The least memory, with unlike files or a local cache
- [415](415-boxes-on-demand.md) Boxes are not listed
- [416](416-cancelling-a-tile.md) Stopping the work on a tile
- [417](417-precomputing-references.md) Precomputing references that users may read
- [418](418-a-full-bucket.md) A full bucket
- [419](419-files-of-a-box.md) A box that reaches into other files
- [440](440-a-files-time.md) A file's time ended every node
- [441](441-folders-above-dest.md) The folders above DEST were opened without limit or confinement
- [442](442-parsing-a-location.md) Parsing a location read the file system
- [443](443-a-sparse-chunk.md) A sparse chunk was hashed for days
- [444](444-redirects-by-entry.md) One entry's redirects held for a whole server
- [445](445-a-bucket-named-dot.md) A bucket named `.` passed for another
- [446](446-keys-under-a-url.md) An array's name led out of an allowed URL
- [447](447-a-strangers-folder.md) A private result went into a stranger's folder
- [448](448-secrets-in-errors.md) An error quoted part of a password
- [449](449-dask-and-the-current-folder.md) `up --on dask` ran files from the current folder
- [450](450-edits-of-the-policy.md) Two edits of the policy undid a withdrawal
- [451](451-late-submissions.md) A submission outlived its token and its grant
- [452](452-requests-in-the-quota.md) A request was not counted against the quota
- [453](453-strangers-connections.md) Connections without a token passed the memory budget
- [454](454-whose-map.md) The status page showed another user's map
- [455](455-netcdf-permissions.md) A NetCDF result lost its permissions
- [456](456-results-that-were-not-private.md) A user's own folder, and results without an owner
- [457](457-statistics-through-redirects.md) Statistics from behind a redirect served users
- [480](480-boxes-of-longitudes.md) Boxes of longitudes in another convention
- [481](481-dates-that-were-misread.md) Dates that were misread
- [482](482-a-method-beside-a-median.md) A method beside a median
- [483](483-rows-for-cdo-and-xclim.md) Rows for CDO and xclim that differed where values are missing
- [484](484-arccosh-below-one.md) `arccosh` below 1
- [485](485-other-spellings-of-time-units.md) Other spellings of time units
- [486](486-chunks-chose-the-dimension.md) `--chunks` chose the dimension that was reduced
- [487](487-base-periods.md) Base periods that were none
- [488](488-the-middle-of-a-growing-season.md) The middle of a growing season
- [489](489-numpy-thresholds.md) Thresholds that are NumPy's numbers
- [490](490-tx90p-beside-xclim.md) `tx90p` beside xclim
- [491](491-showing-a-variable-of-dates.md) Showing a variable of dates
- [492](492-what-an-upgrade-keeps.md) What an upgrade from 0.5.0 keeps
- [493](493-two-tests-that-passed-by-luck.md) Two tests that passed by luck
- [500](500-the-promises-checked-again.md) The promises, checked again
- [501](501-a-repeated-delete.md) A repeated delete
- [502](502-a-deposed-deleter.md) A deposed deleter
- [520](520-old-manifests.md) What 0.5.0 had committed could not be checked
- [521](521-a-longer-settle-time.md) The index cache ignored a raised `--settle-time`
- [522](522-what-is-a-signature.md) A parameter that selects data passed for a signature
- [523](523-variants-of-a-url.md) Two queries of one URL shared their versions
- [524](524-other-ways-to-load-code.md) A function loaded code under another name
- [525](525-a-buffer-in-every-cell.md) Every cell of a vectorized block had the last one's value
- [526](526-an-append-and-the-final-check.md) An append can fail a job at its end
- [540](540-a-strangers-parent.md) A stranger's folder above DEST shared a result
- [541](541-pipes-in-the-operators-jobs.md) The operator's job waited for a pipe
- [542](542-more-handovers.md) Handing over for a folder, and for a deletion
- [543](543-a-panic-in-reading-a-record.md) A panic in reading a record ended the coordinator
- [544](544-a-forks-job.md) The job of a fork lost its source
- [545](545-pages-beside-heartbeats.md) A large task never crossed a slow link
- [560](560-what-arithmetic-in-place-reaches.md) What arithmetic in place reaches
- [561](561-joining-years.md) Joining different years
- [562](562-sums-beside-their-quantile.md) Sums beside their quantile
- [563](563-lists-of-longitudes-as-typed.md) Lists of longitudes that were right as typed
- [564](564-labels-and-options.md) Labels of float32, an indexer's labels, and senseless options
- [580](580-filled-runs-and-strict-ones.md) A run that fills served one that does not
- [581](581-a-replaced-file-that-another-holds.md) A replaced file that something else holds open
- [582](582-a-file-of-one-step.md) A file of one step is no boundary
- [583](583-sound-files-that-were-refused.md) Sound files that the new checks refused
- [600](600-a-closed-hidden-folder.md) A closed hidden folder blocked every overwrite
- [601](601-a-cancel-closed-dest.md) A cancel closed DEST on Azure
- [602](602-an-open-file.md) An xarray object from an open file
- [620](620-more-ways-to-ones-own-input.md) More ways to one's own input
- [621](621-state-between-calls.md) State between the calls of a function
- [622](622-reruns-that-were-refused.md) Reruns that 0.5.0 allowed
- [623](623-a-submission-that-may-run.md) A failed submission that may still run
- [640](640-bulk-deletes.md) Bulk deletes were taken for uploads
- [641](641-slow-files.md) A slow file was taken for a silent one
- [642](642-short-outages.md) Short outages, and a job's other sources
- [660](660-absent-chunks-that-read-as-data.md) An absent chunk read as data
- [661](661-two-requests-under-one-pattern.md) Two requests under one pattern
- [662](662-a-late-taking-back.md) A late taking back removed the repeated submission's record
- [663](663-a-file-named-like-a-job.md) A user's file that was named like a job
- [664](664-nodes-check-nfs.md) Nodes check the options of NFS
- [665](665-a-write-after-the-end.md) A write that arrives after its job's end
- [666](666-an-infinite-weight.md) An infinite weight
- [667](667-booleans-with-an-empty-period.md) Booleans with an empty period
- [668](668-labels-that-operands-agree-on.md) Labels on which operands agree
- [669](669-a-missing-date-in-netcdf.md) A missing date in a NetCDF result
- [670](670-monthly-sums-above-their-quantile.md) Monthly sums above their quantile
- [671](671-nan-among-objects.md) NaN among Python's objects
- [672](672-an-agreed-label-is-not-stored.md) An agreed label is not stored
- [673](673-a-slope-beside-an-infinity.md) A slope beside an infinity
- [674](674-ten-thousand-more-programs.md) Ten thousand more programs
- [675](675-coordinates-that-xarray-drops.md) Coordinates that xarray drops
- [680](680-inputs-on-the-web.md) Inputs that the web shows under another name
- [681](681-deletes-that-expire.md) Deletes that expire
- [682](682-stopping-a-publisher.md) Stopping a node that publishes
- [683](683-a-slow-share.md) A slow share, and a swapped DEST
- [684](684-temporary-stores-in-a-bucket.md) Temporary stores in a bucket
- [685](685-a-link-deep-in-an-array.md) A link that moved deep in an array
- [686](686-a-gateways-error.md) A gateway's 500 or 503 is no answer
- [687](687-the-length-of-the-contents.md) The claim knows how long the record of contents is
- [688](688-other-data-in-the-old-results-place.md) Other data in the place of the result that is overwritten
- [689](689-held-at-every-request.md) A delete and an overwrite, held at each request
- [690](690-a-delete-that-has-begun.md) A delete that has begun is no refusal
- [691](691-files-that-come-while-a-job-runs.md) Files that another program writes into a job's DEST
- [692](692-an-overwrite-killed-among-its-records.md) An overwrite that was killed among its records
- [693](693-what-the-loser-is-told.md) What the loser of two overwrites is told
- [694](694-a-late-upload-during-an-overwrite.md) A late upload during an overwrite
- [695](695-a-file-as-dest-beside-an-unread-job.md) A file as DEST beside an unread job
- [696](696-an-error-for-one-key.md) An error for one key of a bulk delete
- [700](700-parts-of-a-result.md) Parts of a result
- [701](701-a-quantile-that-was-computed-first.md) A quantile that was computed first
- [702](702-operands-at-two-levels.md) Operands at two levels
- [703](703-labels-of-points.md) Labels of points
- [704](704-the-order-of-dimensions.md) The order of dimensions
- [720](720-appends-to-a-partly-filled-chunk.md) An append to a partly filled chunk
- [721](721-settings-of-installed-packages.md) Settings of installed packages did not reach the nodes
- [722](722-dropped-coordinates-and-scalars.md) Dropped coordinates, and variables without dimensions
- [723](723-kerchunk-and-grib-1.md) Kerchunk's references to GRIB 1
- [724](724-indexing-files-that-never-settle.md) Planning many files that never settle
- [725](725-what-a-lost-chunk-looks-like.md) What can be told from a lost chunk, and what cannot
- [726](726-old-jobs-of-several-stages.md) Why an old job of several stages still fails
- [727](727-a-poison-chunk-named-late.md) A poison chunk that is named late
- [740](740-killed-coordinators.md) Killed coordinators failed a healthy job
- [741](741-which-nodes-a-store-answers.md) Which nodes a store answers
- [742](742-silent-chunks.md) Queued jobs on a store that is silent only for chunks
- [743](743-paced-handovers.md) A third change of bucket
- [744](744-slow-copies.md) A slow copy was taken for a silent bucket
- [745](745-trickles.md) A server that sends a few bytes a second
- [746](746-relays.md) A client that cannot reach the coordinator
- [747](747-corrupt-chunks.md) A corrupt chunk is found only when it is read
- [748](748-a-record-in-a-removed-dest.md) A pending record in a DEST that was removed
- [749](749-a-gang-that-leaves-between-coordinators.md) A gang that leaves between coordinators
- [750](750-jobs-beside-an-unread-plan.md) Jobs beside a plan that is not read
- [751](751-two-wrong-refusals.md) Two wrong refusals for size
- [752](752-a-poison-chunk-late-in-a-slow-read.md) A poison chunk late in a slow read
- [753](753-crashes-that-are-not-counted.md) Crashes that are not counted
- [754](754-a-climatology-read-for-each-step.md) A climatology that is read for each step
- [755](755-silent-nodes-found-by-each-job.md) Silent nodes that each job finds for itself
- [756](756-a-retry-among-many-coordinators.md) A retry that is charged among many coordinators
- [757](757-no-node-fits-after-many-restarts.md) No node fits after many restarts
- [760](760-space-held-for-a-slow-store.md) Space that is held for a slow store
- [761](761-planners-take-turns.md) Planners take turns
- [762](762-a-small-successor.md) A small successor
- [763](763-a-planner-on-a-small-node.md) A planner on a small node
- [764](764-the-store-on-small-nodes.md) The store on small nodes
- [766](766-an-overwrite-found-by-its-id.md) An overwrite found by its job's id
- [767](767-a-coordinate-that-is-no-longer-written.md) A coordinate that is no longer written
- [768](768-references-without-paths.md) References without their paths
- [769](769-padding-and-two-waits.md) What passes for padding, and two long waits
- [770](770-zeros-in-place-of-a-message.md) Zeros in place of a GRIB message
- [771](771-records-told-from-padding.md) Records told from padding by their values
- [772](772-broken-links-that-lose-nothing.md) Broken links that lose nothing
- [773](773-groups-and-columns-read-again.md) Groups and columns, read again
- [774](774-units-of-a-plan-in-another-spelling.md) The units of a plan in another spelling
- [775](775-two-refusals-that-stay.md) Two refusals that stay
- [776](776-a-link-that-is-named-as-a-year.md) A link that is named as a year
- [777](777-uncounted-records-of-packed-values.md) Uncounted records of packed values
- [778](778-references-without-their-rows.md) References without their rows
- [779](779-a-netcdf-job-by-its-id.md) A NetCDF job by its id
- [780](780-an-open-folder-as-dest.md) A result was not private in a folder that nodes could not replace
- [781](781-clients-in-the-budget.md) Waiting clients passed the memory budget
- [782](782-a-hit-that-is-denied.md) The local cache served a chunk that its bucket denied
- [783](783-litter-in-the-bookkeeping.md) Nodes listed all that a user had put in the bookkeeping
- [784](784-metadata-in-commands.md) A hostile source crashed `describe` and `plan`
- [785](785-a-flood-from-a-nodes-address.md) A flood from a node's own address evicted its handshake
- [786](786-a-crash-in-a-c-decoder.md) A crash in a C decoder still ends a node
- [787](787-three-missing-tests.md) Three fixes had no test
- [788](788-etags-that-are-made-of-the-time.md) ETags that are made of the time
- [789](789-what-xarray-had-selected.md) What xarray had selected
- [790](790-files-that-a-function-reads.md) Files that a function reads
- [791](791-a-lone-step-and-booleans-in-a-join.md) A lone step and booleans in a join
- [792](792-a-folder-named-in-latin-1.md) A folder that is named in Latin-1
- [793](793-files-as-they-are-at-submission.md) A function's files, as they are when its job is submitted
- [794](794-latin-1-names-for-token-holders.md) Latin-1 names in a token holder's glob
- [795](795-old-results-from-a-server-with-hashes.md) An old result from a web server whose ETags are hashes
- [796](796-a-selection-that-kept-everything.md) A selection that kept everything
- [800](800-narrower-excuses.md) Narrower excuses
- [801](801-a-limit-on-time-without-progress.md) A limit on time without progress
- [802](802-an-outage-spent-the-crashes.md) An outage spent a job's crashes
- [803](803-tests-that-were-loosened.md) Tests that were loosened
- [804](804-the-eighteen-narrowed-promises.md) The eighteen narrowed promises
- [805](805-labels-that-cannot-be-zero.md) Lost labels that cannot have been 0
- [806](806-a-lost-folder-of-labels.md) A coordinate that had lost its whole folder
- [807](807-what-a-killed-netcdf-writer-leaves.md) What a killed writer leaves in a NetCDF file
- [808](808-more-sound-input-that-was-refused.md) More sound input that the new checks refused
- [809](809-corrected-units-of-a-coordinate.md) Corrected units of a coordinate
- [810](810-a-way-through-for-labels-in-doubt.md) A way through for labels in doubt
- [811](811-records-that-were-never-counted.md) Records that were never counted
- [812](812-years-that-a-glob-passed-over.md) Years that a glob passed over
- [813](813-labels-on-a-server-without-ranges.md) Labels on a server without ranges
- [814](814-what-an-xarray-object-lost-or-regained.md) What an xarray object lost or regained
- [820](820-reads-lost-with-a-coordinator.md) A job that had read its input said that it had read nothing
- [821](821-a-taken-back-job-acknowledged.md) A job that had been taken back was acknowledged
- [822](822-code-loaded-by-eval.md) Code that is loaded by `eval`
- [823](823-a-meridian-twice.md) A box took a meridian twice
- [824](824-a-delete-during-recovery.md) A delete missed a job that was still being recovered
- [825](825-pages-of-the-program.md) Pages of the program failed a job
- [830](830-the-promises-checked-a-third-time.md) The promises, checked a third time
- [831](831-the-promises-checked-a-fourth-time.md) The promises, checked a fourth time
- [832](832-a-place-in-the-queue.md) A place in the queue is lost with its coordinator
- [833](833-the-promises-checked-a-fifth-time.md) The promises, checked a fifth time
- [834](834-an-overtaken-submission.md) A submission that an equal one overtook
- [835](835-a-stalled-answer-from-dest.md) A stalled answer from DEST is not asked for again
- [840](840-whose-quantile-is-rounded.md) Whose quantile is rounded
- [841](841-text-beside-numbers.md) Labels of text beside numbers
- [850](850-slow-chunks-in-an-outage.md) The check for an outage took slow chunks for silent ones
- [860](860-a-leader-that-waits-for-itself.md) A leader that waits for its own memory
- [861](861-withdrawing-from-an-unloaded-job.md) Withdrawing from a job that is not loaded
- [862](862-space-held-for-a-silent-dest.md) Space that is held for a silent DEST
- [870](870-an-empty-group-in-a-documents-place.md) An empty group in a withheld document's place
- [871](871-which-periods-fit.md) Which periods fit a pattern
- [872](872-a-late-closing.md) A late taking back closes the repeated submission's claim
- [880](880-no-delete-rests-on-time.md) No delete rests on time
- [881](881-dates-on-the-web.md) A web server that invents dates
- [882](882-a-copy-that-ends-late.md) A copy that the store finishes late
- [890](890-what-was-given-back-too-freely.md) What was given back too freely
- [891](891-two-members-within-a-tolerance.md) Two members within a tolerance
- [892](892-settings-missed-and-mistaken.md) Settings that were missed, and state that was taken for one
- [893](893-a-selected-step-beside-a-scalar.md) A selected step beside a variable without time
- [900](900-folders-of-intermediate-files.md) A job's own folders counted as litter
- [901](901-results-of-a-denied-source.md) Cached results of a source that is now denied
- [902](902-the-checkers-read-again.md) The checkers, read again
- [910](910-an-expected-failure-that-could-pass.md) An expected failure that could pass
- [911](911-slots-and-removed-items.md) Settings in slots, and removed items
- [912](912-an-edited-function-under-a-decorator.md) An edited function under a decorator
- [915](915-a-deleter-that-wakes-without-a-claim.md) A deleter that wakes and finds no claim
- [916](916-a-page-taken-for-a-claim.md) A server's own page was taken for a claim
- [920](920-copies-under-a-record.md) Copies under a pending record
- [921](921-every-chunk-on-the-web.md) Every chunk on the web is compared
- [922](922-deletes-by-etag-on-s3.md) Deletes by ETag on S3
- [923](923-a-repeat-or-a-taking-back.md) A repeat or a taking back, and never both
- [924](924-a-changed-group-in-a-documents-place.md) A changed group in a withheld document's place
- [925](925-an-answered-error.md) A store's own error ends its request
- [926](926-a-stopped-coordinators-copies.md) A stopped coordinator's copies
- [927](927-the-web-in-rounds.md) The web is compared in rounds
- [928](928-a-hidden-folder-that-closes.md) A hidden folder that closes as it is deleted
- [930](930-what-a-function-is-given.md) Other arguments under one pattern, and baselines within the year
- [931](931-two-models-under-one-pattern.md) Two models under one pattern
- [932](932-settings-found-by-behaviour.md) Settings that only a call shows
- [933](933-an-append-needs-no-restart.md) Four appends failed a job
- [934](934-an-append-after-a-derived-part.md) An append after a part was derived from the cache
- [935](935-dropped-coordinates-in-a-store.md) A store held a coordinate that its function had dropped
- [936](936-read-again-after-the-last-look.md) A correction that came with an append, after the last look
- [937](937-a-value-for-each-year.md) A value for each year
- [938](938-a-late-intent.md) A late intent stayed in a bucket
- [939](939-what-the-fixes-cost.md) What the fixes cost the main job
- [940](940-no-rule-for-a-computed-quantile.md) No rule for a computed quantile
- [941](941-coordinates-in-conflict.md) Coordinates about which operands disagree
- [942](942-floats-beside-a-withheld-array.md) Floats beside a withheld array
- [943](943-parts-of-a-functions-result.md) Parts of a function's result
- [944](944-what-the-random-programs-avoided.md) What the random programs avoided
- [945](945-an-interrupt-in-a-wait.md) An interrupt in a wait
- [946](946-the-changed-tests-read-again.md) The changed tests, read again
- [947](947-the-last-attacks.md) The last attacks before 0.6.0
- [950](950-a-planner-that-times-out.md) A planner that times out
- [951](951-a-coordinator-that-cannot-read-dest.md) A coordinator that cannot read DEST
- [952](952-time-lost-on-sick-nodes.md) Time lost on sick nodes
- [953](953-slow-metadata-in-an-outage.md) Slow metadata in an outage
- [954](954-a-plan-too-large-to-read.md) A plan that is too large to read
- [955](955-a-silent-node-brought-back.md) A silent node that was brought back
- [956](956-planning-on-a-full-small-node.md) Planning on a full small node
- [957](957-handing-over-for-ever.md) Two nodes that handed over for ever
- [958](958-a-failed-fence-without-a-plan.md) A failed fence that was not mentioned
- [959](959-silence-that-counted-twice.md) Silence that counted twice
- [960](960-the-upgrade-tried.md) The upgrade from 0.5.0, tried
- [961](961-a-swapped-dest.md) A job staged its files in a stranger's folder
- [962](962-copies-from-a-denied-array.md) A copy asks whether its source may still be read
- [963](963-old-results-of-unreliable-times.md) An old result of a source whose times hide changes
- [964](964-a-fixed-base-in-a-growing-source.md) A fixed base in a source that grows
- [965](965-a-block-for-each-thread.md) A freed block for each of zarr's threads
- [966](966-bloscs-lock-is-no-setting.md) Blosc's lock is no setting
- [970](970-a-later-jobs-result.md) A job gave a later job's result
- [971](971-opened-after-its-check.md) A result that went between its check and its opening
- [972](972-units-of-yesterday.md) A lazy array kept the units that its source once had
- [973](973-a-source-that-loses-a-year.md) A source that loses a year
- [974](974-links-that-were-harmed.md) Two kinds of link that were harmed
- [975](975-a-source-that-is-rolled-back.md) A source that is exchanged, and rolled back
- [976](976-labels-lost-while-a-job-ran.md) A result that lost its labels while its job ran
- [980](980-a-dimension-that-only-the-engine-has.md) A dimension that only the engine has
- [981](981-the-longest-group-of-windows.md) The longest group of windows
- [982](982-days-that-equal-their-percentile.md) Days that equal their percentile
- [983](983-units-of-a-saved-plan.md) The units of a saved plan
- [984](984-labels-and-names-of-everyday-code.md) Labels and names of everyday code
- [985](985-the-days-of-an-index.md) The days of an index
- [986](986-the-first-year-of-two-periods.md) The first year of two periods
- [987](987-a-missing-date-in-a-second-job.md) A missing date in a second job
- [988](988-a-scalar-beside-another-sources-dimension.md) A scalar beside another source's dimension
- [989](989-periods-of-pandas.md) Periods of pandas
- [990](990-the-method-of-a-weighted-spread.md) The method of a weighted spread
- [991](991-whole-analyses-beside-xarray.md) Whole analyses beside xarray
- [992](992-an-index-on-other-whole-years.md) An index on other whole years
- [993](993-a-period-of-six-hours.md) A Period of six hours
- [994](994-yearly-files-of-dates.md) Yearly files of dates
- [995](995-a-folder-twice-on-the-path.md) A folder twice on the path
- [996](996-the-mark-of-a-missing-date-in-verify.md) The mark of a missing date in `verify`
- [997](997-a-baseline-that-grows.md) A baseline that grows
