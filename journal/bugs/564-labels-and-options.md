# 564: float32 labels from `idxmax`, an indexer's labels, and options that were not checked

Subsystem: Selections, labels and coordinates

**How it showed.** `idxmax("lat") == 0.1` was false on a float32 coordinate. An indexer's labels did not reach a dimension without labels. In `quantile:0.9:q=0.1` the last value won, `--by 4000000000D` committed bounds that xarray cannot decode, and a node with `--silence 0s` elected itself without end.

**The cause.** The engine holds such labels as float64. The rest was not checked.

**The fix.** Python converts those labels where they are an operand. The indexer labels a dimension that has no coordinates; one with others stays unlabelled, since new labels would replace them. The three options are refused. `--min-count` beside `count`, and the last bit of NumPy's `//`, are as designed, and the reference says so.

**The cost.** `idxmax` reads the source's metadata when it is called.

**The test.** `test_labels_of_float32_are_compared_as_float32`, `test_an_indexer_labels_a_dimension_that_has_no_labels`, `bad_requests_say_what_to_change`, `a_node_may_not_count_as_lost_at_once`.
