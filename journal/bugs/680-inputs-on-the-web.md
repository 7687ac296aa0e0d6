# 680: An overwrite destroyed an input that a web server showed under another name

Subsystem: Deleting and overwriting

Status: partly superseded by [881](881-dates-on-the-web.md)

*Since [881](881-dates-on-the-web.md), a date counts only beside another result's claim.*

**How it showed.** An overwrite replaced its own input if references led to a web server that showed DEST under another name, if the server showed only some of DEST's arrays, or if a copied xarray object read it so.

**Cause.** Only an address with DEST's last name, or a whole SOURCE, was compared with DEST ([620](620-more-ways-to-ones-own-input.md)). Python looked for a claim only beside the object's own store.

**Fix.** Names no longer count. The claim in every folder above an input on the web is compared with DEST's. Then each such input is compared with DEST's files of its size, by their last 64 KiB.
Equal bytes are another file's only if the server gives another date, or gives none and shows another claim. Labels are compared by the claim alone, since many stores have the same.
Python hands its addresses to the same code, through a hidden subcommand.

**Cost.** An overwrite sends a request for each file and folder that it reads on the web, and for the first 64 chunks of a Zarr array, and lists DEST. A copy that keeps its dates is refused.

**What no request can show.** A server that changes the bytes, or that both hides the claim and invents dates. Nor is a server searched for a link in the place of one late chunk of an array.

**Tests.** `test_own_data.py`: the tests with "web" in their names.
