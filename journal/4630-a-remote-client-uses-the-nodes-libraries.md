# 4630: A remote client runs xarray's methods with the nodes' libraries

Subsystem: The Python client and the command line

**The problem.** A call of one of xarray's own methods names the versions of xarray, NumPy and pandas, and a node refuses it unless it has the same ([4421](4421-methods-of-xarray-on-tiles.md)).
The wheel of pure Python, installed in a clean environment, got NumPy 2.6.0, and the nodes had 2.5.5. So `cumprod` and `resample(...).ffill` failed, as they would on nearly every laptop.

| Option | |
|---|---|
| Say what to install | A laptop would need an environment for each cluster, and a new one after each upgrade there. |
| Send no versions, and let each node use its own | The request's hash would not name the code. A job that is resumed after an upgrade, or runs on unequal nodes, would mix two versions, and the cache would serve the older. |
| Nodes announce their versions as they join | A change of the protocol, and each node would start Python, though most never need it. |
| **The client asks any node, and names that node's versions** | Chosen. The plan, its hash and the node's check are as they were, so an outdated answer can only fail the job. |

`GET /v1/libraries` starts Python without importing any of them, at most once in ten seconds.

**What the client's own libraries still decide** is the trial: the result's shape, type and labels. Each tile's shape and type were already checked against it.
The labels of all methods but `resample` follow from their arguments. Those of `resample` come from pandas, whose rules for bins have changed between releases, and values of other bins could have the same shape.
So the call carries the client's dates, and a node that finds others fails, and says what to install.
