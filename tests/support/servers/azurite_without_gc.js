// Node loads this before Azurite, which has no option to turn its garbage collection off.
//
// A collection runs every ten minutes, and answers no request meanwhile. Its time is quadratic in
// the number of deleted blobs and blocks: about 20 s for 4,000 (journal 3922).
const assert = require("assert");
const fs = require("fs");
const path = require("path");

const folder = path.dirname(fs.realpathSync(process.argv[1]));
const constants = require(path.join(folder, "utils/constants"));
assert(constants.DEFAULT_GC_INTERVAL_MS, "Azurite has renamed the interval of its collections");
constants.DEFAULT_GC_INTERVAL_MS = 2 ** 31 - 1; // The longest delay that a timer takes.
