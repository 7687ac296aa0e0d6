# Notes on bugs

Each note says how a bug showed, what caused it, and how it was mended. One that a note calls open may have been fixed since.
The design decisions are in [the journal](../README.md).

<!-- journal/index.py writes all that follows. -->

## Plans and the planner

- [268](268-results-that-cannot-be-opened.md) Results in chunks of a year had groups that xarray could not open
- [276](276-units-in-a-saved-plan.md) A saved plan of a weighted mean kept the units of another archive
- [279](279-a-slice-after-rolling.md) A slice after `rolling` read the whole archive (**superseded by [700](../700-parts-of-a-result.md)**)
- [419](419-files-of-a-box.md) A formula of NetCDF and Zarr sources failed if their chunks differed
- [754](754-a-climatology-read-for-each-step.md) An anomaly fetches its climatology again for each time step
- [774](774-units-of-a-plan-in-another-spelling.md) A saved plan was refused for another spelling of its units
- [972](972-units-of-yesterday.md) A lazy array kept the units and type of a source that was rewritten
- [983](983-units-of-a-saved-plan.md) A saved plan of an index ran on an archive with other units (**partly superseded by [774](774-units-of-a-plan-in-another-spelling.md)**)
- [4650](4650-empty-groups-and-carried-coordinates.md) Empty groups of lazy keys, and carried coordinates that meet others

## Selections, labels and coordinates

- [263](263-one-label-or-a-span.md) `sel` by one date or a slice: later selections of time were ignored
- [264](264-units-of-a-label.md) `idxmax` of selected periods gave a date in the wrong year
- [265](265-points-along-a-dropped-dimension.md) Selecting points along a dimension that an operand had dropped
- [273](273-a-list-of-one-quantile.md) `quantile([0.9])` lacked its dimension
- [277](277-float32-keys.md) `groupby` of float32 labels gave float64 labels
- [480](480-boxes-of-longitudes.md) Boxes of longitudes in another convention selected the wrong cells (**partly superseded by [1144](../1144-longitudes-of-another-convention-are-refused.md)**)
- [481](481-dates-that-were-misread.md) Dates in `--sel` were misread
- [485](485-other-spellings-of-time-units.md) Time units such as `Days Since` were taken for plain numbers
- [486](486-chunks-chose-the-dimension.md) `--chunks` changed which dimension was reduced
- [563](563-lists-of-longitudes-as-typed.md) Sound lists of longitudes were refused or gained labels (**partly superseded by [1144](../1144-longitudes-of-another-convention-are-refused.md)**)
- [564](564-labels-and-options.md) float32 labels from `idxmax`, an indexer's labels, and options that were not checked
- [668](668-labels-that-operands-agree-on.md) Scalar labels on which operands agree were lost (**partly superseded by [672](672-an-agreed-label-is-not-stored.md)**)
- [672](672-an-agreed-label-is-not-stored.md) A scalar label that was stored as a dimension clashed with other variables (**superseded by [1020](../1020-one-schema-for-each-array-in-the-planner.md), [1041](../1041-python-keeps-no-schema-of-its-own.md)**)
- [675](675-coordinates-that-xarray-drops.md) Results kept auxiliary coordinates that xarray drops (**superseded by [1020](../1020-one-schema-for-each-array-in-the-planner.md), [1041](../1041-python-keeps-no-schema-of-its-own.md)**)
- [702](702-operands-at-two-levels.md) Arithmetic on two pressure levels was labelled with one of them
- [703](703-labels-of-points.md) Selected points lacked their labels (**superseded by [1020](../1020-one-schema-for-each-array-in-the-planner.md), [1041](../1041-python-keeps-no-schema-of-its-own.md)**)
- [704](704-the-order-of-dimensions.md) Dimensions came in another order than xarray's
- [823](823-a-meridian-twice.md) A box of longitudes took both 0 and 360
- [941](941-coordinates-in-conflict.md) A coordinate on which operands disagree was kept
- [980](980-a-dimension-that-only-the-engine-has.md) A dimension that `sel` had dropped was still reduced or passed to a function
- [984](984-labels-and-names-of-everyday-code.md) Wrong scalar labels and names after `quantile`, `corr` and arithmetic
- [986](986-the-first-year-of-two-periods.md) Subtracting the first periods of two selections was refused
- [988](988-a-scalar-beside-another-sources-dimension.md) A scalar coordinate clashed with a dimension of another source
- [989](989-periods-of-pandas.md) `sel` by a pandas `Period` took the wrong span (**partly superseded by [993](993-a-period-of-six-hours.md)**)
- [993](993-a-period-of-six-hours.md) `sel` by a `Period` of six hours or three months was refused
- [2350](2350-interp-at-an-indexers-coordinates.md) `interp` used an indexer's coordinates in place of its values
- [2351](2351-where-drop-by-position.md) `where(drop=True)` kept the mask's positions
- [2352](2352-replaced-variable.md) Replacing a variable changed the Dataset's labels
- [2353](2353-scalar-indexers.md) A scalar indexer lost its coordinates
- [2354](2354-stacked-cells-by-position.md) Stacked cells were matched by position
- [2355](2355-first-of-a-region.md) `first` and `last` of a region depended on the chunks
- [2356](2356-resolution-of-dates.md) Dates lost their resolution
- [2357](2357-part-of-a-run-to-2300.md) A part of a run to 2300 changed its type of dates
- [2358](2358-undecoded-values.md) Attributes that pack or mask values were dropped
- [2359](2359-edited-attributes.md) `source` discarded edited attributes
- [2360](2360-pinned-coordinates.md) Only indexes were pinned
- [2361](2361-grouped-windows.md) Grouped windows lost their pin and their dates
- [2362](2362-map-blocks-after-concat.md) `map_blocks` got other blocks after `concat` or `coarsen`
- [2363](2363-units-of-labels.md) Labels in other units were joined as numbers
- [2364](2364-equal-lead-times.md) Equal lead times in other units were refused
- [2365](2365-rounded-dates.md) Alignment dropped dates that `coarsen` had rounded
- [2366](2366-broadcast-of-a-real-size.md) A broadcast of a real size panicked
- [2367](2367-distant-days-as-a-run.md) Two distant days made a run
- [2368](2368-open-longitude-range.md) An open range of longitudes took the globe
- [2369](2369-long-gap-widened-float32.md) A long gap made float32 float64
- [2370](2370-shifted-booleans.md) Booleans that were shifted with 0 became integers
- [2371](2371-positions-as-floats.md) Positions and comparisons were read as floats
- [2372](2372-dot-under-an-outer-join.md) `dot` and `where` followed `arithmetic_join`
- [2373](2373-bins-to-netcdf.md) A Dataset of bins crashed `to_netcdf`
- [2374](2374-sound-joins-refused.md) Sound joins were refused for false reasons
- [2375](2375-ties-of-nearest.md) Nearest interpolation broke ties otherwise
- [2376](2376-coordinate-of-a-third-operand.md) A third operand's coordinate was lost
- [2377](2377-masks-of-regions-as-operands.md) The masks of regions were not treated as operands
- [2378](2378-wider-random-programs.md) The random programs passed while ordinary requests were wrong
- [2379](2379-joined-resolutions-of-dates.md) Aligned dates kept their own resolution
- [2380](2380-new-guards-refused-sound-requests.md) New guards refused sound requests
- [3487](3487-assigned-times-beside-auxiliary-ones.md) WRF with assigned times was refused as changed
- [3488](3488-bounds-that-outlived-their-cells.md) Bounds stayed with labels of other cells
- [3489](3489-fractions-beside-percent.md) `combine_first` and `merge` joined fractions with percent
- [3490](3490-an-area-mean-lent-its-grid-mapping.md) An area mean lent its grid mapping to another grid

## Reductions, expressions and climate indices

