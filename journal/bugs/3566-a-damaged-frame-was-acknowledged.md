# 3566: A frame with a damaged header was acknowledged

Subsystem: Lost nodes, stragglers and coordinators

**Found by** the simulation, seed 200045990.

**How it showed.** After the loss of an owner, and while bits flipped on the links, a shard of a quantile had to be read again for "feedback made readers leave out data". The result was right.

**Cause.** A frame for an attempt that a node does not have is discarded and acknowledged, and its checksum was not compared. So a flipped bit in the attempt's id lost a frame without a word.
Lost blocks show up in an inventory. This frame held the earlier owner's bounds, and its reader went on to send the blocks that were filtered by them.

**Fix.** A frame that is discarded, or that seems empty, is checked too. If it is damaged the link closes, and its reader sends it again. Real links have TLS, so only damage inside a node's memory could have done this.

**Test.** That seed, and `only_an_intact_frame_is_discarded_without_an_error`.
