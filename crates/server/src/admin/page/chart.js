// Charts in SVG. A series' name is also its class, which gives it its colour.

import { html, svg } from "./dom.js";
import { count, utc } from "./format.js";

const [HEIGHT, LEFT, TOP, BOTTOM] = [170, 44, 8, 148];
const TICK_WIDTH = 110;
/** The time between two samples. */
const STEP_SECS = 5;

/** The axes for `width` pixels, the times from `start` to `end`, and values up to `most`.
 * @param {number} width @param {number} start @param {number} end @param {number} most @param {number} unit */
function frame(width, start, end, most, unit) {
  const quarter = Math.max(most / 4, 1);
  const power = 10 ** Math.floor(Math.log10(quarter));
  const step = power * ([1, 2, 5].find((factor) => factor * power >= quarter) ?? 10);
  const steps = Math.max(Math.ceil(most / step), 1);
  const x = (/** @type {number} */ time) => LEFT + ((time - start) / (end - start)) * (width - LEFT);
  const y = (/** @type {number} */ value) => BOTTOM - (value / (steps * step)) * (BOTTOM - TOP);
  const root = svg("svg", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img" });
  for (let value = 0; value <= steps * step; value += step) {
    const label = value.toLocaleString("en", { notation: "compact" });
    root.append(
      svg("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
      svg("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, label),
    );
  }
  const gap = unit * Math.ceil((end - start) / unit / Math.max((width - LEFT) / TICK_WIDTH, 1));
  const [from, to] = gap >= 86400 ? [5, 10] : [11, gap % 60 ? 19 : 16];
  for (let time = Math.ceil(start / gap) * gap; x(time) < width - 16; time += gap) {
    root.append(
      svg("text", { x: x(time), y: HEIGHT - 5, "text-anchor": "middle" }, utc(time).slice(from, to)),
    );
  }
  return { root, x, y };
}

/** @param {Element} root @param {string[]} names */
function withLegend(root, names) {
  root.setAttribute("aria-label", `A chart of ${names.join(", ")} over time`);
  return [root, html("p", "legend", ...names.map((name) => html("span", name, name)))];
}

/** A line for each of `names`, over the samples' span or the last two minutes. It breaks where a value is null.
 * A time for which some node has no sample is shaded as a gap, and what the others counted is dotted.
 * @template {string} Name @param {number} width @param {({time: number, isWhole: boolean} & Record<Name, number | null>)[]} samples
 * @param {Name[]} names */
export function lines(width, samples, names) {
  const [first, last] = [samples[0], samples.at(-1)];
  if (!first || !last) return [html("p", "note", "The first sample is being taken.")];
  const most = Math.max(...samples.flatMap((sample) => names.map((name) => sample[name] ?? 0)));
  const { root, x, y } = frame(width, Math.min(first.time, last.time - 120), last.time, most, 60);
  const whole = samples.filter((sample) => sample.isWhole);
  const edges = [first, ...whole, last];
  const gaps = edges.flatMap((to, at) => {
    const from = edges[at - 1] ?? to;
    if (to.time - from.time <= (from.isWhole && to.isWhole ? STEP_SECS : 0)) return [];
    return svg("rect", {
      class: "gap",
      x: x(from.time),
      width: x(to.time) - x(from.time),
      y: TOP,
      height: BOTTOM - TOP,
    });
  });
  root.prepend(svg("g", {}, ...gaps));
  const path = (/** @type {typeof samples} */ points, /** @type {Name} */ name) => {
    const steps = points.map((sample, at) => {
      const [value, before] = [sample[name], points[at - 1]];
      if (value === null) return "";
      const point = `${x(sample.time)},${y(value)}`;
      const isJoined = before && before[name] !== null && sample.time - before.time <= STEP_SECS;
      return isJoined ? `L${point}` : `M${point}L${point}`;
    });
    return steps.join("");
  };
  for (const name of names) {
    // That the others counted nothing does not show that nothing happened.
    const known = samples.filter((sample) => sample.isWhole || sample[name]);
    if (whole.length < known.length)
      root.append(svg("path", { class: `${name} partial`, d: path(known, name) }));
    root.append(svg("path", { class: `${name} whole`, d: path(whole, name) }));
  }
  const note = html(
    "p",
    "note",
    "Shaded: a gap in some node's figures, as after a reboot. Dots show only what the others counted.",
  );
  return [...withLegend(root, names), ...(gaps.length ? [note] : [])];
}

/** A stacked bar for each row, among the last 48 buckets of `secs` seconds.
 * @template {string} Name @param {number} width @param {({start: number} & Record<Name, number>)[]} rows
 * @param {Name[]} names @param {number} secs */
export function bars(width, rows, names, secs) {
  const end = Math.max(...rows.map((row) => row.start)) + secs;
  const shown = rows.filter((row) => row.start >= end - 48 * secs);
  const start = Math.min(end - 12 * secs, ...shown.map((row) => row.start));
  const most = Math.max(...shown.map((row) => names.reduce((sum, name) => sum + row[name], 0)));
  const { root, x, y } = frame(width, start, end, most, secs);
  const slot = x(start + secs) - x(start);
  for (const row of shown) {
    let below = 0;
    for (const name of names) {
      const [top, bottom] = [y(below + row[name]), y(below)];
      const shape = {
        class: name,
        x: x(row.start) + slot / 10,
        width: slot * 0.8,
        y: top,
        height: bottom - top,
      };
      root.append(svg("rect", shape, svg("title", {}, `${utc(row.start)}: ${count(row[name])} ${name}`)));
      below += row[name];
    }
  }
  return withLegend(root, names);
}