- [260](260-integer-beside-a-boolean.md) An integer times a boolean gave a boolean
- [261](261-constants-in-a-formula.md) Arithmetic on the constants of `--expr` had the wrong type
- [267](267-missing-durations.md) Missing integers with units of hours or days were not masked
- [271](271-missing-booleans.md) The maximum of booleans in an empty period read as True
- [272](272-weighted-rows.md) Infinities and missing weights in weighted statistics (**partly superseded by [1181](../1181-missing-weights-fail-the-job.md)**)
- [275](275-options-that-are-false.md) `skipna=0` skipped missing values
- [278](278-inverting-unsigned-integers.md) `~` on unsigned integers failed
- [280](280-smaller-differences-from-xarray.md) Small differences from xarray, and the random programs that found them
- [482](482-a-method-beside-a-median.md) `--method` was ignored for a median
- [483](483-rows-for-cdo-and-xclim.md) The documented equivalents of CDO and xclim differed where values are missing
- [484](484-arccosh-below-one.md) `arccosh` below 1 was not NaN
- [487](487-base-periods.md) Climate indices accepted base periods that were too short or had gaps
- [488](488-the-middle-of-a-growing-season.md) `gsl` compared `mid_date` as text
- [489](489-numpy-thresholds.md) A NumPy number as a threshold changed the precision of a comparison
- [490](490-tx90p-beside-xclim.md) `tx90p` differed from xclim's: missing percentiles and leap years
- [562](562-sums-beside-their-quantile.md) Equal float32 sums did not tie with their quantile (**partly superseded by [701](701-a-quantile-that-was-computed-first.md)**)
- [666](666-an-infinite-weight.md) An infinite weight was skipped
- [667](667-booleans-with-an-empty-period.md) Booleans with an empty period were added as booleans
- [670](670-monthly-sums-above-their-quantile.md) How often counts of monthly sums above their quantile differ from xarray's
- [671](671-nan-among-objects.md) Differences from xarray that come from NaN in object arrays
- [673](673-a-slope-beside-an-infinity.md) `differentiate` beside an infinity gave NaN
- [701](701-a-quantile-that-was-computed-first.md) Comparing float32 sums with their quantile that was computed first (**superseded by [1182](../1182-float32-sums-against-a-stored-threshold.md)**)
- [840](840-whose-quantile-is-rounded.md) A computed quantile was rounded to float32 where no sum was involved (**superseded by [1182](../1182-float32-sums-against-a-stored-threshold.md)**)
- [982](982-days-that-equal-their-percentile.md) Days that equal their percentile: `tx90p` beside xclim
- [985](985-the-days-of-an-index.md) A saved plan of an index counted hours or partial years (**partly superseded by [992](992-an-index-on-other-whole-years.md)**)
- [987](987-a-missing-date-in-a-second-job.md) A second job counted missing cftime dates
- [990](990-the-method-of-a-weighted-spread.md) A weighted standard deviation had the `cell_methods` of a mean
- [992](992-an-index-on-other-whole-years.md) A saved plan of an index was refused on other whole years
- [1743](1743-partial-sums-beyond-the-largest-float.md) Partial sums beyond the largest float
- [2500](2500-weights-along-regions-skipped-checks.md) The shortcut for weights along regions skipped the checks of operands
- [2501](2501-bounds-were-lost.md) Steps lost the bounds of cells, and `regrid` then guessed them
- [2502](2502-stored-bounds-were-ignored.md) Stored bounds were ignored unless they were data variables
- [2503](2503-weights-met-other-cells.md) Given weights were applied to other cells than their own
- [2504](2504-weights-had-another-mask.md) Given weights silently left out cells that had values
- [2505](2505-holes-were-filled.md) `regrid` gave values where the source has no cells
- [2506](2506-grid-options-hid-warnings.md) `--regrid` and `--regions` hid warnings
- [2507](2507-uneven-grids-got-stripes.md) The search for holes gave whole grids stripes of NaN
- [2508](2508-reindex-kept-bounds-of-another-grid.md) `reindex` to a finer grid kept the bounds of the coarse one
- [3050](3050-the-random-programs-avoid-less.md) The random programs avoid less, and compare more
- [3051](3051-interp-and-roll-across-a-missing-file.md) `interp` and `roll` crossed a missing file
- [3052](3052-lone-rows-or-a-coarser-part.md) `regrid` guessed whether long steps are gaps
- [3053](3053-a-telescoping-grid.md) A telescoping grid was NaN beyond its fine belt
- [3054](3054-a-mesh-without-bounds.md) `regions` counted the cells of a mesh alike
- [3055](3055-weights-for-a-slightly-shifted-grid.md) Weights for a slightly shifted grid
- [3056](3056-open-mfdataset-and-other-times.md) A variable of `open_mfdataset` kept its own times
- [3057](3057-any-after-empty-periods.md) `any` was float32 after empty periods
- [3058](3058-gaps-that-are-not-crossed.md) A missing file was refused though it was filled in, or not selected
- [3062](3062-a-saved-mean-of-all-dimensions.md) A saved reduction of all dimensions left one on another archive
- [3063](3063-regions-beside-a-series.md) `--regions` refused a file that also has a time series
- [3064](3064-finds-of-the-random-programs.md) Small finds of the random programs
- [3065](3065-one-variable-served-all.md) The largest variable's steps were applied to all
- [3066](3066-valid-range-of-masks.md) Masks and weights of regions ignored their valid range
- [3067](3067-masks-on-other-cells.md) Masks were matched by position, against their own latitudes
- [3068](3068-stations-as-a-target.md) Stations as a target lost their names, or were refused
- [3069](3069-a-saved-regridding.md) A saved `--regrid` ran on another grid
- [3070](3070-staggered-grids.md) No variable of a file with staggered grids could be regridded
- [3071](3071-an-overwrite-after-a-killed-python.md) An overwrite was refused right after its Python was killed
- [3072](3072-dates-of-extremes-in-other-units.md) `idxmax` gave dates in another operand's units
- [3080](3080-lone-rows-at-alternating-distances.md) Lone rows at alternating distances were filled
- [3081](3081-only-the-steps-in-a-gap.md) `reindex` filled a missing file, and `interp` refused the years beside one
- [3082](3082-a-few-reordered-stations.md) A mask with a few reordered stations passed
- [3083](3083-an-index-in-2262.md) A climate index of nanosecond dates in 2262 failed in pandas
- [3084](3084-two-seeds-examined.md) Two seeds of the random programs, examined
- [3480](3480-a-float32-label-in-a-comparison.md) An expression compared float32 labels in float64
- [3481](3481-integers-with-an-empty-period.md) The extremes of integers overflowed though a period was empty
- [3482](3482-beyond-the-range-of-nanoseconds.md) Dates near the ends of nanoseconds raised `OverflowError`
- [3483](3483-long-steps-on-the-command-line.md) The command line could not regrid a grid with a short coarser part
- [3484](3484-padding-in-chunks-of-one-element.md) Points of a padded array needed far more memory than was planned
- [3485](3485-further-finds-of-the-random-programs.md) Further finds of the random programs

## The Python client and the command line

- [249](249-an-answer-that-was-lost.md) A failed write to stdout gave exit status 0
- [266](266-a-variable-without-its-time.md) A static variable from `isel(time=0)` was resampled with its Dataset
- [269](269-joining-a-dataset.md) Operations on a Dataset whose variables have different labels
- [270](270-arithmetic-in-place.md) `-=` on a variable did not change its Dataset (**partly superseded by [560](560-what-arithmetic-in-place-reaches.md)**)
- [385](385-a-paused-client.md) A client that was paused gave up when it woke
- [412](412-forks.md) After a fork, cancelling hung and jobs outlived Python
- [413](413-temporary-stores.md) Temporary stores were removed too early, or never
- [491](491-showing-a-variable-of-dates.md) `repr` of a Dataset with a variable of dates failed
- [544](544-a-forks-job.md) A job that a fork had submitted lost its temporary source
- [560](560-what-arithmetic-in-place-reaches.md) Arithmetic in place changed other objects than in xarray
- [561](561-joining-years.md) Joining `groupby` results with different years failed
- [684](684-temporary-stores-in-a-bucket.md) A killed Python left temporary stores in a bucket
- [766](766-an-overwrite-found-by-its-id.md) `Client.job(id).result()` failed for an overwrite
- [779](779-a-netcdf-job-by-its-id.md) `Client.job(id).result()` gave a wrong error for a NetCDF result
- [841](841-text-beside-numbers.md) Text and numbers as labels of one dimension gave a traceback
- [893](893-a-selected-step-beside-a-scalar.md) `isel(time=0)` kept its dimension beside a static variable
- [945](945-an-interrupt-in-a-wait.md) Ctrl-C in a wait could deadlock Python
- [970](970-a-later-jobs-result.md) `job.result()` returned a later job's result
- [971](971-opened-after-its-check.md) `gridshift.open` read a result that had just been deleted or replaced
- [2650](2650-lone-rows-were-filled.md) `regrid` filled the gaps between evenly spaced lone rows
- [2651](2651-weights-for-a-shifted-grid.md) Weights for a grid of the same shape elsewhere were applied
- [2652](2652-regions-had-two-defaults.md) Python's `regions` did not weight by area
- [2653](2653-reindex-dropped-all-bounds.md) One new label made `reindex` drop the bounds of all cells
- [2654](2654-fingerprint-of-an-indicator.md) A function that used an indicator of xclim resumed only by chance
- [2655](2655-files-and-packages-under-one-version.md) Changed files and packages passed under one `version=`
- [2656](2656-hidden-settings-and-large-inputs.md) Settings in private places were missed, and large inputs were not compared
- [2657](2657-reduce-used-other-cells.md) `reduce` depended on its tiles if the trial did not show that
- [2658](2658-random-state-between-blocks.md) Each process drew the same random numbers
- [2659](2659-resolution-of-dates-with-bounds.md) Dates with bounds lost the resolution that they were given
- [2660](2660-other-quantiles-by-position.md) Variables with other quantiles were joined by position
- [2661](2661-kelvins-combined-with-celsius.md) `combine_first` and `merge` joined K with degC
- [2662](2662-nanoseconds-that-nobody-decodes.md) Dates were stored in nanoseconds that xarray cannot decode
- [2663](2663-saved-plans-that-pinned-too-little.md) Saved plans of a bootstrap, `round` and `broadcast_like` were wrong on another archive
- [2664](2664-coordinates-of-map-blocks.md) `map_blocks` left out the coordinates that its function adds
- [2665](2665-small-differences-from-xarray.md) Small differences from xarray, and sound requests that were refused
- [2666](2666-rows-that-were-closed.md) Known bugs of Python that needed no change
- [2667](2667-eleven-thousand-wider-programs.md) Eleven thousand random programs with bounds
- [4631](4631-what-a-laptop-found.md) What a test of the remote client found

## Users' functions

- [235](235-the-type-of-a-vectorized-block.md) With `vectorize`, a block took the type of its first cell (**partly superseded by [525](525-a-buffer-in-every-cell.md)**)
- [236](236-a-caught-memory-error.md) A function that catches every exception hid a `MemoryError`
- [237](237-arguments-changed-in-place.md) An argument that was changed in place reached later blocks
- [238](238-the-chunks-of-an-xarray-source.md) `map_blocks` ignored the chunks of an xarray source
- [239](239-coordinates-that-a-function-changes.md) A coordinate that a function changed kept its old value
- [240](240-the-order-of-a-regions-cells.md) A function got a region's cells in chunk order, not row by row
- [241](241-a-forked-process-answered.md) A process that a function had forked returned results to the node
- [242](242-a-trial-that-waited.md) The trial run hung on a function's pool of workers
- [243](243-programs-of-a-function.md) Programs that a function had started outlived the node
- [347](347-what-a-fingerprint-missed.md) The fingerprint missed changes to a function (**superseded by [1100](../1100-a-functions-version-is-declared.md)**)
- [348](348-modules-on-the-nodes.md) A module's globals differed on the nodes
- [349](349-packages-on-the-nodes.md) The nodes ran other versions of a function's packages
- [350](350-the-same-function-did-not-resume.md) An unchanged function did not resume (**partly superseded by [1100](../1100-a-functions-version-is-declared.md)**)
- [524](524-other-ways-to-load-code.md) The fingerprint missed modules loaded by `import_module` (**superseded by [1100](../1100-a-functions-version-is-declared.md)**)
- [525](525-a-buffer-in-every-cell.md) With `vectorize`, every cell got the last cell's value
- [621](621-state-between-calls.md) Globals and random generators between the calls of a function
- [722](722-dropped-coordinates-and-scalars.md) `map_blocks` kept dropped coordinates, and `source(ds)` lost scalar variables (**partly superseded by [935](935-dropped-coordinates-in-a-store.md)**)
- [790](790-files-that-a-function-reads.md) The fingerprint missed the files that a function reads (**superseded by [1100](../1100-a-functions-version-is-declared.md)**)
- [793](793-files-as-they-are-at-submission.md) A function's files were hashed too early (**superseded by [1100](../1100-a-functions-version-is-declared.md)**)
- [822](822-code-loaded-by-eval.md) The fingerprint missed code loaded by `eval` (**superseded by [1100](../1100-a-functions-version-is-declared.md)**)
- [892](892-settings-missed-and-mistaken.md) Packages' settings were missed, and other state was taken for a setting (**superseded by [1101](../1101-settings-and-environment-of-a-function.md)**)
- [911](911-slots-and-removed-items.md) Settings in `__slots__` and removed items did not reach the nodes (**superseded by [1101](../1101-settings-and-environment-of-a-function.md)**)
- [932](932-settings-found-by-behaviour.md) Settings in closures or compiled code are found by comparing results (**partly superseded by [1101](../1101-settings-and-environment-of-a-function.md)**)
- [935](935-dropped-coordinates-in-a-store.md) A Zarr result kept a coordinate that its function had dropped
- [943](943-parts-of-a-functions-result.md) A selection from a function's result read the whole archive
- [966](966-bloscs-lock-is-no-setting.md) Blosc's lock was taken for a setting (**superseded by [1101](../1101-settings-and-environment-of-a-function.md)**)
- [995](995-a-folder-twice-on-the-path.md) A folder that is twice on `sys.path` failed a function
- [2450](2450-the-order-of-a-set-passed-for-a-setting.md) The order of a set passed for a setting
- [2451](2451-changed-code-under-one-version.md) A changed function kept the old years under the same version
- [3059](3059-spawned-generators.md) Spawned generators gave blocks the same numbers
- [3060](3060-cached-was-taken-for-a-setting.md) A module's `__cached__` was taken for a setting
- [3061](3061-the-rest-of-the-checks-of-functions.md) `reduce` missed a function that fills a rare gap from other cells
- [3486](3486-replicates-of-a-random-function.md) All replicates of a random function were the same
- [4022](4022-units-that-passed-through-a-function.md) Units passed through arithmetic inside `map_blocks`

