// Firefox's own DAP sender uploads to the stock DAP-09 tasks with pinned keys, while both operators rotate theirs,
// and then through a relay.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Run, trust, withFirefox } from "./firefox.js";
import { collect, eventually, local, localDir, parameters, rotateKeys, splitsum } from "./local.js";
import { withRelay } from "./relay.js";

const HOUR_SECS = 3600;
/** Three rounds of these reach the stock minimum of 10,000. */
const REPORTS_A_ROUND = 3400;
const hourOf = (ms: number) => HOUR_SECS * Math.floor(ms / 1000 / HOUR_SECS);
const pastHour = hourOf(Date.now()) - 2 * HOUR_SECS;

/** A stock task, and what Firefox has been asked to send to it for `pastHour`. */
class Truth {
  count = 0;
  readonly totals: number[];
  readonly definition: object;

  constructor(
    readonly name: string,
    length: number,
    private readonly measure: (serial: number) => number | number[],
  ) {
    this.totals = Array(length).fill(0);
    this.definition = JSON.parse(splitsum("firefox", name, "--dir", localDir, "--json")).task;
  }

  draw() {
    const measurement = this.measure(this.count++);
    this.totals.forEach((total, at) => {
      const addend = Array.isArray(measurement) ? measurement[at] : measurement === at;
      this.totals[at] = total + Number(addend);
    });
    return measurement;
  }
}

const tasks = [
  new Truth("page-load-09", 32, (serial) => (serial * serial + (serial % 7)) % 32),
  new Truth("errors-09", 8, (serial) => Array.from({ length: 8 }, (_, at) => (serial * (at + 1)) % 256)),
];

interface Relay {
  url: string;
  key: number[];
}

/** Fails unless every upload gets 200. */
async function send(run: Run, task: object, measurements: unknown[], relay?: Relay) {
  const body = `
    const { DAPSender } = ChromeUtils.importESModule("resource://gre/modules/DAPSender.sys.mjs");
    const options = input.relay && { ohttp_relay: input.relay.url, ohttp_hpke: new Uint8Array(input.relay.key) };
    const sendAll = async () => {
      while (input.measurements.length) {
        await DAPSender.sendDAPMeasurement(input.task, input.measurements.pop(), options);
      }
    };
    await Promise.all(Array.from({ length: 32 }, sendAll));`;
  await run(body, { task, measurements, relay });
}

/** For each task, uploads one report as of now, and many for an hour that can be collected. */
async function round(run: Run) {
  for (const task of tasks) {
    const measurements = Array.from({ length: REPORTS_A_ROUND }, () => task.draw());
    await send(run, task.definition, measurements.slice(0, 1));
    // Firefox rounds the time down to a multiple of the precision, and the only multiple of this one is itself.
    await send(run, { ...task.definition, time_precision: pastHour }, measurements);
  }
}

/** One node takes all uploads, and Firefox has only six connections to it unless it is allowed more. */
const MORE_CONNECTIONS = 'user_pref("network.http.max-persistent-connections-per-server", 32);';
const pinCurrentKeys = () => splitsum("firefox", "page-load-09", "--dir", localDir) + MORE_CONNECTIONS;

test("Firefox loses no report to a change of keys, and its totals are exact", async () => {
  const oldPins = pinCurrentKeys();
  // The URL as the task publishes it, with a slash at its end, to which Firefox adds another.
  const publishedUrl = `user_pref("toolkit.telemetry.dap.leader.url", "${parameters("page-load-09").leader}");`;
  await withFirefox(oldPins + publishedUrl, async (run) => {
    await trust(run, local.leader.ca);
    await round(run);
    await rotateKeys();
    await round(run);
  });

  const newPins = pinCurrentKeys();
  const keys = (pins: string) => pins.split("\n").filter((line) => line.includes(".hpke"));
  assert.equal(new Set([...keys(oldPins), ...keys(newPins)]).size, 4);
  await withFirefox(newPins, async (run) => {
    await trust(run, local.leader.ca);
    await round(run);
  });

  for (const { name, count, totals } of tasks) {
    await eventually(() => {
      const buckets = JSON.parse(splitsum("ledger", name, "--profile", local.leader.profile, "--json"));
      const sum = (key: string) => buckets.reduce((sum: number, row: never) => sum + row[key], 0);
      assert.deepEqual([sum("aggregated"), sum("stored") - sum("duplicate")], [count + 3, count + 3]);
    });
    assert.deepEqual(collect(name, "--at", String(pastHour)), [count, totals]);
  }
});

test("Firefox's totals are exact through a relay, without its ever reaching the Leader", async () => {
  const task = new Truth("page-load-09", 32, (serial) => (serial * 5) % 31);
  const measurements = Array.from({ length: 3 * REPORTS_A_ROUND }, () => task.draw());
  const hour = pastHour - HOUR_SECS;
  const keys = await (await fetch(`${local.leader.url}.well-known/ohttp-gateway`)).arrayBuffer();
  const key = [...new Uint8Array(keys).subarray(2)];
  // This Firefox does not trust the Leader's authority, so a direct upload would fail.
  const relayed = await withRelay((url) =>
    withFirefox(pinCurrentKeys(), (run) =>
      send(run, { ...task.definition, time_precision: hour }, measurements, { url, key }),
    ),
  );
  assert.equal(relayed, task.count);
  assert.deepEqual(collect(task.name, "--at", String(hour)), [task.count, task.totals]);
});
