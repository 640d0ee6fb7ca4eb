// A page on another origin uploads with the unmodified browser build of @divviup/dap, while keys rotate.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import type { Task } from "@divviup/dap";
import type { Page } from "playwright-core";
import { launch } from "./chromium.js";
import { collect, eventually, keyId, local, parameters, rotateKeys } from "./local.js";

/** The library's own record of the keys that it fetched. */
type Keys = { aggregators: { hpkeConfigList: { configs: [{ id: number }] } }[] };
declare const divviup: { dap: { Task: typeof Task } };
declare const task: Keys & { sendMeasurement(value: number): Promise<void> };

const spec = { type: "sum", bits: 10, ...parameters("browser") } as const;
const library = readFileSync("node_modules/@divviup/dap/dist/browser.js");
const keyIds = (position: 0 | 1) =>
  [local.leader, local.helper].map(({ profile }) => keyId(profile, position));

/** Loads the page anew, so the library holds no key, though the browser's cache may. */
async function visit(page: Page, url: string) {
  await page.goto(url);
  await page.evaluate((spec) => void Object.assign(globalThis, { task: new divviup.dap.Task(spec) }), spec);
}

/** Uploads, and returns the IDs of the Leader's and the Helper's keys that it used. */
function upload(page: Page, value: number) {
  return page.evaluate(async (value) => {
    await task.sendMeasurement(value);
    return task.aggregators.map((aggregator) => aggregator.hpkeConfigList.configs[0].id);
  }, value);
}

test("a page on another origin loses no report to a change of keys", async (t) => {
  const site = createServer((request, reply) => {
    const isScript = request.url === "/dap.js";
    reply.setHeader("content-type", isScript ? "text/javascript" : "text/html");
    reply.end(isScript ? library : '<!doctype html><script src="/dap.js"></script>');
  }).listen(0, "127.0.0.1");
  await once(site, "listening");
  const [url, browser] = [`http://127.0.0.1:${(site.address() as AddressInfo).port}/`, await launch()];
  t.after(() => browser.close().finally(() => site.close()));
  const [page, statuses] = [await browser.newPage(), [] as number[]];
  page.on("response", (reply) => reply.request().method() === "PUT" && statuses.push(reply.status()));
  const edge = () => 2 * Math.floor(Date.now() / 2000);
  const start = edge();

  await visit(page, url);
  assert.deepEqual(await upload(page, 1), keyIds(0));
  await rotateKeys();
  assert.deepEqual(await upload(page, 2), keyIds(0), "an open page goes on with the retired keys");
  await visit(page, url);
  assert.deepEqual(await upload(page, 4), keyIds(0), "so does a new page, from the browser's cache");

  // The Leader refuses a closed key and an unknown one alike, so the page is given an unknown one.
  // By the time that a key is closed, the cache, good for a day, has run out.
  await page.evaluate(() => {
    for (const { hpkeConfigList } of task.aggregators.slice(0, 1)) hpkeConfigList.configs[0].id ^= 0x80;
  });
  await (await page.context().newCDPSession(page)).send("Network.clearBrowserCache");
  assert.deepEqual(await upload(page, 8), keyIds(1), "the library fetches the new keys, and sends again");

  await eventually(() => assert.deepEqual(statuses, [200, 200, 200, 400, 200]));
  assert.deepEqual(collect("browser", "--from", String(start), "--to", String(edge() + 2)), [4, [15]]);
});