## Zarr, codecs and CF conventions

- [306](306-lost-chunks-of-coordinates.md) A lost chunk of a coordinate read as the fill value (**partly superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)**)
- [315](315-zarr-durations.md) Zarr's `timedelta64` was refused
- [316](316-coordinates-and-the-planners-memory.md) A long coordinate was called corrupt when the planner lacked memory
- [725](725-what-a-lost-chunk-looks-like.md) Sound labels, repeated steps and units that were refused (**partly superseded by [890](890-what-was-given-back-too-freely.md), [1122](../1122-lost-zarr-label-reads-as-zero.md)**)
- [805](805-labels-that-cannot-be-zero.md) A lost label read as a level of 0 hPa or as month 0 (**partly superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)**)
- [806](806-a-lost-folder-of-labels.md) A coordinate whose folder was lost went unnoticed
- [810](810-a-way-through-for-labels-in-doubt.md) `--absent-chunks fill` for a dimension's labels (**superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)**)
- [813](813-labels-on-a-server-without-ranges.md) Labels could not be read from a web server without range requests
- [890](890-what-was-given-back-too-freely.md) Lost labels, unwritten steps and other units were accepted again (**partly superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)**)

## NetCDF, GRIB, Kerchunk and Icechunk sources

- [303](303-repeated-steps-are-compared.md) Files with the same times and other values: only the first was read (**partly superseded by [1143](../1143-static-variables-and-shared-steps.md)**)
- [304](304-what-joined-coordinates-mean.md) Files with other units, levels or projections were joined (**partly superseded by [1641](../1641-what-is-equal-in-two-files.md)**)
- [305](305-what-the-hdf5-parser-misreads.md) HDF5: Latin-1 attributes, renamed dimensions and 12-bit integers
- [307](307-grib-label-of-another-variable.md) A GRIB variable was labelled with another variable's level (**partly superseded by [1020](../1020-one-schema-for-each-array-in-the-planner.md)**)
- [308](308-unreadable-grib-fields.md) An unreadable GRIB field was left out
- [311](311-grib-octets-that-were-ignored.md) GRIB 2's type of time increment and subdivisions of angles were ignored
- [312](312-shared-grib-bitmaps.md) GRIB fields that share a bitmap were misread
- [313](313-packed-netcdf-coordinates.md) A coordinate that is packed in float32 lost a row in a selection
- [314](314-globs-in-folders-with-brackets.md) A relative glob in a folder whose name has brackets read another folder
- [317](317-default-fill-value-in-integers.md) NetCDF's default fill value, -32767, was averaged as data
- [353](353-stale-file-indexes.md) A cached NetCDF header missed an edit
- [521](521-a-longer-settle-time.md) The cache of headers ignored `--settle-time`
- [582](582-a-file-of-one-step.md) Another member's file of one step was joined
- [583](583-sound-files-that-were-refused.md) Sound files were refused: spellings of units, named HDF5 types, counts from 0 (**partly superseded by [1122](../1122-lost-zarr-label-reads-as-zero.md)**)
- [723](723-kerchunk-and-grib-1.md) Kerchunk's references to GRIB 1 failed as truncated
- [724](724-indexing-files-that-never-settle.md) Indexing many files on tmpfs ran out of CPU time
- [768](768-references-without-paths.md) Parquet references without a `path` column read as absent chunks
- [769](769-padding-and-two-waits.md) Zeroed GRIB messages, uncounted NetCDF records, and two long waits (**partly superseded by [1141](../1141-extra-bytes-are-refused.md)**)
- [770](770-zeros-in-place-of-a-message.md) A GRIB message that was overwritten by zeros passed for padding (**superseded by [1141](../1141-extra-bytes-are-refused.md)**)
- [771](771-records-told-from-padding.md) Telling uncounted NetCDF records from padding by their values (**superseded by [1141](../1141-extra-bytes-are-refused.md)**)
- [772](772-broken-links-that-lose-nothing.md) A glob failed beside a harmless broken link (**partly superseded by [776](776-a-link-that-is-named-as-a-year.md)**)
- [773](773-groups-and-columns-read-again.md) A variable in a NetCDF group, and Parquet files without columns, were passed over
- [776](776-a-link-that-is-named-as-a-year.md) A glob passed over a broken link to a year's folder
- [777](777-uncounted-records-of-packed-values.md) Uncounted NetCDF records of packed values were left out (**superseded by [1141](../1141-extra-bytes-are-refused.md)**)
- [778](778-references-without-their-rows.md) Parquet references that had lost rows put chunks in the wrong places
- [791](791-a-lone-step-and-booleans-in-a-join.md) A file of one step replaced a day, and floats were joined as booleans
- [792](792-a-folder-named-in-latin-1.md) A glob left out a folder whose name is not UTF-8 (**partly superseded by [794](794-latin-1-names-for-token-holders.md)**)
- [794](794-latin-1-names-for-token-holders.md) A token holder's glob left out names that are not UTF-8
- [807](807-what-a-killed-netcdf-writer-leaves.md) A NetCDF file that was never closed passed for an empty one
- [808](808-more-sound-input-that-was-refused.md) Sound input was refused: `reset_coords`, grid mappings, partly written coordinates
- [811](811-records-that-were-never-counted.md) NetCDF records that a killed writer never counted were left out (**superseded by [1141](../1141-extra-bytes-are-refused.md)**)
- [812](812-years-that-a-glob-passed-over.md) A glob left out a year behind a broken link or in a group (**partly superseded by [772](772-broken-links-that-lose-nothing.md), [773](773-groups-and-columns-read-again.md)**)
- [891](891-two-members-within-a-tolerance.md) Two ensemble members passed for one within the tolerance of packing
- [994](994-yearly-files-of-dates.md) Yearly files of dates could not be joined if one had a missing date
- [1140](1140-grib-longitudes-across-the-date-line.md) GRIB longitudes across the date line were shifted by 360 degrees
- [2400](2400-names-that-need-escaping.md) A coordinate named `höjd` read as zeros
- [2401](2401-one-404-dated-steps-at-the-epoch.md) One 404 dated every step at the epoch
- [2402](2402-a-404-for-metadata-dropped-an-array.md) A 404 for an array's metadata dropped the array
- [2403](2403-listings-that-were-not-whole.md) A listing that failed or was cut short passed for whole
- [2404](2404-a-glob-dropped-stores-beside-a-file.md) A glob dropped the stores beside a file
- [2405](2405-a-glob-with-a-group-dropped-stores.md) A glob with a group dropped the stores without such a folder
- [2406](2406-folders-and-zips-dropped-data.md) Folders and zip files dropped data with another extension
- [2407](2407-missing-files-lowered-a-sum.md) Missing files lowered a sum without a word
- [2410](2410-the-first-files-valid-time.md) All lead times got the first file's valid time
- [2411](2411-masks-were-merged.md) Masks that differed between files were merged
- [2412](2412-one-files-level-labelled-all.md) A level that one file had labelled all files
- [2413](2413-the-first-files-valid-range.md) Joined levels got the first file's valid range
- [2414](2414-differing-bounds-were-dropped.md) Bounds that differed were dropped, and then guessed
- [2415](2415-one-period-under-two-stamps.md) A period under two time stamps counted twice
- [2416](2416-a-rounded-time-counted-twice.md) A step whose time was rounded counted twice
- [2417](2417-an-outdated-range-hid-two-scenarios.md) An outdated valid range made two scenarios pass for repeats
- [2418](2418-projections-as-text.md) Parameters of a projection were not compared if they were text
- [2419](2419-a-resume-kept-an-old-projection.md) A rerun kept a projection that the source had corrected
- [2420](2420-zip-checksums.md) A damaged member of a zip file was read as data
- [2421](2421-keys-discarded-the-profile.md) Keys in the environment discarded the profile's region and endpoint
- [2422](2422-long-classic-headers.md) A classic header over 64 KiB was called corrupt
- [2423](2423-members-in-grib-1.md) Members of ECMWF's ensembles in GRIB 1 were not told apart
- [2424](2424-repeats-in-repositories-and-zips.md) Repositories and zipped stores that repeat a step were refused
- [2425](2425-two-queries-of-one-url.md) Two queries of one URL were taken for one file
- [2426](2426-public-buckets-in-new-regions.md) `anonymous@` could not reach regions opened after March 2019
- [2427](2427-s3-express-token.md) Conditional writes to S3 Express carried another key's token
- [2428](2428-damage-that-leaves-a-sound-file.md) Damage that leaves the bytes of a sound file
- [2429](2429-bounds-that-are-coordinates-raised.md) `ds["lat_bnds"]` raised a ValueError
- [2430](2430-escaped-names-in-a-dest-on-azure.md) A DEST on Azure is refused if a name needs escaping
- [2700](2700-other-data-continued-a-series.md) Other data at the same path continued a series of NetCDF files
- [2701](2701-a-rechunked-base-period.md) A base period that was corrected and rechunked continued a series
- [2702](2702-a-file-replaced-on-nfs.md) On NFS, a file that was written just before the rename was replaced
- [2703](2703-both-readings-of-a-valid-range.md) A flag passed for data under a valid range with two readings
- [2704](2704-a-copy-unmasked-values.md) A NetCDF copy unmasked the values outside a valid range
- [2705](2705-slow-writes-and-clocks.md) A slow write or a wrong clock left stale results in the cache
- [2706](2706-exchanged-folders-on-nfs.md) On NFS, an exchanged source folder was read for another minute
- [2707](2707-rounded-times-passed-for-gaps.md) Coarsely rounded times passed for missing files
- [2708](2708-compat-override.md) `compat="override"` refused a static variable that differs
- [2709](2709-a-series-in-another-calendar.md) The next yearly file was refused after `convert_calendar`
- [2710](2710-cdo-and-scalar-heights.md) CDO could not read a climatology with a scalar height
- [2711](2711-a-gap-under-other-labels.md) A missing file passed after time got other labels
- [2712](2712-sound-steps-were-refused.md) Pentads, weekly summers and uneven hours were refused
- [2713](2713-summers-of-era5-in-grib.md) Summers of ERA5 in GRIB were refused if they held precipitation
- [2714](2714-the-fill-value-of-a-count.md) A NetCDF count ignored the requested fill value
- [2715](2715-a-mask-dropped-the-grid-mapping.md) A mask or weights dropped the grid mapping
- [2716](2716-companions-of-an-xarray-source.md) The bounds and the grid mapping of an xarray source
- [2717](2717-sources-with-the-same-bytes.md) Rows about sources that no reader can fix
- [3100](3100-a-series-knows-its-values.md) Sampled values let other data continue a series of NetCDF files
- [3101](3101-more-series-in-another-calendar.md) Some loops over years were still refused after `convert_calendar`
- [3102](3102-local-locks-of-a-netcdf-result.md) With local locks, two machines could write one NetCDF file at once
- [3103](3103-default-fills-through-references.md) Through references, what NetCDF never wrote was read as data
- [3104](3104-the-bounds-of-a-lost-scalar.md) A lost scalar read as 0, though its bounds excluded that
- [3105](3105-the-rest-of-a-long-header.md) Small classic files with a long header were refused for extra bytes
- [3106](3106-cell-methods-within-days.md) `time: maximum` could not be joined with `time: maximum within days`
- [3107](3107-composites-and-summers-named-by-month.md) Composites of 16 days, and summers named by month, were taken for two sets of means
- [3108](3108-stale-sources-that-no-reader-can-tell.md) Stale sources that no reader can tell from sound ones
- [3109](3109-a-byte-order-mark.md) A byte order mark spoiled a plan, the stores' options and an AWS profile
- [3110](3110-a-regridded-series-took-no-further-year.md) A regridded series of NetCDF files took no further year
- [3111](3111-gaps-in-short-series.md) Two kinds of missing file passed in short series
- [3112](3112-three-small-faults-in-reading.md) A comment in Latin-1, a glob of references, and a URL that was decoded twice
- [3522](3522-a-bucket-in-another-region.md) A bucket in another region was called unreachable, or closed
- [3523](3523-c-code-read-users-records.md) C code decompressed users' Icechunk records in the coordinator
- [3524](3524-reading-beyond-a-selection.md) A selection after `cumsum` or a fill read the whole dimension
- [3525](3525-nested-files-hid-a-missing-one.md) `open_mfdataset(combine="nested")` summed across a missing file
- [4265](4265-four-small-faults.md) A long header, a passing marker, compound attributes and units of coordinates

