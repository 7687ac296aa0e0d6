// Fetches the cluster's status once a second, and shows it.

import { showFaults, showNodes, showThroughput, showUsers } from "./cluster.js";
import { count, element } from "./elements.js";
import { showJobs } from "./jobs.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 5000;
const byId = (id) => document.getElementById(id);
const main = document.querySelector("main");
let nodes = [];

function request(path, options) {
  const headers = { authorization: `Bearer ${location.hash.slice(1)}` };
  return fetch(path, { headers, ...options });
}

function showAll(view) {
  const running = view.jobs.filter((job) => job.state === "running").length;
  const threads = view.nodes.reduce((sum, node) => sum + node.threads, 0);
  const summary = [count(view.nodes.length, "node"), count(threads, "thread")];
  summary.push(`${count(running, "job")} running`, `${view.queued.toLocaleString("en")} queued`);
  byId("summary").textContent = summary.join(" · ");
  byId("viewer").textContent = `as ${view.viewer ?? "the operator"} sees it`;
  showJobs(view, request);
  showThroughput(byId("throughput"), view.traffic);
  showUsers(byId("users"), view.users);
  showNodes(byId("nodes"), view.nodes, view.coordinator);
  showFaults(byId("faults"), view.faults);
  nodes = view.nodes;
  main.hidden = false;
}

function notify(...message) {
  byId("notice").replaceChildren(...message);
  byId("notice").hidden = message.length === 0;
  main.classList.toggle("stale", message.length > 0);
}

/** Offers links to the nodes at other addresses, each of which serves the page too. */
function notifyUnreachable() {
  const isPlain = location.protocol === "http:";
  const sites = nodes.map((node) => (isPlain ? `http://${node.address}` : node.https?.url));
  const others = [...new Set(sites)].filter((site) => site && site !== location.origin);
  const link = (site) => element("a", { href: `${site}/${location.hash}` }, new URL(site).host);
  const links = others.slice(0, 3).flatMap((site) => [" ", link(site)]);
  const advice = links.length ? " Other nodes serve this page too:" : "";
  notify("This node does not answer.", advice, ...links);
}

async function update() {
  const response = await request("status", { signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(
    () => {},
  );
  const view = response?.ok && (await response.json().catch(() => {}));
  if (view) {
    showAll(view);
    notify();
  } else if (response?.status === 403) {
    main.hidden = true;
    notify("This address has no valid key. ", element("b", "gridshift status"), " prints yours.");
  } else if (response?.status === 503) {
    notify("Waiting for a coordinator…");
  } else {
    notifyUnreachable();
  }
}

for (;;) {
  if (!document.hidden) await update();
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
}
