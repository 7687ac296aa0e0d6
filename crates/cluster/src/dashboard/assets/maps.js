// The maps of a job's committed periods.

import { element, number } from "./elements.js";

/** Colours from low to high values. They grow steadily lighter, which suits colour blindness. */
const COLOUR_RAMP = [
  [28, 37, 84],
  [44, 88, 140],
  [58, 143, 156],
  [140, 190, 150],
  [238, 214, 140],
  [253, 244, 214],
];
const COLOUR_BAR_STEPS = 128;

/** Maps are fetched one after another, which leaves the browser a connection for the status. */
let queue = Promise.resolve();

export class Gallery {
  element = element("div");
  #maps = new Map();
  #committed = 0;

  constructor(job, request) {
    this.fetch = async (path) => (await request(`maps/${job}${path}`)).json();
  }

  /** Looks for new maps, if more sub-shuffles are committed than before. */
  update(committed) {
    if (committed === this.#committed) return;
    this.#committed = committed;
    queue = queue.then(() => committed === this.#committed && this.#load()).catch(() => {});
  }

  async #load() {
    for (const map of await this.fetch("")) {
      if (this.#maps.has(map.number)) continue;
      const cells = await this.fetch(`/${map.number}`).catch(() => {});
      if (!cells) continue; // Its user has removed or damaged it.
      const valid = cells.values.filter((value) => value !== null);
      this.#maps.set(map.number, {
        ...map,
        ...cells,
        low: Math.min(...valid),
        high: Math.max(...valid),
      });
      this.#draw();
    }
  }

  /** The maps of one array share a scale and a colour bar, so that its periods can be compared. */
  #draw() {
    const maps = [...this.#maps.values()].sort((a, b) => a.number - b.number);
    const arrays = [...new Set(maps.map((map) => map.name))].flatMap((name) => {
      const periods = maps.filter((map) => map.name === name);
      const low = Math.min(...periods.map((map) => map.low));
      const high = Math.max(...periods.map((map) => map.high));
      const figures = periods.map((map) => figure(map, low, high));
      return [element("div.maps", figures), colourBar(periods[0], low, high)];
    });
    this.element.replaceChildren(...arrays);
  }
}

function figure(map, low, high) {
  const range = map.low <= map.high ? `${number(map.low)} to ${number(map.high)}` : "no values";
  const caption = [element("span.clipped", map.label), element("span.faint.figure", range)];
  return element(
    "figure",
    { title: `${map.name} ${map.label}: ${range} ${map.units ?? ""}` },
    paint(map, low, high),
    element("figcaption.spread.small", caption),
  );
}

function colourBar({ name, units }, low, high) {
  const steps = Array.from({ length: COLOUR_BAR_STEPS }, (_, step) => step);
  const bar = paint({ columns: steps.length, values: steps }, 0, steps.length - 1);
  const scale = [element("span.figure", number(low, 4)), bar, element("span.figure", number(high, 4))];
  const title = element("span.clipped", units ? `${name} (${units})` : name);
  return element("div.colour-bar.small", title, low <= high ? scale : []);
}

function paint({ columns, values }, low, high) {
  const image = new ImageData(columns, values.length / columns);
  values.forEach((value, cell) => {
    if (value === null) return;
    const height = (high > low ? (value - low) / (high - low) : 0.5) * (COLOUR_RAMP.length - 1);
    const stop = Math.min(Math.floor(height), COLOUR_RAMP.length - 2);
    const blend = (from, channel) => from + (COLOUR_RAMP[stop + 1][channel] - from) * (height - stop);
    image.data.set([...COLOUR_RAMP[stop].map(blend), 255], 4 * cell);
  });
  const canvas = element("canvas", { width: image.width, height: image.height });
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}