## xarray objects as sources

- [309](309-an-object-and-its-files.md) `source(ds)` read files or attributes that had changed since `ds` was opened
- [310](310-inlined-dask-graphs.md) `source(ds)` loaded the whole archive with `inline_array=True`
- [581](581-a-replaced-file-that-another-holds.md) `source(ds)` read a replaced file that another library held open
- [789](789-what-xarray-had-selected.md) xarray's selection moved when its store was rewritten
- [796](796-a-selection-that-kept-everything.md) A selection that kept every date took in appended dates (**superseded by [1121](../1121-xarray-object-pins-its-labels.md)**)
- [809](809-corrected-units-of-a-coordinate.md) `source(ds)` lost the corrected units of a coordinate
- [814](814-what-an-xarray-object-lost-or-regained.md) The copy of an xarray object lost variables, or was decoded twice

## Memory and disk budgets

- [383](383-memory-of-hung-threads.md) Memory that hung reads held was promised to other jobs
- [410](410-large-tasks.md) Tasks that were larger than a message hung the cluster
- [414](414-least-memory.md) The advised `--memory` was too small for mixed files or a local cache
- [415](415-boxes-on-demand.md) A formula over 45 hourly years passed a small memory budget
- [416](416-cancelling-a-tile.md) A cancel did not stop the work on a long rolling window
- [418](418-a-full-bucket.md) The result cache filled CLUSTER's bucket, so no lease could be written
- [751](751-two-wrong-refusals.md) Jobs were wrongly refused as too large after a pause or a failed disk
- [761](761-planners-take-turns.md) Planners that waited for a silent store held all memory for planning
- [762](762-a-small-successor.md) A small new coordinator loaded every plan and passed its budget (**partly superseded by [954](954-a-plan-too-large-to-read.md)**)
- [763](763-a-planner-on-a-small-node.md) A planning subprocess passed a small node's budget
- [781](781-clients-in-the-budget.md) Waiting clients passed the memory budget
- [784](784-metadata-in-commands.md) A source with huge metadata crashed `describe` and `plan`
- [825](825-pages-of-the-program.md) The program's mapped pages counted against a leader's check, and failed a job
- [860](860-a-leader-that-waits-for-itself.md) A leader on a full node had no memory to check an append
- [861](861-withdrawing-from-an-unloaded-job.md) Withdrawing from a job loaded its plan beyond the quota
- [954](954-a-plan-too-large-to-read.md) A plan too large for a small coordinator to read
- [956](956-planning-on-a-full-small-node.md) Planning a large request on a small node that is full
- [981](981-the-longest-group-of-windows.md) A climatology of windows was accepted, and then lacked memory
- [1943](1943-a-small-node-unmaps-its-code.md) The program's own pages took a small node over its budget

## Scheduling and sharing a cluster

- [387](387-planning-beside-a-silent-store.md) Planning waited behind requests on a silent store
- [750](750-jobs-beside-an-unread-plan.md) One job with an unreadable plan kept all new jobs out
- [764](764-the-store-on-small-nodes.md) On small nodes, a short job did not get the store before a long one (**partly superseded by [1441](../1441-long-jobs-pause-their-reads-on-every-node.md)**)
- [832](832-a-place-in-the-queue.md) A job lost its place in the queue when the coordinator changed
- [862](862-space-held-for-a-silent-dest.md) A job with a silent DEST held memory that others waited for
- [1944](1944-three-known-issues-of-waiting-jobs.md) An overtaken submission, a job that barely fitted its node, and a DEST that is a plain file

## Caches and reuse

- [340](340-keys-of-boxes.md) The local cache served daily maxima with another `offset`
- [341](341-sha-256-in-keys-and-versions.md) Cache keys and input versions could be forged: SHA-256 replaces XXH3
- [580](580-filled-runs-and-strict-ones.md) A run with `--absent-chunks fill` served a strict run from the cache
- [782](782-a-hit-that-is-denied.md) The local cache served a chunk that its bucket denied
- [901](901-results-of-a-denied-source.md) Cached results were served although their source is now denied (**superseded by [962](962-copies-from-a-denied-array.md), [1163](../1163-every-chunk-is-checked-before-a-copy.md)**)
- [962](962-copies-from-a-denied-array.md) A cache hit checks that its first and last input may be read (**superseded by [1163](../1163-every-chunk-is-checked-before-a-copy.md)**)
- [3606](3606-damaged-statistics-can-cost-a-further-read.md) Damaged statistics can still cost a further read

## Sources that change, resuming and upgrades

- [245](245-checksums-on-a-resume.md) A rerun reported `committed` over a damaged chunk
- [342](342-joining-an-old-snapshot.md) A request joined a job on an older Icechunk snapshot
- [343](343-the-final-check.md) An input that changed after its year had committed went unnoticed
- [344](344-one-source-under-two-names.md) A change between two stages went unnoticed if the source had two names
- [346](346-filled-results.md) A result made with `--absent-chunks fill` satisfied a strict run
- [351](351-files-that-never-settle.md) Edits through a memory map on tmpfs and overlayfs went unnoticed
- [352](352-objects-without-etags.md) An object without an ETag changed within its `Last-Modified` second (**partly superseded by [788](788-etags-that-are-made-of-the-time.md)**)
- [386](386-changes-during-a-long-read.md) A missing or replaced chunk was noticed only after hours of reading
- [520](520-old-manifests.md) What 0.5.0 had committed could not be compared with its source (**partly superseded by [1191](../1191-what-an-upgrade-keeps.md)**)
- [523](523-variants-of-a-url.md) Two queries of one URL shared cached data
- [526](526-an-append-and-the-final-check.md) An append failed a job at its final check (**superseded by [720](../720-appends-to-a-partly-filled-chunk.md)**)
- [726](726-old-jobs-of-several-stages.md) Why an open job of 0.4.0 with several stages fails after an upgrade
- [767](767-a-coordinate-that-is-no-longer-written.md) A misleading refusal when a resume no longer writes a coordinator
- [788](788-etags-that-are-made-of-the-time.md) nginx's ETags hid a change within one second
- [795](795-old-results-from-a-server-with-hashes.md) A result of 0.5.0 from a web server did not resume
- [933](933-an-append-needs-no-restart.md) Repeated appends to a source failed a running job
- [934](934-an-append-after-a-derived-part.md) An append failed a job that had taken a part from the cache
- [936](936-read-again-after-the-last-look.md) A correction that came with an append was missed
- [963](963-old-results-of-unreliable-times.md) A result of 0.5.0 was kept although timestamps could hide a change
- [975](975-a-source-that-is-rolled-back.md) A source that was swapped and swapped back gave a mixed result
- [3520](3520-the-clock-of-a-sources-server.md) A source's server stamped its files by another clock
- [3526](3526-three-upgrade-steps-failed.md) Three steps of the upgrade failed as they were written
- [3600](3600-a-saved-plan-kept-wrong-positions.md) A plan that 0.7.0 had saved kept its wrong positions
- [3601](3601-another-request-replaced-a-result-of-0-7-0.md) A plain run of another request replaced a result of 0.7.0
- [3602](3602-the-advice-to-restart-an-append.md) The advice after an upgrade turned an append into an overwrite
- [3603](3603-tokens-and-grants-under-another-version.md) `token revoke` and `allow` harmed a cluster that still ran 0.7.0
- [3604](3604-an-open-job-wrote-into-a-restored-result.md) After a restore, an open job committed into another job's update
- [3605](3605-a-rerun-dropped-labels-of-a-result-of-0-7-0.md) A rerun of a result of 0.7.0 dropped years and stations

## Committing and verifying Zarr results

