# 3923: An overwrite that is repeated just after SIGTERM

Subsystem: Deleting and overwriting

**The problem.** `mode="w"` in a bucket got SIGTERM in its last step. The immediate repeat failed with "holds a new result by now", and advised removing the store, which was whole 3 s later.

**Cause.** The engine finishes its last step even when it is told to stop, and outlives the Python that started it. So the repeat runs beside it. In a folder it waits for a lock, and a bucket has none.
A proxy that holds the first command at its claim showed both failures on 0.8.0: that message, and "was removed by another overwrite" once the first command deletes the hidden folder that both use.

| Option | |
|---|---|
| Stop the first command at once | Not built. SIGTERM would leave DEST without a result, and on some servers closed. |
| A lock with a heartbeat | Not built. Every overwrite would pay its requests, and each one after a kill would wait for it to lapse. |
| Report the first command's result as the repeat's | Not built. The request may have been edited, or the source may have changed. |
| **Start the repeat again** | Chosen. It needs no new record, and covers each place where the two can meet. |

An overwrite never replaces a result that came after it began to replace. That rule stays. It starts again only if all of this holds:

- The hidden folder had a claim when it began, so another overwrite was there first.
- One of the two claims has changed during the failed try. An ordinary refusal is thus not repeated.
- DEST has no claim, a tombstone, the claim that it had, or a copy with the request of that hidden folder.

It does so three times at most, and never after it was told to stop itself. The price is that it may compute its result again.
