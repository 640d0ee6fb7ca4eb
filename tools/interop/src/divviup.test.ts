// Uploads with @divviup/dap to the clusters that run.sh has started, and collects with `splitsum collect`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DAPError, type ReportOptions, Task } from "@divviup/dap";
import { collect, parameters } from "./local.js";

interface Sender<Measurement> {
  sendMeasurement(measurement: Measurement, options: ReportOptions): Promise<void>;
}

// Only an hour that has ended can be collected.
const timestamp = new Date(Date.now() - 2 * 3600 * 1000);
const installs = range(25);

function range(length: number): number[] {
  return Array.from({ length }, (_, index) => index);
}

function sum(values: number[]): number {
  return values.reduce((total, value) => total + value, 0);
}

function refusedAs(shortType: string) {
  return (error: unknown) => error instanceof DAPError && error.shortType === shortType;
}

/** Uploads, demands the exact totals, and then that the closed hour takes no more reports. */
async function check<M>(name: string, task: Sender<M>, measure: (install: number) => M, totals: number[]) {
  for (const install of installs) {
    await task.sendMeasurement(measure(install), { timestamp });
  }
  assert.deepEqual(collect(name, "--at", timestamp.toISOString()), [installs.length, totals]);
  await assert.rejects(task.sendMeasurement(measure(0), { timestamp }), refusedAs("reportRejected"));
}

test("a count is exact", async () => {
  const task = new Task({ type: "count", ...parameters("count") });
  const measure = (install: number) => install % 3 === 0;
  await check("count", task, measure, [installs.filter(measure).length]);
});

test("a sum is exact", async () => {
  const task = new Task({ type: "sum", bits: 10, ...parameters("sum") });
  const measure = (install: number) => 1023 - install * install;
  await check("sum", task, measure, [sum(installs.map(measure))]);
});

test("a vector of counters is exact", async () => {
  const task = new Task({ type: "sumVec", bits: 8, length: 8, chunkLength: 10, ...parameters("errors") });
  const counter = (install: number, index: number) => (255 + install * index * 7) % 256;
  const totals = range(8).map((index) => sum(installs.map((install) => counter(install, index))));
  await check("errors", task, (install) => range(8).map((index) => counter(install, index)), totals);
});

test("a histogram is exact", async () => {
  const task = new Task({ type: "histogram", length: 32, chunkLength: 6, ...parameters("page-load") });
  const measure = (install: number) => (install * install + 31) % 32;
  const totals = range(32).map((bucket) => installs.filter((install) => measure(install) === bucket).length);
  await check("page-load", task, measure, totals);
});

test("the client can read the problem for an unknown task", async () => {
  const task = new Task({ type: "count", ...parameters("count"), id: "A".repeat(43) });
  await assert.rejects(task.sendMeasurement(true), refusedAs("unrecognizedTask"));
});
