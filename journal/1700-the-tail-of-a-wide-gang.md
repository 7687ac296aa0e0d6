# 1700: The tail of a wide gang

## The question for separate machines

At full size on 255 machines, reading ended after 117 s and the job took 196 ([1302](1302-pacing-a-wide-gang.md)). Meanwhile about 0.15 GB/s was sent, which is what one owner can receive.
Which owners fall behind, when, and why? Does it help to limit the frames that an owner takes at once, or to move its shards? On one machine no owner is slower than another, and the wire is nearly free.

Once that is mended: what do the chosen design and 0.6.0 take on the same machines, in turns? And what do two years take on 600, with and without the loss of a quarter?
