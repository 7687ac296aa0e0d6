# 3156: The status page's key crossed the network in the clear

Subsystem: Security, permissions and credentials

**Found by** the list of known bugs, S6.

**How it showed.** A browser on another machine sent the view key, and got users' paths and maps, over plain HTTP.

**Cause.** The page shares the nodes' port, and browsers do not trust the cluster's certificate.

**Fix.** A connection from another machine gets only the totals of `/metrics`, and in place of the page the command for a tunnel. The key is in the address's fragment and only the page's script sends it, so it stays in the browser.
`--open-page` restores the old behaviour for a trusted network. Without it, a scraper on another machine loses the metrics of each user.

**Test.** `test_another_machine_gets_no_page_that_would_send_its_key`. It replaces an expected failure that asked for an `https` address.