- [043](043-what-passes-for-a-result.md) `committed` and `verify` passed for something that was no result
- [201](201-late-publishing.md) A replaced job's chunks were published into the new result
- [205](205-unsynced-parents.md) Folders above a result were not synced
- [207](207-a-failure-hid-an-open-dest.md) A job's failure did not say that DEST could not be fenced
- [208](208-fencing-after-an-outage.md) A failed job was not fenced or cleaned up after an outage of DEST
- [209](209-a-manifest-of-unseen-files.md) A job committed files that were staged on another mount
- [210](210-a-damaged-record-and-leftovers.md) Fencing a job whose record is damaged, and leftover temporary files
- [211](211-nfs-options.md) The NFS mount options that fencing needs (**partly superseded by [664](664-nodes-check-nfs.md)**)
- [246](246-valid-ranges-in-verify.md) `verify` did not notice a changed `valid_range`
- [248](248-what-a-failure-says-is-committed.md) An error said that nothing was committed when two years were
- [601](601-a-cancel-closed-dest.md) A cancel during publishing closed DEST on Azure
- [664](664-nodes-check-nfs.md) Nodes check NFS for `lookupcache=positive`
- [665](665-a-write-after-the-end.md) A write that arrives after its job's end leaves a file in `__gridshift`
- [682](682-stopping-a-publisher.md) SIGTERM during publishing closed DEST on Azure (**superseded by [1000](../1000-late-requests-in-buckets.md)**)
- [686](686-a-gateways-error.md) A gateway's 500 or 503 was taken for the store's own answer (**superseded by [1000](../1000-late-requests-in-buckets.md)**)
- [687](687-the-length-of-the-contents.md) Lost metadata went unnoticed in a user's result of over 10,000 files
- [691](691-files-that-come-while-a-job-runs.md) A job replaces files that another program writes into its DEST (**superseded by [1001](../1001-files-of-other-programs-in-dest.md)**)
- [748](748-a-record-in-a-removed-dest.md) A DEST that was removed by hand became closed
- [870](870-an-empty-group-in-a-documents-place.md) The empty group that `zarr.open` creates replaced a result's metadata (**partly superseded by [924](924-a-changed-group-in-a-documents-place.md)**)
- [882](882-a-copy-that-ends-late.md) A copy that S3 finished late replaced a chunk of the next result (**superseded by [920](../920-copies-under-a-record.md)**)
- [924](924-a-changed-group-in-a-documents-place.md) A group that a user had changed passed for a result's metadata
- [925](925-an-answered-error.md) An error from the store itself closed DEST (**superseded by [1000](../1000-late-requests-in-buckets.md)**)
- [926](926-a-stopped-coordinators-copies.md) A coordinator that was stopped while publishing closed DEST (**superseded by [1000](../1000-late-requests-in-buckets.md)**)
- [938](938-a-late-intent.md) A paused leader left an intent file in a bucket
- [942](942-floats-beside-a-withheld-array.md) Committed floats could not be read beside an unfinished array of integers
- [976](976-labels-lost-while-a-job-ran.md) A job did not notice that its result's coordinates were removed (**partly superseded by [687](687-the-length-of-the-contents.md)**)
- [996](996-the-mark-of-a-missing-date-in-verify.md) `verify` did not notice a changed `cftime_fill_value`
- [1920](1920-an-unfinished-count-read-as-a-number.md) An unfinished count read as the least int64 (**partly superseded by [1928](1928-three-misleading-values.md)**)
- [1928](1928-three-misleading-values.md) Gaps in 64-bit integers, roots of bytes, and the date of a concatenation's chunk
- [2250](2250-delete-after-expiry.md) After an expiry, `delete` destroyed other programs' arrays
- [2251](2251-last-run-after-expiry.md) After an expiry, a sound repository failed `verify` and refused updates
- [2252](2252-feature-flags.md) Commits ignored Icechunk's write protection
- [2253](2253-overtaken-update.md) An update that lost to an edit left `verify` failing
- [2254](2254-stale-head-on-nfs.md) On NFS, a machine could commit on a replaced head
- [2255](2255-renamed-repository.md) `delete` removed only the records of a renamed repository
- [2256](2256-temporaries-in-a-repository.md) `delete` left a killed node's temporary files in a repository
- [2257](2257-one-step-that-publishes.md) A short outage left an update half installed for good
- [2258](2258-cancel-without-nodes.md) `cancel` without nodes reported `committed` for a result that was not there
- [2259](2259-deadline-for-work-in-a-folder.md) A stalled mount could hold a job's end for ever
- [2260](2260-the-same-update-twice.md) The same update, run twice, failed the first
- [2261](2261-the-last-job-of-a-command.md) A successful overwrite raised `ResultReplaced`
- [2262](2262-absent-counts-in-format-2.md) In Zarr format 2, an unfinished count read as 0
- [2263](2263-markers-in-a-complete-result.md) A marker made a complete result unreadable, or was taken for a foreign file
- [2264](2264-room-in-time-coordinates.md) A growing result could not be opened during an update's last step
- [2265](2265-reading-a-half-installed-result.md) A job could read a half-installed result
- [2266](2266-an-update-waited-halfway.md) An upload in doubt left an update half installed for 15 minutes
- [2267](2267-azure-500.md) Any 500 of Azure turned the safe copy off
- [2268](2268-displaced-commits.md) A tag that was made at the same time erased a confirmed append
- [2269](2269-verify-after-foreign-values.md) `verify` passed a repository whose values another program had changed
- [2270](2270-directories-on-azure.md) With a hierarchical namespace, Azure's leftover directories blocked a new chunk
- [2271](2271-requests-that-cannot-be-made-safe.md) A repeated request could remove a new chunk, or bring a deleted one back
- [2272](2272-collection-beside-a-resumed-job.md) Garbage collection could empty the snapshot of a resumed job
- [2850](2850-a-paused-publisher-put-an-old-chunk-back.md) A paused publisher could put an old chunk back
- [2851](2851-a-stalled-marker-destroyed-a-chunk.md) A marker that stalled inside S3 destroyed the chunk of a rerun
- [2852](2852-completions-without-a-condition.md) Where S3 ignores a completion's condition, a job could replace another program's file
- [2853](2853-locks-of-one-machine.md) With local locks, two machines could overwrite one DEST at once
- [2854](2854-the-lease-on-gcs.md) The default `--silence` wrote the lease faster than GCS allows
- [2855](2855-two-losses-that-have-no-fix.md) Two known bugs that have no fix
- [2856](2856-a-deleted-head-came-back.md) A repeated put brought back the head of a deleted repository
- [2857](2857-two-overwrites-left-no-result.md) Two overwrites at once in a bucket left no result
- [2858](2858-a-late-swap-after-no-change.md) A late swap replaced an update that had made no snapshot
- [2859](2859-a-full-volume-in-the-last-step.md) A full volume left an update half installed for good
- [2860](2860-a-lost-manifest-of-a-coordinate.md) An overwrite named the lost manifest of a coordinate again

## Updates and edits

