# 4500: An HTTPS API on the nodes, with the token's rights and no others

Subsystem: Security, permissions and credentials

**Problem.** A client needed Linux, CLUSTER, the archive, a route to every node and the nodes' exact version. `describe`, `schema` and `plan` opened the source in the client's own process, so the cluster could answer none of them.

**Jobs.** A node that serves a call is a client of the coordinator, with the caller's token on each call. So the coordinator's checks are the only ones, and a failover is handled by the client that exists. That client assumed that its process has the user's rights, in three places that each had to be closed for a relayed token: it names its own Unix account, it reads passes from DEST, and without a coordinator it reads a job's ending from CLUSTER, which is not redacted. The last would have shown another user's paths during a failover.

**Queries.** The reports moved from the command line into `cluster::reports`, behind one `Reporter` that holds the access. A subprocess gets the raw body and the grants. It parses the plan and resolves links itself, so a hostile plan or a hung mount costs the node only a process. The token and the policy are checked again before the answer or the error leaves. `plan` needs the coordinator's forecast in the middle, so it runs two subprocesses: a pipe that goes both ways would have been a second protocol. `schema --inputs` and `plan --update` are not offered, since both read with unrestricted access.

| The cluster's certificate | |
|---|---|
| The nodes' identity | A port that faces the world would sign with the operator's key. |
| A second secret file | A bucket's policy that hides `identity.pem` by name would leave it open after an upgrade. |
| Ed25519, derived from the identity, and stored nowhere | Its signature is the same on every node, but browsers do not take it. Not tried. |
| **P-256, derived from the identity; only the certificate is stored** | Chosen. Its signature is random, so the first node writes it by put-if-absent. A new identity renews it. |

| One address for a machine's nodes | |
|---|---|
| A port for each | The address dies with its node. |
| One node listens, and the others retry | One node does all the work, and a port that is taken cannot be told from that. |
| **`SO_REUSEPORT`** | Chosen. But a second cluster of the same account would get half of the connections in silence. So each node names its cluster in an abstract Unix socket, and refuses a port that another has named. At first any account could have stopped nodes from starting by taking such a name, so only names that the same account holds count. |

A node that is paused still gets its part of the new connections, which then time out. Clients must retry.

**The operator** uses a token like anybody else. A bearer secret with the operator's rights would be a password for the nodes' account that travels through proxies.

**The status page** redirected to the coordinator, which cannot work behind one forwarded port. Now any node checks the view key and fetches the data from the coordinator, in plain HTTP too. That retired the redirect, the tunnel and `--open-page`. Plain HTTP stays for a node's own machine, where a self-signed certificate would only add a warning, and for Prometheus, which must scrape each node and so cannot use a shared port.

**A wrong guess.** The options of `describe` were parsed by the plan's enums, whose derived names are `Padding` and not `padding`. The tests used none of them. The fuzzer's check of its own seeds failed on it.

**Tests.** `tests/deploy/test_https.py`, `tests/security/test_https_guards.py`, `https::fuzz`. [4501](4501-limits-of-the-https-api.md) has the limits.
