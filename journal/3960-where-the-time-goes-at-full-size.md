# 3960: Where the main job's time goes at full size

Subsystem: The shuffle, and its speed

## The question for separate machines

Two full-size years took 165 s on 499 machines ([1901](1901-two-years-on-499-machines.md)), and the records of that run were lost. Before any speed work we need to know which of three
things holds: the machines are busy, a few of them are late, or they wait for each other. One machine cannot say. It has no room for 500 nodes with chunks of 1 GB, its nodes are
all equally fast, and its network costs almost nothing. The job is two gangs of 250, which share one store for their results, so the smallest cluster that answers this is the largest that we can get.