- [2200](2200-two-versions-of-a-result.md) One number versioned both a result's records and its values
- [2201](2201-keys-of-kept-chunks.md) An update after `transpose` kept tiles at each other's keys
- [2202](2202-a-length-vouched-for-a-file.md) Files were kept or published because their length was right
- [2203](2203-a-restored-modification-time.md) A file that was changed in place passed for the result's own
- [2204](2204-added-consolidated-metadata.md) Consolidated metadata that a user had added outlived an update
- [2205](2205-an-update-was-checked-only-when-planned.md) An update dropped what was added while it computed
- [2206](2206-elements-that-stood-in-for-lost-ones.md) An update took other elements for those that its source had lost
- [2207](2207-lost-chunks-were-filled.md) An update turned years whose chunks were deleted into NaN
- [2208](2208-the-provenance-of-a-reset-branch.md) An update of a reset branch dropped years
- [2209](2209-attributes-in-another-layout.md) An update to another layout dropped a user's attributes
- [2210](2210-coordinates-of-added-arrays.md) An update gave an added array the coordinates of other stations
- [2211](2211-partial-sums-of-dates.md) An update could not reduce dates over all years
- [2212](2212-operands-that-grow-with-the-source.md) One appended day had an update compute every year
- [2213](2213-kept-manifests-forgot-partly-filled-chunks.md) An append failed an update that had kept the last year
- [2214](2214-elements-whose-labels-repeat.md) The new guard dropped elements whose labels repeat
- [2215](2215-a-rerun-filled-lost-chunks.md) A plain rerun turned a result of 0.7.0 into NaN
- [2216](2216-absences-that-were-not-looked-for.md) An update still filled chunks of a repository's shards, and of steps that had moved
- [2300](2300-a-lost-race-was-called-damage.md) A writer that lost a race was told to delete the store
- [2301](2301-edits-take-turns-by-a-lock-with-a-heartbeat.md) Two slow edits aborted each other for minutes
- [2302](2302-several-calls-create-one-store.md) Of several calls that would create a store, all but one were refused
- [2303](2303-an-edit-is-identified-by-its-values.md) The call after a killed one succeeded and wrote nothing
- [2304](2304-an-edit-that-reads-its-store-is-computed-again.md) Of two corrections in place, one was lost
- [2305](2305-a-killed-creation-was-refused-for-good.md) A killed call that was creating a store could not be repeated
- [2306](2306-a-killed-edit-gives-way-to-later-work.md) A killed append undid what xarray wrote later, and blocked the store
- [2307](2307-a-refused-edit-had-committed.md) A region write that was refused took effect later
- [2308](2308-an-edit-hid-a-lost-chunk.md) An append turned a lost chunk into values that passed `verify`
- [2309](2309-an-edit-adopted-the-changes-of-others.md) An edit adopted what another program had changed
- [2310](2310-no-append-after-one-by-xarray.md) No append worked once xarray had appended
- [2311](2311-equal-written-or-refused.md) In an edit, everything is equal, written, or the reason for a refusal
- [2312](2312-a-variable-replaced-a-group.md) A new variable destroyed the group of its name
- [2313](2313-a-region-moved-stations.md) A region moved the stations of another variable
- [2314](2314-a-year-replaced-its-january.md) A yearly maximum was stored as January's
- [2315](2315-another-projection-was-appended.md) A tile of another projection was appended
- [2316](2316-a-rounded-label-was-appended-twice.md) A label that the store rounds was appended twice
- [2317](2317-maxima-joined-means.md) Maxima of daily means went into a store of means
- [2318](2318-a-shared-count-went-stale.md) A count that several statistics share went stale, or refused their rewriting
- [2319](2319-a-new-coordinate-was-dropped.md) A new coordinate was not written
- [2320](2320-flags-were-stored-as-data.md) Values outside a valid range were stored as data
- [2321](2321-values-wrapped-in-a-filter.md) Values wrapped around in a store's filter
- [2322](2322-text-was-unequal-to-bytes.md) No append worked on xarray's store of a rotated grid
- [2323](2323-two-marks-for-missing-values.md) A store with two marks for missing values took no computed value
- [2324](2324-durations-in-other-units.md) Durations in other units were refused
- [2325](2325-dates-with-gaps.md) Appending dates with gaps raised a bare `ValueError`
- [2326](2326-edits-across-2262.md) Edits across 1678 or 2262 were refused
- [2327](2327-threads-imported-dask-at-once.md) The first edits of several threads raised `ImportError`
- [2328](2328-a-marker-in-a-store-of-xarrays.md) An append put a marker in the place of an absent chunk
- [2329](2329-an-aborted-edit-made-its-store-unreadable.md) A store could not be a source while an aborted edit was being removed
- [2330](2330-each-edit-is-reported-by-one-call.md) A correction in place was applied twice, or swallowed another
- [2331](2331-an-edit-given-up-among-its-documents.md) An append that was given up left its store torn
- [2332](2332-an-inherited-range-refused-appends.md) Sound appends were refused for a valid range that xarray had left
- [2600](2600-gaps-that-no-record-explains.md) The first update of a result of 0.7.0 turned values into NaN
- [2601](2601-a-series-that-lost-steps.md) An update dropped the steps that a one-dimensional xarray operand had lost
- [2602](2602-old-and-new-chunks-side-by-side.md) xarray read old and new chunks of a half-installed update
- [2603](2603-coordinates-that-outgrew-their-chunk.md) A result that grew along another dimension could not be opened during its update
- [2604](2604-converted-values-without-units.md) Degrees Celsius were appended to kelvins
- [2605](2605-attributes-set-in-the-last-step.md) Attributes were lost in an update's last step, and after a killed append
- [2606](2606-a-correction-through-xarray.md) Of two corrections through an xarray object, one was lost
- [2607](2607-an-old-mark-swallowed-a-later-call.md) An interrupted edit swallowed the same request on later data
- [2608](2608-an-outage-as-a-correction-reported.md) An outage at its end had a correction in place applied twice
- [2609](2609-models-of-stores.md) Two models of what a store must hold
- [2610](2610-a-zipped-old-result.md) A zip file hid that a source was a result of 0.6.0
- [2611](2611-rows-about-results-without-a-fix.md) Known bugs about stored results that are none, or have no fix
- [2612](2612-a-late-record-of-uploads.md) A repeated request forbade undoing a correction
- [3000](3000-a-correction-passed-for-other-units.md) A correction was refused as "other units"
- [3001](3001-a-thousand-rounds-of-writers.md) A running correction passed for an interrupted one
- [3002](3002-manifests-of-coordinates.md) A garbage collection deleted the coordinates of a new snapshot, and an update did not mend lost manifests
- [3003](3003-an-edit-on-a-store-that-is-gone.md) An edit hung for minutes on a store that was gone
- [3004](3004-spare-links-of-edits.md) A garbage collection took a displaced append for good
- [3005](3005-markers-of-two-deleters.md) With two deleters, a stalled marker still destroyed a later chunk
- [3006](3006-a-deletion-beside-an-overwrite.md) A deletion beside an overwrite left a broken result
- [3008](3008-one-silent-dest-held-up-others.md) One silent DEST held up the fencing of all others
- [3009](3009-missing-values-and-a-valid-range.md) A store with a valid range refused missing values
- [3010](3010-edits-and-other-groups.md) An append to a group was invisible, and one at the root broke its tree
- [3011](3011-longer-chunks-of-coordinates.md) The longer chunks of coordinates blocked the update of a repository of 0.7.0
- [3012](3012-attributes-after-a-killed-edit.md) Recovering a killed edit spoiled `.zmetadata`
- [3013](3013-readers-beside-an-append.md) A running append made jobs on its store fail at random
- [3014](3014-auxiliary-labels.md) A misplaced region overwrote other dates
- [3015](3015-a-gap-that-has-moved.md) The first update of a result of 0.7.0 missed a gap that had moved
- [3016](3016-a-restored-job-committed-twice.md) A job that was restored from a backup committed its snapshot again
- [3017](3017-what-stays-open-about-stored-data.md) Known issues about stored data that stay
- [3030](3030-a-killed-append-hid-a-variable.md) Finishing a killed append hid a variable that xarray had added
- [3031](3031-a-region-was-given-up-half-way.md) A killed region write was given up half way
- [3257](3257-a-refused-update-left-an-earlier-one-half-installed.md) A refused update left an earlier one half installed
- [3258](3258-an-amended-snapshot-ended-the-updates.md) An amended snapshot ended the updates of a repository
- [3259](3259-a-region-could-not-mend-a-chunk.md) A region could not mend a chunk
- [3400](3400-a-killed-update-hid-a-variable.md) Finishing a killed update hid a variable that xarray had added
- [3401](3401-a-consolidated-root-kept-old-metadata.md) A consolidated root went on describing a group as it was
- [3402](3402-a-rewritten-coordinate-ended-the-updates.md) A coordinate that xarray wrote again ended the updates of a repository
- [3403](3403-no-run-mended-a-damaged-manifest.md) No run mended a damaged manifest of the right length
- [3404](3404-a-tile-that-has-come-hid-a-lost-one.md) Chunks that had come hid those that were lost
- [3405](3405-stations-with-declared-ids.md) A station with a declared id could not get another height
- [3406](3406-verify-after-an-amendment-or-a-collection.md) `verify` was wrong after an amendment, and after a garbage collection
- [3407](3407-an-append-hid-lost-chunks.md) An append let a queued update fill lost years with NaN
- [3408](3408-chunks-of-a-markers-length.md) Chunks of 67 bytes were not masked
- [3409](3409-what-stays-open-about-updates.md) Known issues about updates, deletions and repositories that stay
- [3410](3410-absences-were-recorded-too-early.md) Absent chunks were recorded as they were at the first planning
- [3440](3440-a-killed-append-left-an-unconsolidated-variable-short.md) A killed append left an unconsolidated variable too short
- [3441](3441-an-edit-of-the-root-unaligned-its-tree.md) An edit of the root left its tree unaligned
- [3442](3442-units-that-an-edit-did-not-notice.md) Units that an edit did not notice
- [3443](3443-auxiliary-dates-out-of-order.md) Auxiliary dates were appended out of order
- [3444](3444-a-region-that-is-given-up-is-completed.md) A killed region write stayed half written beside another program's chunk
- [3445](3445-the-command-line-finishes-a-killed-edit.md) The command line refused a source for good after a killed append
- [3446](3446-two-refusals-of-edits-that-stay.md) Two refusals that stay
- [3447](3447-a-killed-correction-of-0-7-was-applied-twice.md) A correction that was killed under 0.7.0 was applied twice
- [3448](3448-a-broken-connection-after-the-commit.md) One broken connection after the commit raised obstore's own error
- [3449](3449-an-append-to-a-partly-deleted-repository.md) An append was confirmed in a repository that was partly deleted
- [3450](3450-an-append-made-verify-pass-a-changed-repository.md) An append made `verify` pass a repository that another program had changed
- [3451](3451-a-repeated-deletion-destroyed-a-later-commit.md) A repeated deletion destroyed what another program had committed since
- [3452](3452-delete-refused-a-repository-of-gridshifts-alone.md) `delete` refused a repository that only Gridshift had written
- [3453](3453-an-edit-of-a-group-ignored-inherited-labels.md) An edit of a group ignored the labels that it inherits
- [3981](3981-what-the-sweep-of-dest-found.md) What the first sweep of DEST found
- [4001](4001-two-daily-routines-that-were-disturbed.md) Two daily routines that the new checks disturbed

## Deleting and overwriting

- [202](202-two-overwrites.md) One of two overwrites in a bucket published the other's unfinished result
- [203](203-late-removal-of-intermediate-files.md) A late clean-up removed the next job's intermediate files
- [204](204-an-old-result-that-stays.md) An old result that could not be removed blocked later overwrites
- [206](206-deleting-on-a-full-volume.md) `delete` failed on a full volume
- [231](231-links-in-dest.md) Clean-up followed a link in DEST, and emptied another result
- [232](232-a-store-of-links.md) A DEST that held only links was taken for empty
- [234](234-up-from-a-link-in-python.md) Python resolved `link/..` wrongly, and deleted another result
- [501](501-a-repeated-delete.md) A repeated `delete --cluster` removed the next result
- [502](502-a-deposed-deleter.md) A coordinator that was replaced while deleting left DEST closed
- [600](600-a-closed-hidden-folder.md) A closed hidden folder blocked every overwrite
- [602](602-an-open-file.md) `to_netcdf` replaced an input that xarray had been given as an open file
- [620](620-more-ways-to-ones-own-input.md) An overwrite destroyed its input through coordinates, the web or xarray (**partly superseded by [680](680-inputs-on-the-web.md), [685](685-a-link-deep-in-an-array.md)**)
- [640](640-bulk-deletes.md) Large bulk deletes were taken for uploads, and failed
- [680](680-inputs-on-the-web.md) An overwrite destroyed an input that a web server showed under another name (**partly superseded by [881](881-dates-on-the-web.md)**)
- [685](685-a-link-deep-in-an-array.md) `delete` removed a result to which a chunk of an open job's source was linked
- [688](688-other-data-in-the-old-results-place.md) An overwrite in a bucket replaced data that had taken the old result's place
- [690](690-a-delete-that-has-begun.md) A `delete` that had begun exited as if it had written nothing
- [692](692-an-overwrite-killed-among-its-records.md) An overwrite that was killed while copying its records could not be repeated
- [693](693-what-the-loser-is-told.md) The loser of two overwrites got untrue errors
- [694](694-a-late-upload-during-an-overwrite.md) A late upload on Azure fails an overwrite
- [696](696-an-error-for-one-key.md) `NoSuchKey` in a bulk delete left DEST closed
- [824](824-a-delete-during-recovery.md) `delete` missed a reading job that was still being recovered
- [881](881-dates-on-the-web.md) An overwrite destroyed its input behind a proxy that changes `Last-Modified` (**partly superseded by [921](921-every-chunk-on-the-web.md)**)
- [900](900-folders-of-intermediate-files.md) Empty folders of intermediate files made `delete --cluster` fail
- [915](915-a-deleter-that-wakes-without-a-claim.md) A paused `delete` removed a store that a user had written since (**partly superseded by [922](../922-deletes-by-etag-on-s3.md)**)
- [916](916-a-page-taken-for-a-claim.md) A web server's error page was taken for a result's claim
- [921](921-every-chunk-on-the-web.md) An overwrite compares every chunk of a web source with DEST
- [927](927-the-web-in-rounds.md) Comparing a large web source with DEST timed out
- [928](928-a-hidden-folder-that-closes.md) An overwrite was refused because its hidden folder had closed
- [974](974-links-that-were-harmed.md) Links that a request read were replaced, and a `cp -al` backup was marked deleted

## NetCDF results

