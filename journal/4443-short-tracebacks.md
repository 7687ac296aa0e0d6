# 4443: A refusal shows only the user's frames

Subsystem: The Python client and the command line

**The problem.** A wrong label gave a good sentence under 96 lines of traceback, most of them from the `KeyError` of pandas that it quotes.

| Option | Verdict |
|---|---|
| `sys.excepthook`, and IPython's `set_custom_exc` | Global, and other libraries set them too. |
| `_render_traceback_` on the exception | Only IPython reads it. |
| `raise ... from None` at each refusal | Leaves Gridshift's own frames. |
| **Wrap each public function** | Chosen (`boundary.py`). It takes the frames of Gridshift, xarray, pandas and NumPy out of a `GridshiftError`, and a bare `raise` adds none. A cause stays if it has a frame of the user's. |

Any other exception is a crash, and is left alone. One `TypeError` is not: that of a call whose function has not begun. It becomes a refusal, unless Gridshift itself has made the call.
That is also the one place where keywords such as `keep_attrs=True` are dropped, which ask for what is done anyway.

The wrapper's frame broke each fixed `stacklevel`, of which there were 17, from 2 to 7. One `warn` now finds the user's line.
