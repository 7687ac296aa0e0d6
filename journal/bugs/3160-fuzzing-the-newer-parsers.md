# 3160: Coverage-guided fuzzing of the newer parsers

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, T20: the targets of [2769](2769-what-nodes-parse-of-users-files.md) had only run their fixed mutations, and checkpoints had none.

Checkpoints now have two, for what lies behind their cipher, since the key of the operator's is no secret ([3155](3155-a-forged-checkpoint-reached-the-cache.md)). They decode an index and the headers of a piece's tiles. Blocks have their own targets, and restoring a tile from a header has none.

Each ran under `make fuzz`, with AddressSanitizer, on one core of a busy machine. None found a fault. These runs are far shorter than those of [175](../175-an-hour-for-each-parser.md).

| Target | Minutes | Inputs | Edges |
|---|---|---|---|
| A repository's records | 5 | 257,000 | 7,500 |
| Zip files | 5 | 82,000 | 45,400 |
| Globs | 5 | 124,000 | 37,800 |
| The records of updates | 5 | 26,000 | 29,700 |
| A checkpoint's index | 3 | 620,000 | 1,200 |
| A checkpoint's pieces | 3 | 610,000 | 1,200 |
| A function's responses | 3 | 639,000 | 1,800 |
