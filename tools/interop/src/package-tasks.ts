// The tasks on which the browser package is tested: its README's, and each kind of value under each draft.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

/** The README's block of code in this language. */
export function readme(language: string): string {
  const text = readFileSync(new URL("../../../crates/browser/README.md", import.meta.url), "utf8");
  const block = text.split(`\`\`\`${language}\n`)[1]?.split("```")[0];
  assert(block, `the README has no ${language}`);
  return block;
}

const LONG = 20_000;

/** Each kind's first draft, its keys, two values as JavaScript, and their totals. */
const KINDS: Record<string, [number, string, string, (number | bigint)[]]> = {
  buckets: [9, "buckets = [0.5, 100]", "[0.5, 850]", [1, 0, 1]],
  labels: [9, "labels = ['ok', 'échec']", "['échec', 'échec']", [0, 2]],
  rate: [9, "rate = true", "[true, false]", [1]],
  means: [9, "mean = { max = 9 }\nlabels = ['a', 'b']", "[[1, 2n], [3, 9]]", [4, 11]],
  count: [9, "vdaf = { type = 'count' }", "[true, 1]", [2]],
  sum: [9, `vdaf = { type = 'sum', max = ${2 ** 32 - 1} }`, "[2 ** 32 - 1, 2n]", [2 ** 32 + 1]],
  histogram: [9, "vdaf = { type = 'histogram', length = 3 }", "[2, 0]", [1, 0, 1]],
  long: [
    9,
    `vdaf = { type = 'histogram', length = ${LONG} }\nmax_report_age = '6h'`,
    `[0, ${LONG - 1}]`,
    [1, ...Array(LONG - 2).fill(0), 1],
  ],
  sumvec: [
    9,
    `vdaf = { type = 'sumvec', length = 2, max = ${2n ** 60n - 1n} }`,
    "[[1, 2n ** 59n + 1n], [0, 2]]",
    [1, 2n ** 59n + 3n],
  ],
  multiproof: [9, "vdaf = { type = 'multiproof-sumvec', length = 2, max = 7 }", "[[1, 7], [0, 5]]", [1, 12]],
  multihot: [18, "vdaf = { type = 'multihot', length = 2, max_weight = 2 }", "[[1, 0], [1, 1]]", [2, 1]],
  budget: [18, "vdaf = { type = 'l1-bound-sum', length = 2, max = 7 }", "[[3, 4], [0, 5]]", [3, 9]],
  ping: [
    18,
    "metric = [{ name = 'load', buckets = [100] }, { name = 'errors', labels = ['a', 'b'], mean = { max = 9 } }]",
    "[{ load: 850.5, errors: { b: 2n, a: undefined } }, { load: null, errors: [1, 9] }]",
    [0, 1, 1, 1, 11],
  ],
};

export const cases = Object.entries(KINDS).flatMap(([kind, [first, keys, values, totals]]) =>
  [9, 18, 21]
    .filter((dap) => dap >= first)
    .map((dap) => ({ name: `${kind}-${dap}`, dap, keys, values, totals })),
);

/** Tests of faults each have a task. */
const others = ["tabs", "offline", "no-network", "proxy", "old-file", "cleared", "keys"].map((name) => ({
  name,
  dap: 18,
  keys: "mean = { max = 1000 }",
}));

const sliced = {
  name: "sliced",
  dap: 18,
  keys: "rate = true\npublic_by = { os = ['mac'], country = ['Perú', 'other'] }",
};

const recorded = {
  name: "recorded",
  dap: 18,
  keys: `max_report_age = '6h'\npublic_by = { os = ['mac'] }
metric = [{ name = 'n', mean = { max = 99 } }, { name = 'errors', labels = ['a'], mean = { max = 9 } }, { name = 'load', buckets = [9] }]`,
};

/** These tests date values in buckets that have ended, and the Leader lets a clock be only five minutes slow. */
const precisionOf = (name: string) => (["tabs", "offline", "recorded"].includes(name) ? "1m" : "1h");

export const taskFile = [...cases, ...others, sliced, recorded]
  .map(
    ({ name, dap, keys }) =>
      `[[task]]\nname = '${name}'\ndap = ${dap}\n${keys}\ntime_precision = '${precisionOf(name)}'\nmin_batch_size = 2`,
  )
  .concat(readme("toml"))
  .join("\n");
