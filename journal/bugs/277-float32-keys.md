# 277: `groupby` of float32 labels gave float64 labels

Subsystem: Selections, labels and coordinates

**How it showed** (c19). After `groupby("lat")`, `sel(lat=slice(0, 0.1))` lacked 0.1.

**The cause.** The plan had the labels as float64.

**The fix.** Keys may be `floats32`.

**The cost.** Their coordinate is stored as float32.

**The test.** `test_float32_keys_are_selected_in_their_own_precision`.
