# Journal

Each entry records a design decision or a measurement: the problem, what was tried, the numbers, and the choice. [Notes on single bugs](bugs/README.md) have a folder of their own.
An entry describes the project when it was written. [The architecture](../docs/architecture.md) describes the present.
Entries up to 051 use words that have since been replaced: see the [table of old words and new](060-typed-events-and-standard-names.md#old-words-and-new).

## Read these first

They explain today's design.

| Entry | It explains |
|---|---|
| [001](001-prior-art.md) | What Dask's P2P rechunk and its peers do, and where they fail |
| [002](002-planner.md) | Why a job falls into independent sub-shuffles, so that two years cost two years |
| [1421](1421-commit-tile-and-file-chosen-by-bytes.md) | How large a commit, a tile and a file are |
| [003](003-exact-partials.md) | Why sums and variances do not depend on the order of merging |
| [004](004-selection-kernels.md) | How an exact quantile sends only a tenth of its input |
| [062](062-exchange.md) | Why the shuffle knows no reduction |
| [1020](1020-one-schema-for-each-array-in-the-planner.md) | Why the planner alone decides what a result looks like |
| [006](006-commit.md) | How a result is committed with put-if-absent and no other service |
| [1000](1000-late-requests-in-buckets.md) | Why a late or repeated request cannot harm a bucket |
| [1560](1560-a-result-is-a-chain-of-revisions.md) | How a result changes: a chain of revisions |
| [1301](1301-the-readers-log.md) | How a reader's log delivers blocks, and replays them after a loss |
| [1320](1320-recovery-without-a-barrier.md) | How a gang recovers without a barrier |
| [1340](1340-checkpoints-hand-over-and-drain.md) | How progress survives a restart |
| [014](014-fair-shares.md) | Which job goes first |
| [089](089-precomputed-statistics.md) | How one read of a year serves later requests |
| [008](008-python-client.md) | Why Python runs the engine as a subprocess |
| [012](012-simulation.md) | How whole clusters are tested from one seed |
| [3960](3960-where-the-time-goes-at-full-size.md) | Where the main job's time goes at full size |

## Adding an entry

Write `NNNN-topic.md` here, or in `bugs/`. Numbers are unique across both, since comments cite an entry by its number alone. Below its title go these lines, each as a paragraph:

- `Subsystem:` and one of the headings below;
- `Kind: measurement`, if it decides nothing;
- later, `Status: superseded by` or `Status: partly superseded by`, and a link.

Then run `python journal/index.py`.

<!-- journal/index.py writes all that follows. -->

## Plans and the planner

- [001](001-prior-art.md) Prior art: Dask's P2P rechunk, other rechunkers and tree reductions
- [002](002-planner.md) Splitting a job into independent sub-shuffles, axis by axis (**partly superseded by [1421](1421-commit-tile-and-file-chosen-by-bytes.md)**)
- [031](031-stale-plans.md) Noticing that a source's metadata changed after its job was planned
- [057](057-logical-plan.md) A request is a graph of operators, not a list of options (**partly superseded by [092](092-a-plan-that-runs.md)**)
- [092](092-a-plan-that-runs.md) Schemas of operators, stages, and the hash by which a job resumes
- [093](093-dependent-stages.md) Jobs of several stages, and where their intermediate results are stored
- [097](097-programs.md) Several groupings and tile operations in one exchange
- [098](098-several-inputs.md) Formulas of several variables that are chunked differently
- [130](130-groups-by-keys.md) Climatologies, `groupby`, rolling windows of groups, and any frequency
- [131](131-anomalies.md) Anomalies: readers keep the climatology in memory
- [135](135-selections-with-gaps.md) Selections with gaps: lists, masks and points (**partly superseded by [1020](1020-one-schema-for-each-array-in-the-planner.md)**)
- [136](136-operands.md) Operands from xarray objects and from other sources (**partly superseded by [1020](1020-one-schema-for-each-array-in-the-planner.md), [1062](1062-equal-sources.md)**)
- [165](165-what-positions-meant.md) A plan that selects by position also pins the labels
- [700](700-parts-of-a-result.md) Pushing selections down, so that only the wanted part of a result is computed
- [1020](1020-one-schema-for-each-array-in-the-planner.md) One schema for each array in the planner: dimensions, their order, and coordinates
- [1060](1060-a-role-for-each-axis-and-coarsen.md) Grouping any axis: a role for each axis, and `coarsen`
- [1061](1061-tile-footprints-and-rolling-with-a-halo.md) Tile footprints, and rolling windows with a halo
- [1062](1062-equal-sources.md) Equal sources in the planner, the catalog and the cache
- [1420](1420-jobs-over-the-whole-period-and-the-widest-gang.md) Jobs over the whole period had millions of tiles and files, and a gang at most 300 nodes
- [1421](1421-commit-tile-and-file-chosen-by-bytes.md) The commit, the tile and the file are each chosen by bytes
- [1503](1503-commits-in-space.md) A large slice of time is cut in space only by its bytes
- [1561](1561-plans-for-updates.md) Plans that an append barely changes, and stored partial sums (**partly superseded by [1923](1923-climatologies-keep-spans-of-years.md)**)
- [1600](1600-concatenation-in-place.md) A concatenation is one input, whose chunks are boxes of its parts
- [1620](1620-sparse-weights-at-the-reader.md) Sparse weights are applied by the reader, to whole fields
- [1621](1621-large-literals-are-attached-to-the-job.md) Large literals are stored with the job
- [1923](1923-climatologies-keep-spans-of-years.md) A climatology keeps partial sums for spans of years
- [2110](2110-the-start-of-a-job-over-the-whole-period.md) A reader had an entry for each tile of each batch, outside its budget
- [2111](2111-why-small-results-have-more-files.md) A yearly p90 and a zonal mean keep more files than their bytes need
- [3884](3884-one-call-of-a-function-is-in-one-stage.md) One call of a function is computed in one stage
- [4130](4130-stripes.md) Clipped inputs and stripes
- [4134](4134-a-copy-in-series.md) A copy in series, and what `auto` means
- [4460](4460-operands-are-reduced-without-being-broadcast.md) Operands are reduced without being broadcast
- [4480](4480-keys-of-groups-as-data.md) Keys of groups as data
- [4481](4481-lazy-and-large-coordinates.md) Lazy and large coordinates
- [4642](4642-attachments-go-beside-the-plan.md) Large operands reach the engine of `compute` beside the plan

## Selections, labels and coordinates

- [041](041-exact-labels.md) Exact labels: time units, integers above 2^53, and calendars
- [1042](1042-variables-without-dimensions-and-unreadable-ones.md) Variables without dimensions, unreadable variables, and indexes made of auxiliary coordinates
- [1144](1144-longitudes-of-another-convention-are-refused.md) A box of longitudes in another convention is refused
- [1601](1601-gaps-are-a-take-and-a-mask.md) Alignment and reindexing are a take and a mask
- [1602](1602-selections-that-revisit-chunks.md) A selection that revisits chunks is read in groups
- [1603](1603-splitting-an-axis.md) Selecting by arrays of several dimensions, and stacking
- [3864](3864-the-last-rare-differences.md) The rare differences of the random programs

## Reductions, expressions and climate indices

- [003](003-exact-partials.md) Exact sums and variances, whatever the order of merging
- [004](004-selection-kernels.md) Exact quantiles: selection kernels, and bounds that filter values at the readers
- [061](061-the-reduction-registry.md) One registry of reductions
- [062](062-exchange.md) The interface between the shuffle and a reduction
- [064](064-branches.md) A mean and several quantiles share one scan
- [096](096-expressions.md) Expressions in float64, and comparisons in NumPy's precision (**superseded by [262](262-one-precision-for-each-value.md)**)
- [133](133-windows-by-insertion.md) Day-of-year percentiles: short windows are selected by insertion
- [137](137-weights-and-runs.md) Weighted means in one read, and lengths of spells
- [138](138-the-bootstrap.md) The bootstrap of TX90p
- [161](161-a-bootstrap-that-stores-no-days.md) A faster bootstrap of TX90p that stores no daily values (**partly superseded by [1061](1061-tile-footprints-and-rolling-with-a-halo.md)**)
- [262](262-one-precision-for-each-value.md) Expressions of float32 are computed in float32, as in NumPy
- [940](940-no-rule-for-a-computed-quantile.md) Why a stored quantile of float32 sums cannot always compare as in xarray (**superseded by [1182](1182-float32-sums-against-a-stored-threshold.md)**)
- [1123](1123-units-metadata-and-cell-methods.md) `units_metadata`, and the cell method of a quantile
- [1180](1180-runs-across-gaps-in-time.md) Spells (`longest_run`, `count_runs`) end at gaps in time
- [1181](1181-missing-weights-fail-the-job.md) Missing weights fail a weighted statistic
- [1182](1182-float32-sums-against-a-stored-threshold.md) Comparing float32 sums with a stored threshold fails at an undecided tie
- [1522](1522-rolling-statistics-and-gaps.md) Rolling variances and quantiles, windows along several dimensions, and gaps
- [1622](1622-regridding-weights.md) Which weights `regrid` computes
- [2001](2001-powers-and-rolling-extremes.md) Powers, exponentials and rolling extremes in vector loops
- [2023](2023-weights-along-regions.md) Weights along a dimension of regions are sparse
- [4461](4461-the-loads-and-stores-of-expressions-were-scalar.md) The loads and stores of expressions were scalar

**Measurements and checks**

- [1840](1840-why-xesmf-differs.md) Why xESMF's conservative values differ from ours

## The Python client and the command line

- [008](008-python-client.md) Python runs the engine as a subprocess, not as an extension module
- [076](076-typed-failures.md) Errors are typed values from the node to Python
- [145](145-lazy-schema.md) `shape`, `coords` and `attrs` of a lazy array, and `compute`
- [167](167-everyday-use.md) Everyday xarray methods that were missing: `shift`, `roll`, `isin`, `dot` and others
- [1040](1040-static-variables-order-and-read-only-coordinates.md) Static variables, the order of variables, and read-only coordinates in a lazy Dataset
- [1041](1041-python-keeps-no-schema-of-its-own.md) Python keeps no schema of its own: `Form` is replaced by the planner's schema and `relabel`
- [1520](1520-small-questions-from-memory.md) Small questions from memory (**partly superseded by [2000](2000-the-memory-of-a-question.md)**)
- [1521](1521-an-xarray-object-on-the-left.md) A notebook's habits, and an xarray object on the left of an operator
- [2000](2000-the-memory-of-a-question.md) Questions answered from memory: the buffer pool, weights, and the limit for buckets
- [2021](2021-regridding-starts-without-xarray.md) `--regrid` starts without xarray
- [2130](2130-a-large-answer-over-several-sockets.md) A large answer is striped over several sockets
- [3860](3860-false-keywords-were-ignored.md) Keywords that were false were ignored
- [4440](4440-xarray-does-the-bookkeeping.md) xarray does the bookkeeping, on a stand-in
- [4441](4441-dropna-is-checked-by-its-job.md) The job checks the mask that `dropna` has computed
- [4442](4442-members-of-groups.md) `map` over groups, and seasons
- [4443](4443-short-tracebacks.md) A refusal shows only the user's frames
- [4444](4444-which-steps-keep-units.md) Which steps keep `units`
- [4540](4540-a-location-knows-its-engine.md) A location knows its engine
- [4541](4541-a-remote-call-is-repeated.md) A remote call is repeated until a node has answered it
- [4600](4600-what-new-studies-stopped-at.md) What new studies stopped at
- [4630](4630-a-remote-client-uses-the-nodes-libraries.md) A remote client runs xarray's methods with the nodes' libraries
- [4641](4641-independent-stages-run-together-in-memory.md) In memory, independent stages run together, and their outputs are freed

**Measurements and checks**

- [1762](1762-planning-many-files-and-three-slow-requests.md) Planning 16,000 files, and the slowest requests of the sweep
- [1842](1842-the-start-of-regrid.md) The start of `--regrid` (**partly superseded by [2021](2021-regridding-starts-without-xarray.md)**)
- [4562](4562-the-studies-and-the-remote-client-on-a-quiet-machine.md) The studies and the remote client on a quiet machine

## Users' functions

- [140](140-functions-in-the-plan.md) Where a user's function runs in the plan
- [141](141-python-children.md) Python child processes: memory limits, and ending with the node
- [142](142-the-same-function.md) A fingerprint tells whether a function is the same (**superseded by [1100](1100-a-functions-version-is-declared.md)**)
- [721](721-settings-of-installed-packages.md) Sending the settings of installed packages to the nodes (**superseded by [1101](1101-settings-and-environment-of-a-function.md)**)
- [1100](1100-a-functions-version-is-declared.md) A function's earlier result is current only under the same `version=`
- [1101](1101-settings-and-environment-of-a-function.md) A function's settings and environment variables: a fresh process, `setup=`, and refusals (**partly superseded by [1201](1201-edits-of-common-packages.md)**)
- [1102](1102-apply-ufunc-gets-whole-arrays.md) `apply_ufunc` gets whole arrays unless the user allows cutting (**partly superseded by [1201](1201-edits-of-common-packages.md)**)
- [1201](1201-edits-of-common-packages.md) A function is refused if NumPy or SciPy was edited in the user's Python
- [3881](3881-the-units-of-a-functions-result.md) A function's result has only the units that the function states
- [3882](3882-files-that-a-function-reads-on-the-nodes.md) A node fails a function that reads a file outside its identity
- [3883](3883-functions-declare-what-they-need.md) `per_cell=True` and `setup=` replace the tests that guessed them
- [4020](4020-all-outputs-of-a-call-are-one-operator.md) All outputs of one call are one operator
- [4021](4021-listings-programs-and-the-network.md) The watch on a function's reads covers listings, programs and the network
- [4264](4264-what-else-a-function-depends-on.md) Settings of the standard library, tested files, and random outputs
- [4400](4400-a-trial-gives-the-template.md) `apply` finds its template in a trial, and checks every block against it
- [4401](4401-less-common-packages-need-no-setup.md) A less common package is compared, and needs no `setup=`
- [4402](4402-the-fixed-costs-of-xclim.md) The fixed costs of xclim and xsdba
- [4420](4420-arguments-lie-along-one-axis.md) A function's arguments lie one after another along one axis
- [4421](4421-methods-of-xarray-on-tiles.md) A method that the engine lacks runs as xarray's own
- [4422](4422-a-fork-server-for-imports.md) A node imports once, and forks
- [4610](4610-what-a-trial-of-two-cells-missed.md) What a trial of two cells missed
- [4640](4640-the-fixed-costs-of-a-study.md) The fixed costs of a study

**Measurements and checks**

- [143](143-speed-of-functions.md) The speed of a user's function beside Dask
- [2131](2131-a-function-without-a-job.md) `compute` calls a user's function without a job

## Zarr, codecs and CF conventions

- [005](005-sources.md) Reading Zarr chunks within a memory budget
- [042](042-codecs-masks-and-wide-integers.md) Delta and Fletcher-32 codecs, masks, and integers above 2^53 (**partly superseded by [071](071-conventions-before-peers.md)**)
- [066](066-storage-and-formats.md) Separating storage from file formats
- [071](071-conventions-before-peers.md) Masks follow the CF conventions where xarray does not (**partly superseded by [1120](1120-valid-range-masks-good-data.md)**)
- [072](072-libraries-or-our-own.md) Which libraries we use for LZ4, hashes and Blosc, and what we write ourselves
- [073](073-unknown-codecs.md) Which codecs are left to zarrs
- [1120](1120-valid-range-masks-good-data.md) `valid_range`: values outside it fail a job unless the user chooses (**partly superseded by [1202](1202-valid-range-in-floats-and-in-copies.md)**)
- [1122](1122-lost-zarr-label-reads-as-zero.md) When an absent chunk of Zarr labels may be read as 0
- [1202](1202-valid-range-in-floats-and-in-copies.md) A `valid_range` in floats on packed integers, and the range of a NetCDF copy
- [1506](1506-the-codec-of-bulky-results.md) A result of nearly its input's size gets Blosc, also in float64
- [1541](1541-encoding-at-the-owner.md) `encoding` is applied by the encoder, and a value that does not fit fails the job
- [1542](1542-zarr-format-2.md) Zarr format 2 is a translation of the documents of format 3
- [1543](1543-the-default-codec.md) Shuffled LZ4 is the default for elements of 2 or 4 bytes
- [1645](1645-packed-ranges-daymet-and-units.md) Packed ranges, Daymet, and units
- [3861](3861-a-migrated-zarr-store-lost-its-mask.md) A store lost its mask in `zarr migrate v3`
- [3862](3862-a-copy-dropped-its-text.md) A copy dropped its variables of text
- [4110](4110-fetching-only-the-parts-of-a-chunk.md) Fetching only the parts of a chunk
- [4111](4111-the-inner-chunks-of-a-shard-come-together.md) The inner chunks of a shard come together
- [4300](4300-testing-the-reader-of-parts.md) Testing the reader of parts

**Measurements and checks**

- [1203](1203-what-the-bytes-cannot-tell.md) A second reading of the three limits that are called undecidable

## NetCDF, GRIB, Kerchunk and Icechunk sources

- [104](104-chunk-references.md) Reading NetCDF chunks as byte ranges of the files (**partly superseded by [120](120-tables-of-references.md), [123](123-the-index-cache.md)**)
- [105](105-joining-files.md) Joining NetCDF files that differ in packing, chunks and times (**partly superseded by [303](bugs/303-repeated-steps-are-compared.md), [317](bugs/317-default-fill-value-in-integers.md), [1142](1142-a-variable-that-some-files-lack.md)**)
- [120](120-tables-of-references.md) The table of references for Kerchunk, Icechunk and GRIB
- [121](121-icechunk-and-parquet.md) Reading Icechunk and Parquet without their full libraries
- [122](122-grib.md) GRIB: our own unpacking, and where cfgrib is not followed
- [123](123-the-index-cache.md) Caching the headers of a set of files
- [1141](1141-extra-bytes-are-refused.md) Bytes that could hold a lost GRIB message or NetCDF record are refused
- [1142](1142-a-variable-that-some-files-lack.md) A variable that some files lack, or that changes its edition of GRIB
- [1143](1143-static-variables-and-shared-steps.md) Static variables of several files are kept, and a shared step must agree
- [1640](1640-the-time-axis-is-found-by-its-units.md) The time axis is found by its units
- [1641](1641-what-is-equal-in-two-files.md) What is equal in two files
- [1642](1642-files-are-joined-along-what-they-differ-in.md) Files are joined along what they differ in
- [1643](1643-groups-and-zip-files.md) Groups and zip files
- [1644](1644-grib-names-grids-and-valid-times.md) GRIB names, grids and valid times
- [1741](1741-files-alternate-only-if-they-hold-instants.md) Files alternate only if they say that they hold instants
- [3840](3840-every-seam-between-files-is-checked.md) Every seam between files is checked
- [4040](4040-what-a-tester-found-at-the-seams.md) Gaps and omissions that the first fixes left
- [4263](4263-the-last-missing-files.md) Bounds, years, lead times, and periods that the source had cut short
- [4352](4352-what-a-tester-found-in-series-and-gaps.md) What a tester found in series, gaps and functions

**Measurements and checks**

- [2022](2022-planning-16000-files-from-their-index.md) Planning 16,000 files from their index, and 31 more kinds of archive

## xarray objects as sources

- [126](126-xarray-objects-as-sources.md) Proving that an xarray object holds the values of its files
- [1121](1121-xarray-object-pins-its-labels.md) An xarray object is a snapshot: its labels are pinned in the plan

## The shuffle, and its speed

- [021](021-one-loop.md) One loop for reading, several passes and every repair (**partly superseded by [1320](1320-recovery-without-a-barrier.md)**)
- [028](028-squeezed-parcels.md) Bit-packing the blocks that are sent
- [038](038-fewer-bytes.md) Fewer bytes and fewer frames on 128 machines
- [039](039-samples-first.md) Owners that were too busy to compute their quantile bounds (**partly superseded by [1302](1302-pacing-a-wide-gang.md)**)
- [052](052-decoding.md) Faster decoding of Blosc and zstd, by reusing buffers
- [053](053-fetching-ahead.md) Prefetching chunks, with a congestion window for each bucket
- [054](054-a-fast-mean.md) Making a mean faster than a percentile
- [055](055-rechunk-speed.md) A rechunk's time and memory
- [056](056-streamed-tiles.md) Streaming rechunk tiles that are larger than memory
- [115](115-coding-the-bitmaps.md) Compressing a quantile's bitmaps, and what else it sends
- [116](116-pruning.md) Owners drop the values that new quantile bounds exclude (**partly superseded by [1402](1402-the-owners-roofline.md)**)
- [117](117-bytes-under-load.md) Late quantile bounds made a busy machine send more bytes
- [151](151-threads-that-take-turns.md) The thread pool left cores idle
- [155](155-missed-bounds.md) How often quantile bounds miss, and noticing it early
- [156](156-smaller-feedback.md) Sending quantile bounds back to readers in fewer bytes (**partly superseded by [1401](1401-quantile-bytes-in-a-wide-gang.md)**)
- [160](160-idle-cores-in-climatologies.md) Idle cores in climatologies and in jobs of several stages
- [162](162-maps-in-slices.md) Evaluating expressions in slices, and fewer copies for anomalies
- [166](166-weighted-means-and-wind.md) The speed of weighted means and of wind speed
- [1301](1301-the-readers-log.md) The reader's log: one mechanism for delivery, replay and moving shards
- [1302](1302-pacing-a-wide-gang.md) Pacing a wide gang: four designs on 255 machines (**partly superseded by [1700](1700-the-tail-of-a-wide-gang.md)**)
- [1380](1380-packed-partial-aggregates.md) Means in a wide gang: packed partial aggregates, flushed when memory is full
- [1381](1381-cost-of-a-link-and-a-frame.md) The cost of a TLS handshake and of a frame: a P-256 key
- [1400](1400-bounds-through-any-number-of-owners.md) Quantile bounds that survive any number of owners
- [1401](1401-quantile-bytes-in-a-wide-gang.md) The bytes that a quantile sends in a gang of 255 or 600
- [1402](1402-the-owners-roofline.md) An owner's cycles, memory and spill at full size
- [1404](1404-nodes-on-one-address.md) Nodes on one address sent most of rain and snow
- [1500](1500-finishing-cells-in-vector-loops.md) Short periods and pairs of variables spent their time in calls for a few values
- [1501](1501-strips-of-series-and-rows-of-blocks.md) Series go by strips, and coarsened maps by rows of blocks
- [1505](1505-finishing-where-it-is-read.md) How much of the shuffle to skip where nothing has to move
- [1700](1700-the-tail-of-a-wide-gang.md) The tail of a wide gang
- [2002](2002-idle-cores-in-stored-results.md) Idle cores in stored results, and in a rechunk
- [2060](2060-a-wide-gang-on-one-machine.md) The reader's log may borrow memory, and what a wide gang costs on one machine
- [2100](2100-the-cycles-of-sixteen-nodes.md) Why 16 nodes were slower than at 0.6.0, and columns that fit their blocks
- [2101](2101-frames-and-spill-on-small-nodes.md) Frames and spill on many small nodes: five savings that are not in the code
- [4100](4100-the-design-of-parts-and-stripes.md) The design of parts and stripes
- [4241](4241-a-rechunk-writes-while-it-reads.md) A rechunk writes one year while it reads the next

**Measurements and checks**

- [018](018-baseline.md) The baseline version, 8029ac9, and its times
- [019](019-one-machine.md) The main job on one machine, and its profile
- [020](020-a-thousand-nodes.md) What it costs to run 1,000 nodes
- [022](022-many-machines.md) The main job on 64 machines, beside the network's limit
- [023](023-scale.md) What runs of terabytes showed: false stragglers and slow takeovers (**partly superseded by [080](080-one-straggler-rule.md)**)
- [029](029-odd-shapes.md) Unusual chunk shapes, and archives that xarray wrote
- [030](030-wide-gangs.md) Runs on 100 machines, and gangs as wide as the cluster
- [036](036-what-tls-costs.md) What TLS costs
- [037](037-cycles.md) A CPU profile of the quantile kernels
- [040](040-second-reads.md) Why the store served extra bytes, and what a lost node costs (**partly superseded by [1320](1320-recovery-without-a-barrier.md)**)
- [063](063-data-path-removals.md) Five optimisations of the data path, each switched off (**superseded by [1301](1301-the-readers-log.md)**)
- [109](109-the-table-again.md) The comparison with Dask, repeated with its fastest sort
- [110](110-one-node-in-two-gangs.md) Wide gangs on 254 machines, slowed by a node that was in two of them
- [112](112-eight-cores.md) Why machines of eight cores idled
- [132](132-climatology-speed.md) The first timings of climatologies, beside Dask and CDO
- [150](150-waiting-for-bounds.md) Three ways to shorten a wide gang's start, none of which was faster (**partly superseded by [1302](1302-pacing-a-wide-gang.md)**)
- [152](152-a-year-among-narrow-gangs.md) Splitting a year among narrow gangs is slower than one wide gang
- [157](157-cycles-again.md) A second CPU profile, after a slowdown of 3 to 10%
- [939](939-what-the-fixes-cost.md) What the checks of 0.6.0 cost the main job
- [1300](1300-roofline-of-the-wide-gang.md) The roofline of the wide gang, and what only separate machines can tell
- [1507](1507-measurements-of-earlier-releases.md) The measurements of 0.5.0 and 0.6.0
- [1701](1701-the-main-job-on-600-machines.md) The main job on 600 machines
- [1702](1702-the-figures-of-0-7-0.md) The figures of 0.7.0
- [1900](1900-the-cycles-of-a-wide-gang.md) The cycles of a wide gang on 255 machines, turns for frames, and stored input
- [1901](1901-two-years-on-499-machines.md) Two full-size years on 499 machines, and what two lost leaders cost
- [2003](2003-what-the-sweep-still-misses.md) The requests of the sweep that are still slow, and the floor of each
- [2133](2133-the-timings-of-release-0-7-0.md) The timings of release 0.7.0, beside their targets
- [3960](3960-where-the-time-goes-at-full-size.md) Where the main job's time goes at full size
- [4103](4103-one-large-node.md) One large node: its first job, its threads, and its roofline

## Memory and disk budgets

- [024](024-tight-budgets.md) Lowering the least memory that a job needs
- [025](025-coordinator-memory.md) Bounding the coordinator's memory: jobs are planned in a subprocess
- [032](032-child-processes.md) Counting subprocesses in a node's memory budget (**partly superseded by [763](bugs/763-a-planner-on-a-small-node.md)**)
- [077](077-one-account-for-each-volume.md) Caches, spill and records share one account of each volume's space
- [1403](1403-quantiles-without-a-disk.md) Quantiles in one pass on nodes without a disk
- [1502](1502-slabs-of-huge-pages.md) Buffers smaller than a huge page come from slabs
- [4240](4240-reserved-memory-holds-the-logs.md) Reserved memory holds the readers' logs
- [4330](4330-testing-lent-memory.md) Testing lent memory, and widening a gang whose bounds have missed
- [4331](4331-a-burst-spares-the-logs.md) A burst of buffers takes the free list's share before it evicts logs

## Scheduling and sharing a cluster

- [014](014-fair-shares.md) Fair shares: the order of the queue
- [049](049-preemption.md) Preemption: long jobs give way to short ones
- [050](050-shared-limits.md) Limits that users share, and two equal requests for one DEST
- [083](083-sharing-the-store.md) Giving the first job the store's bandwidth (**partly superseded by [1441](1441-long-jobs-pause-their-reads-on-every-node.md)**)
- [084](084-what-a-job-costs.md) Estimating a job's cost for the queue
- [760](760-space-held-for-a-slow-store.md) Preempting a job that holds memory while it waits for a slow store
- [1422](1422-predicting-the-wait-and-each-users-share.md) Predicting a request's wait, and measuring each user's share
- [1440](1440-one-job-ages-at-a-time.md) One job ages at a time, so aged work has a bounded share
- [1441](1441-long-jobs-pause-their-reads-on-every-node.md) Long jobs pause their reads on every node, and the request window keeps the store's queue short
- [1821](1821-the-order-of-a-burst.md) The order of the queue in a burst, and why the p95 cannot be 1.15 (**partly superseded by [1980](1980-a-denser-local-cache.md), [1981](1981-the-coordinator-asks-the-caches.md)**)
- [1942](1942-first-batches-and-the-stores-idle-time.md) A short job hands the store back sooner, and first batches for new members are taken out again
- [1981](1981-the-coordinator-asks-the-caches.md) The coordinator asks the caches what they hold, and no longer guesses
- [1982](1982-what-a-burst-waits-for.md) What a burst waits for: slower ageing, admission to the cache, and the limit of the p95
- [2122](2122-first-batches-and-one-early-miss.md) Every member gets its first batches, and one early miss of the bounds restarts all shards
- [4131](4131-small-gangs.md) Small gangs for stripes
- [4222](4222-what-the-slowest-requests-wait-for.md) What the slowest requests of a busy day wait for
- [4521](4521-temporary-results-of-remote-clients.md) Temporary results of remote clients

**Measurements and checks**

- [035](035-the-slowest-twentieth.md) The least possible 95th percentile of waiting time
- [070](070-one-archive.md) The benchmark of forty users on one archive (**partly superseded by [101](101-two-days-on-one-archive.md), [1981](1981-the-coordinator-asks-the-caches.md)**)
- [085](085-what-priority-needs.md) Each priority mechanism switched off, and a request window that stuck (**partly superseded by [1441](1441-long-jobs-pause-their-reads-on-every-node.md)**)
- [101](101-two-days-on-one-archive.md) The benchmark of two days on one archive, and three bugs that it found
- [180](180-the-slowest-waits-again.md) Forty users measured again: the discount for cached input counted twice
- [1442](1442-harder-days.md) Harder days
- [1820](1820-the-benchmarks-store-was-the-limit.md) In a burst, the benchmark's own store was the limit
- [3990](3990-a-busy-day-on-real-chunks.md) A busy day on ERA5's chunks, with each wait over its own ideal
- [4340](4340-the-busy-day-on-a-quiet-machine.md) On a quiet machine, the busy day's slowest requests wait longer than in 0.8.0
- [4341](4341-parts-stripes-and-the-busy-day-after-the-window-was-mended.md) Parts, stripes and the busy day, after the request window was mended

## Caches and reuse

- [013](013-reuse.md) The result cache
- [067](067-contained-requests.md) Serving a request from a cached result that contains it
- [068](068-shared-scans.md) Shared scans: several jobs on one read of the input (**superseded by [088](088-shared-scans-go.md)**)
- [069](069-the-local-cache.md) The local cache of input chunks (**partly superseded by [1462](1462-regions-from-pieces-in-the-local-cache.md)**)
- [088](088-shared-scans-go.md) Why shared scans were deleted
- [089](089-precomputed-statistics.md) Precomputed statistics of declared archives
- [090](090-reuse-apart.md) Moving cache hits out of the shuffle crate
- [106](106-shared-reads.md) Waiting jobs share one read, through precomputed statistics
- [1163](1163-every-chunk-is-checked-before-a-copy.md) A copy from the cache checks that every input chunk may be read
- [1443](1443-cheap-checks-of-access.md) Checks of access are shared among nodes, and among the jobs that are open
- [1462](1462-regions-from-pieces-in-the-local-cache.md) A region reads only its pieces from the local cache (**partly superseded by [1980](1980-a-denser-local-cache.md)**)
- [1980](1980-a-denser-local-cache.md) The local cache stores differences, and so holds half as much again
- [1983](1983-access-is-checked-during-the-wait.md) A job checks its access while it waits for another job's years
- [2123](2123-six-quantiles-on-busy-cores.md) Copies and inventory rounds held up the owner that six jobs waited for
- [4105](4105-small-chunks-are-precomputed-whole.md) Small chunks are precomputed whole, and not in bands
- [4112](4112-the-local-cache-keeps-a-regions-part.md) The local cache keeps a region's part
- [4132](4132-bands-of-precomputed-statistics.md) Precomputed statistics in bands
- [4133](4133-cached-results-across-the-meridian.md) Cached results for a region across the prime meridian
- [4220](4220-one-object-answers-for-an-archive.md) One object answers for an archive, and other checks of access take turns
- [4221](4221-lookups-that-begin-after-the-call-are-shared.md) Lookups of versions are shared, if they begin after the call
- [4310](4310-what-a-tester-found-in-stripes-and-shared-checks.md) What a tester found in stripes and in shared checks of access
- [4560](4560-a-region-still-precomputes-the-globe.md) A region of small chunks still precomputes the globe

## Sources that change, resuming and upgrades

- [044](044-manifests-and-appends.md) Limits on forged manifests, and resuming after a source has grown
- [046](046-versions.md) Versions for the protocol and the stored formats (**partly superseded by [1191](1191-what-an-upgrade-keeps.md)**)
- [074](074-racily-clean-files.md) Files whose bytes change under one timestamp, and `--settle-time`
- [492](492-what-an-upgrade-keeps.md) Which results and caches of 0.5.0 an upgrade keeps (**partly superseded by [1191](1191-what-an-upgrade-keeps.md)**)
- [720](720-appends-to-a-partly-filled-chunk.md) Surviving an append that rewrites a partly filled chunk (**partly superseded by [933](bugs/933-an-append-needs-no-restart.md)**)
- [1162](1162-nfs-caches-attributes.md) NFS caches `stat`, so a corrected source could look unchanged
- [1190](1190-results-of-old-releases-as-sources-and-reruns.md) Results and saved plans of releases with known wrong answers are refused as sources, reruns and requests
- [1191](1191-what-an-upgrade-keeps.md) An upgrade keeps finished results, tokens, grants and declarations, and fails open jobs
- [3842](3842-files-on-a-file-server-are-read-a-tick-after-their-listing.md) Files on a file server are read a tick after their listing
- [3863](3863-a-plain-run-never-replaces-an-earlier-result.md) A plain run never replaces the result of an earlier release
- [4262](4262-late-clocks-on-the-web.md) Web servers are read a tick after their listing too

**Measurements and checks**

- [960](960-the-upgrade-tried.md) The upgrade from 0.5.0, tried with its binary

## Committing and verifying Zarr results

- [006](006-commit.md) The commit protocol, on put-if-absent alone
- [007](007-result-layout.md) The layout of a Zarr result, and its fill values
- [660](660-absent-chunks-that-read-as-data.md) Withholding metadata, so that an absent chunk of integers never reads as data (**partly superseded by [942](bugs/942-floats-beside-a-withheld-array.md), [1920](bugs/1920-an-unfinished-count-read-as-a-number.md)**)
- [920](920-copies-under-a-record.md) Pending records stop a late copy from reaching the next result (**superseded by [1000](1000-late-requests-in-buckets.md)**)
- [1504](1504-staging-with-direct-io.md) Large files are staged with direct I/O
- [1580](1580-icechunk-as-dest.md) An Icechunk repository as DEST
- [1581](1581-commits-of-other-programs.md) What a run does with the commits of other programs
- [1742](1742-the-last-steps-of-a-job.md) The last look, its verdict, and Icechunk's own commits in a folder
- [1922](1922-a-result-that-xarray-has-changed.md) A result that xarray has appended to becomes an ordinary Zarr store
- [3880](3880-units-are-stated.md) An edit needs stated units on both sides
- [3900](3900-verify-compares-values-in-a-repository.md) `verify` compares the values of a repository, and an edit records what it builds on
- [3901](3901-no-head-is-removed-unseen.md) No head of a repository is removed unseen
- [3921](3921-a-409-is-no-lost-race.md) A 409 is no lost race
- [4061](4061-two-more-ways-to-miss-another-programs-change.md) Copied metadata, and what a third writer made us forget
- [4101](4101-the-design-of-the-transaction.md) The design of the transaction on DEST
- [4152](4152-why-the-transaction-stopped-after-its-first-step.md) Why the redesign of the transaction stopped after its first step
- [4170](4170-the-round-trips-of-a-first-run.md) A first run makes 40 round trips in a row, and not 78
- [4261](4261-a-contested-head-is-moved-aside.md) A contested head is moved aside, and the log tells whose a commit is
- [4320](4320-trying-to-lose-data-with-overlapped-and-repeated-writes.md) Trying to lose data with overlapped and repeated writes
- [4520](4520-reading-results-over-https.md) Reading results over HTTPS

**Measurements and checks**

- [1584](1584-the-speed-of-repositories-and-edits.md) The speed of repositories and edits

## Updates and edits

- [1560](1560-a-result-is-a-chain-of-revisions.md) A result is a chain of revisions
- [1582](1582-an-edit-is-a-patch-and-a-revision.md) `append_dim`, `region` and `mode="a"` are a patch, applied as a revision
- [1583](1583-editing-a-store-of-another-program.md) Editing a store that xarray has written
- [1740](1740-an-update-drops-only-what-can-be-computed-again.md) An update drops only what its source could give again
- [3800](3800-an-update-compares-what-it-replaces.md) An update compares what it replaces
- [3801](3801-a-growing-period-hides-no-loss.md) A growing period hides no loss
- [3802](3802-input-values-are-counted-before-any-formula.md) Input values are counted before any formula
- [3820](3820-an-update-gives-no-key-another-meaning.md) An update of plain Zarr gives no key another meaning
- [3821](3821-a-root-lists-a-group-truly-or-not-at-all.md) A consolidated root lists a group truly, or not at all
- [3823](3823-an-update-takes-only-its-own-manifests.md) An update takes only the manifests that its own job has written
- [4000](4000-a-result-forgets-no-earlier-reader.md) A result forgets no earlier reader
- [4151](4151-a-file-is-replaced-only-if-it-is-unchanged.md) In a folder, a file is replaced only if it is unchanged
- [4260](4260-where-missing-values-lie.md) An update compares where values are missing, and counts inside concatenations
- [4351](4351-padding-hid-a-loss-from-an-update.md) Padding hid a loss from an update

## Deleting and overwriting

- [146](146-overwriting.md) `--overwrite` on a file system, by exchanging folders (**partly superseded by [171](171-overwriting-in-buckets.md)**)
- [171](171-overwriting-in-buckets.md) `--overwrite` in buckets, and recomputing lost intermediate files
- [200](200-late-deletes.md) Stopping a late delete from removing the next result (**partly superseded by [1000](1000-late-requests-in-buckets.md)**)
- [230](230-what-a-job-really-reads.md) Refusing to replace or delete what a job reads through links or references
- [681](681-deletes-that-expire.md) Reopening DEST once a delete's signature has expired (**superseded by [880](880-no-delete-rests-on-time.md)**)
- [880](880-no-delete-rests-on-time.md) No delete relies on a timeout: conditional deletes, and a closed DEST
- [922](922-deletes-by-etag-on-s3.md) Conditional deletes by ETag on S3 (**superseded by [1000](1000-late-requests-in-buckets.md)**)
- [1000](1000-late-requests-in-buckets.md) Late and repeated requests in a bucket: every write is an upload that a deletion revokes
- [1001](1001-files-of-other-programs-in-dest.md) A job replaces, and `delete` removes, no file of another program
- [1002](1002-leftovers-of-a-deleted-result.md) A claim that comes back, a marker that stays, and an old file that arrives late (**partly superseded by [1003](1003-a-claim-is-written-only-once.md)**)
- [1003](1003-a-claim-is-written-only-once.md) A claim is written by a request that succeeds only once
- [1461](1461-random-claim-ids-stalled-completions-and-kept-files.md) Random claim ids, stalled completions, and files that a deletion keeps (**partly superseded by [1921](1921-a-key-in-doubt-is-never-freed.md)**)
- [1760](1760-what-no-request-to-a-bucket-can-prevent.md) Azure copies the blocks itself, and what no request to a bucket can prevent (**partly superseded by [1921](1921-a-key-in-doubt-is-never-freed.md)**)
- [1921](1921-a-key-in-doubt-is-never-freed.md) A key that a stalled write may reach is never freed (**partly superseded by [1925](1925-doubled-completions-and-bytes-that-come-back.md), [1927](1927-gcs-publishes-by-renaming.md)**)
- [1925](1925-doubled-completions-and-bytes-that-come-back.md) A doubled completion is in doubt, and a key does not get back what a stalled write replaces (**partly superseded by [1926](1926-a-completion-counts-once-its-key-shows-it.md), [1927](1927-gcs-publishes-by-renaming.md)**)
- [1926](1926-a-completion-counts-once-its-key-shows-it.md) A completion on S3 counts only once its key shows it
- [1927](1927-gcs-publishes-by-renaming.md) GCS publishes by renaming
- [3822](3822-a-guard-does-not-expire.md) The guard of a stalled deletion does not expire
- [3923](3923-an-overwrite-repeated-after-sigterm.md) An overwrite that is repeated just after SIGTERM
- [3924](3924-a-receipt-for-each-aborted-marker.md) An aborted marker gets a receipt
- [4150](4150-a-writer-revokes-a-late-tombstone.md) A writer revokes the tombstone of a killed deletion
- [4522](4522-overwrites-without-a-client.md) Overwrites without a client

**Measurements and checks**

- [689](689-held-at-every-request.md) A delete and an overwrite, paused at each of their requests
- [1210](1210-checking-publishing-and-deleting.md) The promises of publishing, overwriting and deleting, checked from outside

## NetCDF results

- [147](147-netcdf-results.md) NetCDF results are copied from Zarr by the client (**partly superseded by [1540](1540-netcdf-chunks-from-the-nodes.md)**)
- [1080](1080-recipe-of-a-netcdf-series.md) The planner's recipe, or `series=`, decides which NetCDF files form a series (**partly superseded by [1200](1200-baseline-values-in-a-netcdf-series.md)**)
- [1081](1081-replacing-a-netcdf-file-loses-no-step.md) Replacing a NetCDF file loses no step, unless the user asked for that file (**partly superseded by [1200](1200-baseline-values-in-a-netcdf-series.md)**)
- [1082](1082-valid-range-in-a-netcdf-result.md) A valid range erases no value of a NetCDF result (**partly superseded by [1202](1202-valid-range-in-floats-and-in-copies.md)**)
- [1200](1200-baseline-values-in-a-netcdf-series.md) A corrected baseline or threshold no longer joins a series of NetCDF files
- [1540](1540-netcdf-chunks-from-the-nodes.md) The nodes compress a NetCDF file's chunks, and HDF5 only places them
- [2132](2132-what-uncompressed-netcdf-costs.md) What an uncompressed NetCDF result still costs
- [3841](3841-a-series-records-the-versions-of-its-inputs.md) A NetCDF series records the versions of all its inputs

## Lost nodes, stragglers and coordinators

- [017](017-recovery.md) Four designs for recovering a lost node's data (**partly superseded by [102](102-replaying-sent-blocks.md)**)
- [026](026-takeovers.md) What a change of coordinator costs, and how jobs end
- [033](033-slow-owners.md) Healthy owners were taken for stragglers (**superseded by [080](080-one-straggler-rule.md)**)
- [034](034-deadly-inputs.md) Finding an input chunk that crashes its readers (**partly superseded by [075](075-blame-and-patience.md) and [1361](1361-decoding-in-a-child-process.md)**)
- [045](045-retry-budget.md) One retry budget, clean exits, and nodes of unequal size (**partly superseded by [1360](1360-one-deadline-without-net-progress.md)**)
- [047](047-damaged-and-full.md) A CLUSTER folder that is damaged, full, or without nodes (**partly superseded by [077](077-one-account-for-each-volume.md), [1191](1191-what-an-upgrade-keeps.md)**)
- [075](075-blame-and-patience.md) Trial reads before a chunk is blamed for crashes, and waiting for a slow cache (**superseded by [1361](1361-decoding-in-a-child-process.md)**)
- [080](080-one-straggler-rule.md) One rule for stragglers, in place of six (**partly superseded by [185](185-whose-link-is-slow.md)**)
- [102](102-replaying-sent-blocks.md) Readers replay what they sent to a lost owner (**superseded by [1301](1301-the-readers-log.md)**)
- [103](103-inherited-bounds.md) Proving a quantile from blocks that a lost owner's bounds had filtered
- [185](185-whose-link-is-slow.md) Stragglers: telling which end of a link is slow (**partly superseded by [1960](1960-readers-time-the-links.md)**)
- [1161](1161-bytes-read-counts-lost-attempts.md) `bytes_read` counts what lost attempts and lost members read
- [1320](1320-recovery-without-a-barrier.md) Recovery without a barrier, and a leader for 600 members
- [1321](1321-shards-move-to-nodes-that-join.md) Shards move to nodes that join a running gang
- [1340](1340-checkpoints-hand-over-and-drain.md) Checkpoints: progress survives a restart, and a leaving node hands over
- [1360](1360-one-deadline-without-net-progress.md) One deadline without net progress replaces the retry budget (**partly superseded by [1940](1940-a-gain-is-measured-against-the-last-minute.md)**)
- [1361](1361-decoding-in-a-child-process.md) A poison chunk is found by decoding in a child process
- [1800](1800-nodes-report-silent-stores.md) Nodes report the stores that they are cut off from
- [1940](1940-a-gain-is-measured-against-the-last-minute.md) The deadline measures a job's gain against the last minute, and a lost try gains nothing
- [1960](1960-readers-time-the-links.md) Readers report their slowest link
- [4102](4102-a-new-coordinator-rewrote-every-record.md) A new coordinator rewrote every job's record before it started anything
- [4203](4203-slow-links-and-the-last-batches.md) Readers with slow links held the last batches
- [4242](4242-finished-work-is-kept.md) Finished shards, sums and checkpoints are kept
- [4321](4321-the-rests-of-cut-batches-were-taken-for-stragglers.md) The rests of cut batches were taken for stragglers

**Measurements and checks**

- [1945](1945-the-cost-of-losses-on-one-machine.md) What lost nodes cost on one machine

## Slow, silent and unreachable stores

- [380](380-one-deadline-for-silence.md) One deadline for stores that do not answer
- [411](411-handing-over.md) A coordinator that cannot use a store hands over to another node (**partly superseded by [542](bugs/542-more-handovers.md)**)
- [741](741-which-nodes-a-store-answers.md) Probing which nodes can reach a store (**partly superseded by [952](bugs/952-time-lost-on-sick-nodes.md)**)
- [1362](1362-nodes-do-not-yet-report-their-stores.md) Nodes do not yet report which stores they can reach (**superseded by [1800](1800-nodes-report-silent-stores.md)**)
- [3922](3922-one-timeout-and-why-azurite-stalled.md) One timeout no longer ends a job, and why Azurite stalled
- [3925](3925-renewals-conflicts-and-timeouts-at-every-request.md) Renewals, conflicts and timeouts at every kind of request
- [4200](4200-one-rule-for-late-requests.md) One rule for late requests and slow bodies
- [4201](4201-refusals-that-come-at-any-rate.md) Refusals that come at any rate, and Retry-After
- [4202](4202-late-writes.md) Late writes are repeated where a late copy does no harm
- [4204](4204-chunked-answers-and-client-options.md) Chunked and compressed answers, and a bucket's client options
- [4350](4350-answers-without-a-length-are-measured-first.md) A long answer without a length is measured first, and never held
- [4353](4353-a-web-server-with-a-hard-rate-limit.md) A web server with a hard rate limit
- [4360](4360-a-refused-reads-pause-is-no-queue.md) A refused read's pause is no queue

## Security, permissions and credentials

- [009](009-transport.md) The transport: one port, under TLS
- [010](010-access.md) Tokens, the access policy, and confining users' paths (**partly superseded by [025](025-coordinator-memory.md), [450](bugs/450-edits-of-the-policy.md)**)
- [048](048-panics-and-fuzzing.md) A panic fails one job, and parsers of users' bytes are fuzzed
- [125](125-credentials-and-redirects.md) Credentials for each store, and which hosts a node may call
- [170](170-own-results.md) Private results: who may read, share and delete them
- [786](786-a-crash-in-a-c-decoder.md) Why a crash in a C decoder still ends a node
- [1646](1646-aws-profiles-locks-and-stat.md) AWS profiles, locks and `stat`
- [3902](3902-three-refusals-for-privacy.md) Three leaks became refusals
- [3920](3920-credentials-are-renewed-under-open-clients.md) Credentials are renewed under open clients
- [4500](4500-an-https-api-on-the-nodes.md) An HTTPS API on the nodes, with the token's rights and no others
- [4501](4501-limits-of-the-https-api.md) The HTTPS API counts calls by user, and paces queries by processor time
- [4620](4620-aws-credentials-from-awss-own-library.md) AWS credentials come from AWS's own library
- [4660](4660-testing-the-guards-of-the-https-api.md) Testing the guards of the HTTPS API as a user with a token

## Running and watching a cluster

- [011](011-hosting.md) Starting and stopping nodes under Dask and Slurm
- [015](015-status-page.md) The status page, and what protects it
- [051](051-where-the-time-went.md) Reporting where a job's time went
- [058](058-tuning.md) Every tuning constant as a setting (**superseded by [100](100-few-settings.md)**)
- [100](100-few-settings.md) Only a few settings, passed as arguments

## Code structure, packaging and documents

- [059](059-the-runtime-apart.md) Separating the runtime crate from the shuffle (**partly superseded by [763](bugs/763-a-planner-on-a-small-node.md)**)
- [060](060-typed-events-and-standard-names.md) Typed events in place of log text, and the table of renamed terms
- [065](065-the-coordinator-in-parts.md) Splitting the coordinator into parts, and a simpler queue (**partly superseded by [1440](1440-one-job-ages-at-a-time.md)**)
- [078](078-readers-and-owners-apart.md) Separate contexts for readers and owners, to end import cycles
- [144](144-wheels.md) Wheels for old glibc and for ARM
- [148](148-documentation-site.md) The documentation site, and examples that are tests
- [1924](1924-what-did-not-shrink.md) Why `netcdf/` and `storage/commit` did not shrink
- [2140](2140-a-shorter-manual.md) The manual became 8% shorter, and not a quarter
- [4621](4621-sites-bounds-and-a-fix-that-fitted-its-example.md) Slurm's replies, lower bounds, and a fix that fitted only its example

**Measurements and checks**

- [108](108-a-newcomer-adds-an-operation.md) A newcomer adds `cumsum` and `rolling`, to test the design and the guide
- [2040](2040-cycles-duplicates-and-long-files.md) Cycles of imports, duplicates and long files

## Tests, simulation and outside checks

- [012](012-simulation.md) Deterministic simulation of whole clusters
- [016](016-promise-check.md) Checking the promises from outside, from a record of what clients saw
- [081](081-planted-bugs-and-a-deadlock.md) Mutation tests of the simulation, and a deadlock that no test caught (**partly superseded by [177](177-planted-bugs-in-every-run.md)**)
- [082](082-tests-under-load.md) Tests that depend on the machine's load (**partly superseded by [117](117-bytes-under-load.md)**)
- [107](107-test-time.md) Shortening the test suite
- [176](176-a-sweep-that-can-be-trusted.md) The simulation's time limit, and two races (**partly superseded by [801](801-a-limit-on-time-without-progress.md)**)
- [177](177-planted-bugs-in-every-run.md) Running the mutation tests in every `make test`
- [800](800-narrower-excuses.md) The checkers excuse a failure only by a fault that struck that job
- [801](801-a-limit-on-time-without-progress.md) The simulation limits the time without progress
- [1160](1160-a-faster-loop-of-build-and-test.md) A faster loop of building and testing
- [3940](3940-where-the-time-of-make-test-goes.md) Where the time of `make test` goes
- [3941](3941-make-check-follows-the-change.md) `make check` follows the change
- [3942](3942-a-check-that-had-a-case-by-luck.md) A check that had a case only by luck
- [3961](3961-what-a-release-leaves-of-each-write.md) Recording what a release leaves of each write
- [3980](3980-every-fault-at-every-request.md) Every fault at every request that changes DEST

**Measurements and checks**

- [113](113-new-seeds.md) 21,000 new seeds: a deadlock, and a time limit that was too short
- [175](175-an-hour-for-each-parser.md) An hour of fuzzing for each parser
- [178](178-two-hundred-thousand-seeds.md) 200,000 new seeds, and their fifteen failures
- [179](179-the-promises-on-sixteen-machines.md) The promises, checked from outside on sixteen machines
- [500](500-the-promises-checked-again.md) The second check of the promises
- [674](674-ten-thousand-more-programs.md) 10,000 random programs beside xarray
- [803](803-tests-that-were-loosened.md) Tests that had been loosened, and how each was restored
- [804](804-the-eighteen-narrowed-promises.md) Eighteen promises that had been narrowed, and what remained of each
- [830](830-the-promises-checked-a-third-time.md) The third check of the promises
- [831](831-the-promises-checked-a-fourth-time.md) The fourth check of the promises
- [833](833-the-promises-checked-a-fifth-time.md) The fifth check of the promises
- [902](902-the-checkers-read-again.md) A review of the checkers: a livelock that escaped the time limit
- [944](944-what-the-random-programs-avoided.md) Cases that the random programs had avoided, and the bugs in them
- [946](946-the-changed-tests-read-again.md) A review of every test that changed between 0.5.0 and 0.6.0
- [947](947-the-last-attacks.md) The last searches for wrong answers and lost data before 0.6.0
- [991](991-whole-analyses-beside-xarray.md) Whole analyses compared with xarray
- [1165](1165-two-pinned-seeds-changed-course.md) Two pinned seeds of open bugs changed their course
- [1230](1230-changed-tests-of-0-7-0-read-again.md) The tests that 0.7.0 changed or removed, read again
- [1604](1604-random-programs-after-combining.md) Random programs, with concatenation and alignment
- [1660](1660-changed-tests-read-again.md) The tests that changed with checkpoints, the deadline and updates, read again
- [1761](1761-siblings-of-the-wrong-answers.md) Two siblings of fixed wrong answers, and steps in several units
- [1780](1780-the-promises-after-the-redesigns.md) The promises, checked after the redesigns of the shuffle and the commit
- [1841](1841-ten-thousand-random-programs.md) Ten thousand random programs
- [1860](1860-the-remaining-changed-tests-read-again.md) The remaining tests that 0.7.0 changed, read again
- [1861](1861-programs-and-results-of-0-6-0.md) The programs and the results of 0.6.0, under 0.7.0
- [2020](2020-two-more-searches-with-random-programs.md) Two more searches with random programs
- [2041](2041-make-check.md) The first runs of `make check`
- [2042](2042-a-fresh-clone-and-the-changed-tests.md) A fresh clone, and a second reading of the last tests that changed
- [2080](2080-the-last-check-of-the-promises.md) The last check of 0.7.0's promises
- [2081](2081-weakened-tests-made-strict-again.md) Weakened tests made strict again, and the last changes read
- [3260](3260-what-the-fixes-cost.md) What the fixes cost on everyday work
- [3300](3300-further-changed-tests-and-closures-read-again.md) Further changes to tests, and closed bugs, read again
- [3570](3570-new-seeds-before-0-8-0.md) New seeds of the simulation before 0.8.0
- [3700](3700-changed-tests-of-the-release-read-again.md) The last changes to tests before 0.8.0, read again
- [4060](4060-a-second-reading-of-limits-and-tests.md) A second reading of the limits, and of the changed tests
