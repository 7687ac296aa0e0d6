# 4133: Cached results for a region across the prime meridian

Subsystem: Caches and reuse

## The problem

On a grid from 0 to 360, Europe is a selection with a gap. Its task reads through a view, so it had no description, and neither a cached globe nor precomputed statistics served it.

## The choice

| Option | Verdict |
|---|---|
| Plan the two sides as two sub-shuffles | No. A tile lies across the gap, and the result's bytes would change. |
| Describe the wanted result as a few boxes of the stored array | Chosen. Each is compared with a cached result as a whole sub-shuffle is. |

Up to 16 boxes are allowed, along kept axes, so a list of levels and sorted longitudes are served too. Such a result can be made from others, but serves only an identical request.
To precompute, the view is removed and the boxes' hull is widened. That is refused if the hull has a chunk that the request does not read, as between the two sides in an archive of small tiles.

A result that is derived in this way records no hash of partly filled chunks, since its task could not read the cached result's inputs again. An append to such a chunk therefore counts as a change.
