# 3150: Whoever repeated a request could read the result's later updates

Subsystem: Security, permissions and credentials

**Found by** independent testing of [2750](2750-a-job-copied-a-private-result.md), y02.

**How it showed.** In a common folder, Bo repeated the request of Ada's private result, and was put on its list. He then read what she wrote there from her own data.

**Cause.** An equal request shows that he could compute these values. The list could not tell him from a reader whom she had chosen.

**Fix.** Such a *repeater* is noted in `readers.json` before he is let in. An update takes the repeaters off the list before it claims DEST, and `share` settles the list anew.
Only the nodes' account may change the list. So an edit, or an update without the cluster, is refused while there are repeaters, and names `share`. A member of the result's team shows its pass ([3152](3152-a-job-read-what-was-shared-with-others.md)), and is no repeater.
One who submitted at the same moment as the owner found no pass yet, and so held up her edits (n57). The client now names its groups too. That needs no proof, since it only keeps the account off the list.

Refusing the repetition was not chosen: joining another user's job is promised, and is of no use without its result. Another program's write cannot be noticed, and a repeater of 0.7.0 is not noted.

**Test.** `test_repeating_a_request_opens_no_later_update`, and the two tests after it.
