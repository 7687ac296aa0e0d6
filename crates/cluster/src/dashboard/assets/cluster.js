// The cluster as a whole: throughput, nodes and faults.

import { budget, bytes, duration, element, show } from "./elements.js";

const FLOWS = ["read", "sent", "spilled", "written"];
/** Leaders report in bursts, so a rate is taken over this many samples. */
const RATE_WINDOW_SAMPLES = 3;
const MIN_CHART_SPAN_S = 30;

const RESOURCES = ["memory", "scratch"];
/** With more nodes than this, each gets a cell, and only the fullest a row. */
const MAX_NODE_ROWS = 12;
const FULLEST_SHOWN = 3;
const NEARLY_FULL_SHARE = 0.9;

export function showThroughput(parent, traffic) {
  const points = traffic.slice(1).map(([age, totals], index) => {
    const [earlierAge, earlier] = traffic[Math.max(0, index + 1 - RATE_WINDOW_SAMPLES)];
    const rates = FLOWS.map((flow) => (totals[flow] - earlier[flow]) / (earlierAge - age));
    return { age, rates };
  });
  const peak = Math.max(0, ...points.flatMap((point) => point.rates));
  const span = Math.max(MIN_CHART_SPAN_S, points[0]?.age ?? 0);
  const line = (flow) =>
    points.map(
      ({ age, rates }) => `${100 - (100 * age) / span},${99 - (96 * rates[flow]) / (peak || 1)}`,
    );
  const chart = shape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img" });
  if (points.length) {
    const floor = `100,100 ${100 - (100 * points[0].age) / span},100`;
    chart.append(shape("polygon", { points: `${line(0).join(" ")} ${floor}` }));
    chart.append(
      ...FLOWS.map((name, flow) =>
        shape("polyline", { class: name, points: line(flow).join(" ") }),
      ).reverse(),
    );
  }
  const rate = (name, flow) =>
    element(
      "p",
      element("span.small.faint", element(`i.${name}`), name),
      element("b.figure", `${bytes(points.at(-1)?.rates[flow] ?? 0)}/s`),
    );
  const axis = [`${duration(span)} ago`, `peak ${bytes(peak)}/s`, "now"].map((text) =>
    element("span", text),
  );
  show(parent, [
    element("div.rates", FLOWS.map(rate)),
    chart,
    element("p.spread.small.faint", axis),
  ]);
}

function shape(tag, attributes) {
  const created = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) created.setAttribute(name, value);
  return created;
}

export function showNodes(parent, nodes, coordinator) {
  nodes = nodes.toSorted(
    (a, b) => a.host.localeCompare(b.host, "en", { numeric: true }) || a.pid - b.pid,
  );
  const heading = (text) =>
    element(
      "p.node.small.faint",
      [text, ...RESOURCES].map((word) => element("span", word)),
    );
  const rows = (some) => some.map((node) => row(node, coordinator));
  if (nodes.length <= MAX_NODE_ROWS) return show(parent, [heading("host and process"), ...rows(nodes)]);
  const fullness = (node) => Math.max(...RESOURCES.map((resource) => share(node, resource)));
  const fullest = nodes.toSorted((a, b) => fullness(b) - fullness(a)).slice(0, FULLEST_SHOWN);
  const grids = RESOURCES.flatMap((resource) => grid(nodes, resource));
  show(parent, [...grids, heading("the fullest"), ...rows(fullest)]);
}

const share = (node, resource) => node[`${resource}_used_bytes`] / (node[`${resource}_bytes`] || 1);
const colourClass = (node, resource) => (share(node, resource) >= NEARLY_FULL_SHARE ? "full" : resource);

function usage(nodes, resource) {
  const sum = (field) => budget(nodes.reduce((total, node) => total + node[field], 0));
  return `${sum(`${resource}_used_bytes`)} of ${sum(`${resource}_bytes`)}`;
}

function row(node, coordinator) {
  const gauge = (resource) => {
    const fill = element(`i.${colourClass(node, resource)}`);
    fill.style.width = `${100 * share(node, resource)}%`;
    return element(
      "div",
      element("div.bar", fill),
      element("span.faint.figure", usage([node], resource)),
    );
  };
  const role = `${node.pid}${node.id === coordinator ? " · coordinator" : ""}`;
  const name = [element("p.clipped", node.host), element("p.faint.clipped", role)];
  return element(
    "div.node.small",
    element("div", { title: `${node.id} at ${node.address}` }, name),
    RESOURCES.map(gauge),
  );
}

/** A heat map with one cell for each node. A darker cell is a fuller node. */
function grid(nodes, resource) {
  const cells = nodes.map((node) => {
    const title = `${node.host}, process ${node.pid}: ${usage([node], resource)}`;
    const cell = element(`i.${colourClass(node, resource)}`, { title });
    cell.style.setProperty("--used", `${Math.min(100, Math.round(100 * share(node, resource)))}%`);
    return cell;
  });
  const created = element("div.cells", cells);
  created.style.setProperty(
    "--columns",
    Math.max(20, 10 * Math.ceil(Math.sqrt(3 * nodes.length) / 10)),
  );
  const full = nodes.filter((node) => colourClass(node, resource) === "full").length;
  const legend =
    full > 0 && element("span.legend", element("span", element("i.full"), `${full} nearly full`));
  return [
    element("p.spread.small", element("span", `${resource}: ${usage(nodes, resource)}`), legend),
    created,
  ];
}

/** Each user's share of the threads now, and of the last hours' work. */
export function showUsers(parent, users) {
  const percent = (part) => `${Math.round(100 * part)}%`;
  const line = ({ user, now, recent }) =>
    element(
      "p.spread.small",
      element("b.clipped", user),
      element("span.faint.figure", `${percent(now)} now · ${percent(recent)} of recent work`),
    );
  show(parent, users.map(line));
}

export function showFaults(parent, faults) {
  const line = ([age, text]) =>
    element(
      "p.small",
      element("span.faint", age < 60 ? "just now" : `${Math.floor(age / 60)} min ago`),
      element("span", text),
    );
  show(parent, faults.toReversed().map(line));
}