- [244](244-other-periods-of-a-netcdf-result.md) An overwrite of `NAME_{year}.nc` left the old result's other years (**superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [300](300-one-mask-in-netcdf.md) Fill values and masks that CDO and xarray read differently (**partly superseded by [1082](../1082-valid-range-in-a-netcdf-result.md)**)
- [301](301-times-in-netcdf.md) Times were decoded and encoded again, wrongly
- [302](302-attribute-names-in-netcdf.md) Attribute names that NetCDF forbids crashed the writer
- [455](455-netcdf-permissions.md) A NetCDF result lost its permissions
- [622](622-reruns-that-were-refused.md) Reruns that 0.5.0 allowed were refused: fewer years, and `valid_range` (**partly superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [661](661-two-requests-under-one-pattern.md) Two different requests wrote years of one `NAME_{year}.nc` (**superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [669](669-a-missing-date-in-netcdf.md) A missing cftime date read as the epoch
- [775](775-two-refusals-that-stay.md) Two refusals of sound input: a CO2 value for each year, and the labels 0, 2, 3, 4 (**partly superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [871](871-which-periods-fit.md) Loops with a baseline for each year were refused, and two lambdas were joined (**superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [912](912-an-edited-function-under-a-decorator.md) An edited function under a decorator added years to a series (**superseded by [930](930-what-a-function-is-given.md), [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [930](930-what-a-function-is-given.md) A function with other arguments added years to a series (**superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [931](931-two-models-under-one-pattern.md) Two models wrote years of one series (**superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [937](937-a-value-for-each-year.md) A function that is given a value for each year was refused (**superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [964](964-a-fixed-base-in-a-growing-source.md) A fixed base period in a growing source could not add a year (**superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [965](965-a-block-for-each-thread.md) The copy to NetCDF passed its memory budget, through glibc's arenas
- [973](973-a-source-that-loses-a-year.md) A series kept a year with the baseline of a longer source (**superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [997](997-a-baseline-that-grows.md) Years with different baselines were added as the source grew (**superseded by [1080](../1080-recipe-of-a-netcdf-series.md)**)
- [2464](2464-a-series-took-swapped-names.md) A series took a year whose variables had each other's names
- [2465](2465-a-rechunked-threshold-passed-unseen.md) A corrected threshold with other chunks continued a series
- [2466](2466-another-model-continued-a-series.md) Another model at the same path continued a series
- [2467](2467-an-overwritten-pattern-lost-steps.md) Overwriting a pattern dropped the steps that its source had lost
- [2468](2468-one-sources-valid-range-rule-served-all.md) One source's rule for valid ranges served all variables of a NetCDF result
- [2469](2469-netcdf-ignored-parts-of-an-encoding.md) A NetCDF result ignored parts of its encoding
- [3521](3521-a-large-series-missed-a-correction.md) A series of a large input missed a correction, and refused an equal baseline

## Lost nodes, stragglers and coordinators

- [111](111-spreading-lost-shards.md) A lost owner's shards all went to one node
- [247](247-a-failed-submission-that-ran.md) A submission that had failed ran after a restart (**partly superseded by [662](662-a-late-taking-back.md)**)
- [545](545-pages-beside-heartbeats.md) A large task never reached a node over a slow link
- [623](623-a-submission-that-may-run.md) A failed submission did not say that its job may still run
- [662](662-a-late-taking-back.md) Undoing a failed submission removed the record of its repeat
- [695](695-a-file-as-dest-beside-an-unread-job.md) A DEST that is a file fails, and is not refused, beside an unloaded job
- [727](727-a-poison-chunk-named-late.md) A job fails minutes after the last crash on a poison chunk (**superseded by [1361](../1361-decoding-in-a-child-process.md)**)
- [740](740-killed-coordinators.md) Killed coordinators failed a healthy job (**superseded by [1360](../1360-one-deadline-without-net-progress.md)**)
- [746](746-relays.md) Other nodes relay the calls of a client that cannot reach the coordinator
- [747](747-corrupt-chunks.md) Why a corrupt chunk is found only when it is read
- [749](749-a-gang-that-leaves-between-coordinators.md) A rolling restart was charged to a job's retries (**superseded by [1360](../1360-one-deadline-without-net-progress.md)**)
- [752](752-a-poison-chunk-late-in-a-slow-read.md) The simulation's time limit was too short for a poison chunk in a slow read
- [753](753-crashes-that-are-not-counted.md) A poison chunk can crash eight nodes, not six (**superseded by [1361](../1361-decoding-in-a-child-process.md)**)
- [756](756-a-retry-among-many-coordinators.md) Coordinators that stop in quick succession cost a job a retry (**superseded by [1360](../1360-one-deadline-without-net-progress.md)**)
- [757](757-no-node-fits-after-many-restarts.md) "No node has the memory" after many restarts of the only node (**partly superseded by [1944](1944-three-known-issues-of-waiting-jobs.md)**)
- [802](802-an-outage-spent-the-crashes.md) An outage of DEST used up a job's allowance of crashes (**superseded by [1360](../1360-one-deadline-without-net-progress.md)**)
- [820](820-reads-lost-with-a-coordinator.md) A new coordinator forgot the reads for precomputed statistics (**superseded by [1161](../1161-bytes-read-counts-lost-attempts.md)**)
- [821](821-a-taken-back-job-acknowledged.md) A submission that had been undone was acknowledged
- [834](834-an-overtaken-submission.md) A repeated submission fails if an equal request overtook it (**partly superseded by [1944](1944-three-known-issues-of-waiting-jobs.md)**)
- [872](872-a-late-closing.md) Undoing a failed submission late closed the claim of its repeat (**superseded by [923](923-a-repeat-or-a-taking-back.md)**)
- [923](923-a-repeat-or-a-taking-back.md) A submission is either repeated or undone, never both
- [958](958-a-failed-fence-without-a-plan.md) A job without a plan failed without saying that DEST was not fenced
- [1164](1164-a-nodes-time-to-leave.md) Slurm, Dask and local runs killed a node before it had left
- [1721](1721-slow-links-in-short-passes.md) A slow link is missed in short passes (**partly superseded by [1960](../1960-readers-time-the-links.md)**)
- [1801](1801-a-member-that-gets-no-batches.md) A member that gets no batches
- [1802](1802-restored-work-counts-as-progress.md) Work from a checkpoint counts as progress in full (**partly superseded by [1940](../1940-a-gain-is-measured-against-the-last-minute.md)**)
- [1803](1803-only-unread-batches-are-repeated.md) Only a late reader's unread batches are repeated
- [1961](1961-healthy-owners-that-look-slow.md) Healthy owners looked slow: a small node, a shared core and a pause
- [2121](2121-repeats-of-batches-that-wait-for-owners.md) Batches that only waited for their owners were repeated
- [2470](2470-a-new-leader-failed-on-replaced-input.md) Replaced input failed a job if its leader had changed too
- [2471](2471-sigterm-during-a-drain-saved-nothing.md) SIGTERM during a drain saved nothing
- [2800](2800-a-hung-scratch-disk-kept-the-leaders-cores.md) A hung scratch disk kept the leader from its cores
- [2801](2801-a-gang-that-keeps-losing-nodes-saves-often.md) A gang that kept losing nodes saved nothing
- [2802](2802-a-stalled-mount-hung-planning.md) A stalled mount hung the planning of a command
- [2803](2803-a-leaving-reader-cuts-its-long-batches.md) The checkpoint of a mean kept nothing
- [2804](2804-members-saved-by-their-own-clocks.md) A replaced node made periodic checkpoints useless
- [2805](2805-more-nodes-refused-a-job-that-fits-fewer.md) More nodes refused a job that fits fewer
- [2806](2806-a-part-was-not-written-again-after-eviction.md) A rechunk failed for space that caches held
- [2807](2807-checkpoints-between-jobs.md) A later job lost what checkpoints had kept
- [2808](2808-a-time-limit-cancelled-the-job.md) A batch job's time limit cancelled the job
- [2809](2809-simulated-tests-that-passed-by-chance.md) Four simulated tests depended on the course of their seeds
- [3200](3200-a-slow-read-was-taken-for-no-progress.md) A read that took minutes was taken for no progress
- [3201](3201-the-simulation-checks-no-net-progress.md) The simulation excused "no net progress" too easily, and hid a wrong verdict
- [3202](3202-periodic-checkpoints-of-sums.md) A periodic checkpoint of a mean kept nothing
- [3203](3203-five-simulated-tests-traced.md) Five simulated tests that had been changed, traced
- [3204](3204-tests-that-hid-faults.md) Three tests of the simulation that proved too little
- [3205](3205-a-checkpoint-gave-chunks-to-another-request.md) A checkpoint gave finished chunks to another request
- [3206](3206-what-stays-open-in-jobs.md) Lost work and waits that stay open
- [3207](3207-a-job-avoided-its-only-large-node.md) A job avoided its only large node, and failed for lack of one
- [3208](3208-every-member-left-the-reading-to-another.md) A job hung because every member left the reading to another
- [3209](3209-a-heartbeat-for-the-last-coordinator.md) A coordinator at the address of the last one took work from its gangs
- [3564](3564-checkpoints-and-recent-objects-run.md) Discarded checkpoints and repeated fetches, run
- [3565](3565-a-marker-was-called-corrupt.md) A job on a result that was being updated called a chunk corrupt
- [3566](3566-a-damaged-frame-was-acknowledged.md) A frame with a damaged header was acknowledged
- [3962](3962-a-shard-that-came-back-lacked-bounds.md) Two old faults that new random draws showed

## Slow, silent and unreachable stores

- [381](381-queued-jobs-in-an-outage.md) In an outage, queued jobs failed one after another
- [382](382-sick-nodes.md) One node with a silent store or a hung disk held up a job
- [384](384-a-window-for-uploads.md) Uploads timed out on a slow link
- [542](542-more-handovers.md) No handover if only the coordinator could not write a folder or delete
- [641](641-slow-files.md) A slow mount was taken for a silent one
- [642](642-short-outages.md) Short outages failed the final check and waiting submissions
- [742](742-silent-chunks.md) Queued jobs on a store that answers for metadata but not for chunks (**partly superseded by [850](850-slow-chunks-in-an-outage.md)**)
- [743](743-paced-handovers.md) A user's third handover of the coordinator in ten minutes failed
- [744](744-slow-copies.md) A slow copy inside a bucket timed out
- [745](745-trickles.md) A server that sends a few bytes a second was waited for without end
- [755](755-silent-nodes-found-by-each-job.md) Each job waits a minute to find the same nodes cut off from its source
- [835](835-a-stalled-answer-from-dest.md) A read of DEST that stalls halfway is not repeated
- [850](850-slow-chunks-in-an-outage.md) The check for an outage took slow chunks for silent ones
- [950](950-a-planner-that-times-out.md) Planning timed out on a coordinator that alone could not read the source
- [951](951-a-coordinator-that-cannot-read-dest.md) A finished job failed because only the coordinator could not read DEST
- [952](952-time-lost-on-sick-nodes.md) A job failed when five nodes in turn lost its store
- [953](953-slow-metadata-in-an-outage.md) Slow metadata failed queued jobs in an outage
- [955](955-a-silent-node-brought-back.md) A node that could not read the source was put back into a gang
- [957](957-handing-over-for-ever.md) Two coordinators handed over to each other for ever
- [959](959-silence-that-counted-twice.md) A silent store was charged to both the retries and the deadline (**superseded by [1360](../1360-one-deadline-without-net-progress.md)**)
- [1941](1941-two-outages-that-were-counted-wrongly.md) An outage of two seconds failed a job, and a lasting one failed it late
- [2120](2120-what-22000-new-seeds-found.md) What 22,000 new seeds found: a job that never ended, a queued job's poison chunk, and gangs too wide to fit

## Security, permissions and credentials

- [345](345-options-belong-to-a-source.md) Two sources shared one set of storage options
- [417](417-precomputing-references.md) `precompute --fill` panicked on Kerchunk and Icechunk archives
- [440](440-a-files-time.md) A file's time in the far future crashed every coordinator
- [441](441-folders-above-dest.md) Named pipes, deep paths and strangers' claims above DEST blocked the coordinator
- [442](442-parsing-a-location.md) Parsing a path with `..` stalled a node, and revealed other users' paths
- [443](443-a-sparse-chunk.md) A huge sparse chunk was hashed for days
- [444](444-redirects-by-entry.md) Redirects that were allowed for one URL held for its whole server
- [445](445-a-bucket-named-dot.md) A bucket named `.` passed another bucket's grant
- [446](446-keys-under-a-url.md) An array's name with `..` led out of an allowed URL
- [447](447-a-strangers-folder.md) A private result was written into another account's folder
- [448](448-secrets-in-errors.md) An error quoted part of a password
- [449](449-dask-and-the-current-folder.md) `up --on dask` imported files from the current folder
- [450](450-edits-of-the-policy.md) Two simultaneous `allow` commands lost a withdrawal
- [451](451-late-submissions.md) A submission was accepted after its token was revoked
- [452](452-requests-in-the-quota.md) A request's memory was not counted against its user's quota
- [453](453-strangers-connections.md) Connections without a token passed the memory budget
- [454](454-whose-map.md) The status page showed another user's map
- [456](456-results-that-were-not-private.md) A DEST that its user had made stayed open, and ownerless results could be deleted (**partly superseded by [780](780-an-open-folder-as-dest.md)**)
- [457](457-statistics-through-redirects.md) Precomputed statistics exposed data behind a redirect
- [522](522-what-is-a-signature.md) A URL parameter that selects data was taken for a signature
- [540](540-a-strangers-parent.md) Another account's folder above DEST shared a private result
- [541](541-pipes-in-the-operators-jobs.md) A named pipe hung the operator's job
- [543](543-a-panic-in-reading-a-record.md) A panic in reading a claim ended the coordinator
- [683](683-a-slow-share.md) A paused `share` opened the next result in its DEST
- [780](780-an-open-folder-as-dest.md) A result was not private in a folder that nodes could not replace
- [783](783-litter-in-the-bookkeeping.md) Users' files in `__gridshift` made nodes list without limit
- [785](785-a-flood-from-a-nodes-address.md) A flood of connections from a node's address evicted its handshake
- [961](961-a-swapped-dest.md) A job staged its files in a folder that another account had swapped for DEST
- [2452](2452-commit-metadata-stopped-every-node.md) One commit's metadata stopped every node
- [2453](2453-a-late-write-restored-access.md) A late write restored a revoked token or a withdrawn grant
- [2454](2454-an-overwritten-repository-stayed-shared.md) An overwritten repository stayed shared
- [2455](2455-share-left-those-who-could-write.md) `share` left in all who could write
- [2456](2456-nodes-could-not-remove-a-users-edit.md) The nodes could not remove what a user had appended
- [2457](2457-errors-quoted-a-signature.md) Errors quoted the signature of a URL
- [2458](2458-the-coordinator-read-a-users-checkpoints.md) The coordinator read checkpoints that a user had made
- [2750](2750-a-job-copied-a-private-result.md) A job copied another user's private result
- [2751](2751-the-operators-overwrite-kept-readers.md) The operator's overwrite of a repository kept its readers
- [2752](2752-checkpoints-kept-a-user-from-deleting.md) A user could not delete a result that had checkpoints
- [2753](2753-revoking-stopped-no-job.md) Revoking a token or a grant stopped no running job
- [2754](2754-revoke-stopped-at-a-repeated-deletion.md) `token revoke` stopped at a repeated deletion
- [2755](2755-a-check-of-access-never-expired.md) A check of access held for as long as a job was open
- [2756](2756-users-chunks-were-decoded-in-nodes.md) C code decoded users' chunks inside the nodes
- [2757](2757-a-linked-variable-fails-like-any-link.md) A linked variable in a user's source fails with status 1
- [2758](2758-run-and-node-on-a-copy.md) `run`, and a node started by hand, on a copy of CLUSTER reached the original
- [2759](2759-a-down-with-a-token-cancelled-the-launch.md) A `down` that was refused for its token cancelled the Slurm job
- [2760](2760-down-took-a-stall-for-no-nodes.md) `down` succeeded while all nodes were stalled
- [2761](2761-up-counted-another-launchs-nodes.md) `up --on slurm` counted another launch's nodes
- [2762](2762-a-long-prolog-cancelled-the-launch.md) A Slurm prolog of over 30 s cancelled the launch
- [2763](2763-scratch-in-memory-ignored-the-allocation.md) Scratch on a tmpfs ignored the Slurm job's memory
- [2764](2764-an-up-on-dask-stopped-the-running-cluster.md) An `up` on Dask stopped the running cluster
- [2765](2765-dask-workers-each-budgeted-the-whole-disk.md) Dask workers on one machine each budgeted 80% of its disk
- [2766](2766-a-token-shut-its-user-out-of-their-own-cluster.md) The shared cluster's token shut its user out of their own
- [2767](2767-parsing-a-request-passed-the-budget.md) Parsing one request took a node far over its memory
- [2768](2768-doctor-left-folders.md) `doctor` left its folders, and was silent about hard links
- [2769](2769-what-nodes-parse-of-users-files.md) What nodes parse of the files that users can write
- [2770](2770-sharing-opened-the-earlier-stages.md) Sharing an updated result opened its earlier stages
- [2771](2771-dask-nodes-lost-their-options.md) Nodes on Dask lost their options once all had gone
- [2772](2772-drain-took-a-cut-off-node-for-gone.md) `drain` took a machine that was cut off for gone
- [2773](2773-doctor-passed-what-it-had-not-tried.md) `doctor` passed what it had not tried
- [2774](2774-a-hidden-cluster-inside-the-source.md) A refused request on Dask put CLUSTER inside its source
- [2775](2775-cancel-failed-once-dest-was-deleted.md) `cancel` without nodes failed once DEST was deleted
- [2776](2776-limits-of-security-that-stay.md) Limits of security and operating that stay
- [3150](3150-a-repeater-read-later-updates.md) Whoever repeated a request could read the result's later updates
- [3151](3151-the-operators-update-kept-readers.md) The operator's update of a user's result kept its readers
- [3152](3152-a-job-read-what-was-shared-with-others.md) A job could read a result that was shared only with others
- [3153](3153-no-overwrite-in-a-sticky-folder.md) In a sticky folder no user could overwrite their result
- [3154](3154-only-the-first-token-counted.md) Only a job's first submission was checked for access
- [3155](3155-a-forged-checkpoint-reached-the-cache.md) A forged checkpoint could reach the result cache
- [3156](3156-the-view-key-crossed-the-network.md) The status page's key crossed the network in the clear
- [3157](3157-intermediate-files-were-decoded-in-nodes.md) C code decoded a user's intermediate files inside the nodes
- [3158](3158-delays-and-quotas-of-one-user.md) One user could delay others, and pass the quota of attachments
- [3159](3159-a-functions-other-memory.md) A function's shared memory and subprocesses had no limit
- [3160](3160-fuzzing-the-newer-parsers.md) Coverage-guided fuzzing of the newer parsers
- [3161](3161-limits-of-security-that-stay.md) Limits of security that stay
- [3162](3162-a-last-check-waited-for-a-function.md) A complete job never ended beside a waiting function
- [3560](3560-a-kept-pass-outlived-its-group.md) A kept pass outlived its holder's membership of a group
- [3567](3567-sharing-opened-the-stages-of-an-older-result.md) Sharing a result of 0.7.0 opened its earlier stages
- [3568](3568-two-open-bugs-of-nodes.md) Links in closed folders, and a small node's program

## Running and watching a cluster

- [233](233-a-users-files-in-cluster.md) `up` removed a user's files from the folder that became CLUSTER
- [663](663-a-file-named-like-a-job.md) A user's file in CLUSTER was taken for a damaged job record
- [2459](2459-the-restart-command-was-another-request.md) The restart command after an upgrade was another request
- [2460](2460-drain-reported-a-stalled-node-as-gone.md) `drain` reported a stalled node as gone
- [2461](2461-down-took-a-slow-lease-for-a-dead-cluster.md) `down` took a slow lease for a dead cluster
- [2462](2462-a-refused-down-withdrew-the-launches.md) A refused `down` withdrew the launches
- [2463](2463-down-on-a-copy-cancelled-the-slurm-job.md) `down` on a copy of CLUSTER cancelled the original's Slurm job
- [2472](2472-up-on-a-copy-joined-the-original.md) `up` on a copy of CLUSTER joined the original
- [2473](2473-a-panic-at-the-memory-limit-hung.md) A command hung when it panicked at its limit for metadata
- [3250](3250-down-returned-before-a-node-had-ended.md) `down` returned while a node was still exiting
- [3251](3251-down-took-a-cut-off-machine-for-stopped.md) `down` took a machine that was cut off for stopped
- [3252](3252-a-copy-answered-for-its-original.md) `status`, `plan` and `share` on a copy of CLUSTER reached the original
- [3255](3255-a-stalled-node-outlived-down.md) A stalled node went on after `down`
- [3256](3256-a-copy-passed-after-a-change-of-coordinator.md) A copy of CLUSTER passed once its original had another coordinator
- [3569](3569-three-faults-of-the-operators-commands.md) Access changed in a copy, two downs at once, and stalled nodes of another version

## Tests, simulation and outside checks

- [493](493-two-tests-that-passed-by-luck.md) Two tests that passed by luck
- [787](787-three-missing-tests.md) Tests for three fixes that had none
- [910](910-an-expected-failure-that-could-pass.md) An expected failure that passed on a busy machine
- [1460](1460-the-memory-test-needs-its-own-process.md) The simulation's memory test needs a process of its own
- [1720](1720-reused-pids.md) Tests took a reused pid for their own process
- [1903](1903-three-failures-on-an-overloaded-machine.md) Three tests that failed on an overloaded machine, and a wrong guess about Azurite
- [1904](1904-ten-thousand-programs-on-the-release.md) Ten thousand random programs on the release, and their six differences
- [1962](1962-small-races-in-tests.md) Small races in tests, and two tests that had been weakened
- [2474](2474-damage-that-nobody-read.md) Damage that nobody read
- [2900](2900-tests-that-hid-faults.md) Tests that hid faults, read again
- [2901](2901-limits-that-were-bugs.md) Known issues that had become limits, and pages that disagreed
- [2902](2902-changed-tests-of-0-8-0-read-again.md) The last changes to tests before 0.8.0, read again
- [3253](3253-a-test-of-tuning-depended-on-timing.md) A test of tuning depended on timing
- [3254](3254-any-read-error-passed-for-a-marker.md) The check of updates accepted any read error
- [3561](3561-a-group-was-killed-after-its-leader-was-reaped.md) A process group was killed after its leader had been reaped
- [3562](3562-the-healthy-job-kept-nothing.md) The healthy job of a test kept nothing, and survived by chance
- [3563](3563-three-weaker-tests.md) Three tests that had got weaker
- [4104](4104-sweeps-met-a-changed-chunk-by-luck.md) The random sweeps met a chunk that changes during its job by luck
- [4561](4561-the-sampler-waited-for-starved-processes.md) The sampler of nodes waited for starved processes
