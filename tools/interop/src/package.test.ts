// The browser package, as it is installed in $SITE, in the browser that $ENGINE names.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { test } from "node:test";
import { eventually, local, localDir, rotateKeys, splitsumAside } from "./local.js";
import { cases, readme } from "./package-tasks.js";
import { type Tab, withTabs } from "./tabs.js";

const MEDIA: Record<string, string> = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".wasm": "application/wasm",
};

/** What the tests' scripts share, under the policy that the README asks for. */
const PAGE = `<!doctype html>
<meta http-equiv="Content-Security-Policy" content="script-src 'self' 'unsafe-inline' 'wasm-unsafe-eval';
  connect-src 'self' ${local.leader.url} ${local.helper.url}">
<script>
  var [realFetch, realNow] = [fetch.bind(window), Date.now];
  var setClockBack = (hours) => { Date.now = () => realNow() - hours * 3600_000; };
  var stopClockAt = (ms) => { Date.now = () => ms; };
  var isOnline = true;
  Object.defineProperty(navigator, "onLine", { get: () => isOnline });
  var setOnline = (is) => { [isOnline, fetch] = [is, is ? realFetch : () => Promise.reject(new TypeError())]; };
  var time = new Date(Date.now() - 2 * 3600_000);
  var fileOf = async (name) => (await realFetch(name + ".task.json")).text();
  var openFile = async (...given) => (await import("/node_modules/splitsum/dist/index.js")).Outbox.open(...given);
  var outboxOf = async (name, options) => openFile(await fileOf(name), options);
  var recorderOf = async (name, options) =>
    (await import("/node_modules/splitsum/dist/index.js")).Recorder.open(await fileOf(name), { startsEnabled: true, ...options });
  var onUpload = (upload) => { fetch = (url, init) => (init.body ? upload : realFetch)(url, init); };
</script>`;

/** The count and totals of a task's last hours. They are compared as text, since JSON's numbers would be rounded. */
async function assertCollected(task: string, count: number, totals: (number | bigint)[]) {
  const { stdout } = await splitsumAside(
    "collect",
    task,
    "--dir",
    localDir,
    "--last",
    "5h",
    "--timeout",
    "90s",
    "--json",
  );
  const found = /"totals":\[(.*?)\]/.exec(stdout.replaceAll(/\s/g, ""))?.[1];
  assert.deepEqual([task, JSON.parse(stdout).count, found], [task, count, totals.join()]);
}

const DONE = { state: "done" };

const TESTS: Record<string, (open: (page?: string) => Promise<Tab>) => Promise<void>> = {
  async "the README's example counts both values"(open) {
    const tab = await open("example.html");
    await eventually(async () => assert.equal(await tab.run("return document.body.textContent"), "done"));
    await assertCollected("page-load", 2, [0, 0, 0, 1, 0, 0, 0, 0, 1, 0, 0, 0]);
  },

  async "every kind of value gives its totals under every draft"(open) {
    const tab = await open();
    for (const { name, values } of cases) {
      const [ids, ...rest] = (await tab.run(`
        const [outbox, ids, outcomes] = [await outboxOf("${name}"), [], []];
        for (const value of ${values}) ids.push(await outbox.record(value, { time }));
        return [ids, await outbox.queued(), await outbox.flush((it) => outcomes.push(it)), outcomes, await outbox.queued()];
      `)) as [string[]];
      assert.deepEqual([name, ...rest], [name, ids, DONE, ids.map((id) => ({ id })), []]);
    }
    await Promise.all(cases.map(({ name, totals }) => assertCollected(name, 2, totals)));
  },

  async "values go to their slices, and a later outbox sends them all"(open) {
    const tab = await open();
    const found = await tab.run(`
      const outbox = await outboxOf("sliced");
      for (const [value, country] of [[true, "Perú"], [true, "Peru\\u0301"], [false, "FR"], [true, "US"]])
        await outbox.record(value, { publicBy: { os: "mac", country }, time });
      const unlisted = await outbox.record(true, { publicBy: { os: "linux", country: "Perú" } });
      const later = await outboxOf("sliced");
      return [unlisted === undefined, (await later.queued()).length, await later.flush(), await later.queued()];
    `);
    assert.deepEqual(found, [true, 4, DONE, []]);
    await assertCollected("sliced::country=Perú", 2, [2]);
    await assertCollected("sliced::country=other", 2, [1]);
  },

  async "a recorder's tabs send one ping a bucket, which counts once if its tab is closed"(open) {
    const [first, second] = [await open(), await open()];
    // Each step runs at the very end of a past bucket, when its ping is sure to be due.
    const start = Math.floor(Date.now() / 60_000 - 2) * 60_000 - 1;
    const at = (step: number) => `stopClockAt(${start + step * 60_000});`;
    const opening = `window.app = await recorderOf("recorded", { publicBy: { os: "mac" }, headers: { "x-app": "ours" } });`;
    const whileOff = `${at(0)} ${opening} app.add("n", 50); await app.save(); await app.setEnabled(false);
      ${opening} const found = [app.isEnabled(), await app.tick()]; await app.setEnabled(true); return found`;
    assert.deepEqual(await first.run(whileOff), [false, { state: "disabled" }]);
    const recording = `${at(0)} ${opening} app.add("n", 3); app.add("errors", 5n, "a"); app.sample("load", 850);
      for (const bad of [NaN, -1, "x", {}, [[]], Symbol(), new Date(), { get a() { throw 1; } }])
        for (const name of ["n", "load", "other", 5, undefined]) for (const verb of ["add", "sample", "set"]) app[verb](name, bad);
      return [(await app.tick()).state, (await app.tick()).state].join()`;
    // The unknown name is told once.
    for (const tab of [first, second]) assert.equal(await tab.run(recording), "lost,waiting");

    await first.run(`${at(1)}
      onUpload((url, init) => realFetch(url, init).then(() => new Promise(() => window.header = init.headers.get("x-app"))));
      app.tick();`);
    await eventually(async () => assert.equal(await first.run("return window.header"), "ours"));
    assert.deepEqual(await second.run(`${at(1)} app.add("n"); return app.tick()`), { state: "busy" });
    await first.close();
    await eventually(async () => assert.deepEqual(await second.run("return app.tick()"), { state: "sent" }));
    assert.equal(await second.run("return (await app.tick()).state"), "waiting");
    assert.deepEqual(await second.run(`${at(2)} return app.tick()`), { state: "sent" });
    await assertCollected("recorded::os=mac", 2, [7, 9, 0, 1, 1]);
  },

  async "recorders of one name in two folders each have a switch of their own"(open) {
    const script = `const inFolder = (folder) => recorderOf("recorded", { publicBy: { os: "mac" }, folder });
      await (await inFolder("a")).setEnabled(false);
      return [(await inFolder("a")).isEnabled(), (await inFolder("b")).isEnabled()]`;
    assert.deepEqual(await (await open()).run(script), [false, true]);
  },

  async "a recorder that starts off is off again once the site's data is cleared"(open) {
    const script = `const start = () => recorderOf("recorded", { publicBy: { os: "mac" }, folder: "c", startsEnabled: false });
      const seen = [(await start()).isEnabled()];
      await (await start()).setEnabled(true);
      seen.push((await start()).isEnabled());
      const { name } = (await indexedDB.databases()).find((it) => it.name.endsWith("/c"));
      await new Promise((go) => (indexedDB.deleteDatabase(name).onsuccess = go));
      return [...seen, (await start()).isEnabled()]`;
    assert.deepEqual(await (await open()).run(script), [false, true, false]);
  },

  async "a page that is left saves what its handlers record, unless it has missed an opt-out"(open) {
    const script = `const start = () => recorderOf("recorded", { publicBy: { os: "mac" }, folder: "d" });
      const [app, other] = [await start(), await start()];
      addEventListener("pagehide", () => app.add("n"));
      const leave = async () => {
        dispatchEvent(new Event("pagehide"));
        await undefined;
        return Object.keys(localStorage).filter((key) => key.includes('/d"/values-')).length;
      };
      const kept = await leave();
      await other.setEnabled(false);
      app.add("n");
      return [kept, await leave()]`;
    assert.deepEqual(await (await open()).run(script), [1, 0]);
  },

  async "what does not fit is refused with its cause, and is not stored"(open) {
    const tab = await open();
    for (const [name, call, cause] of [
      ["page-load", "outbox.record(-1, { by: { branch: 'control' } })", /^RangeError.*below 0/],
      ["page-load", "outbox.record(NaN, { by: { branch: 'control' } })", /not a finite number/],
      ["page-load", "outbox.record('850', { by: { branch: 'control' } })", /takes one number/],
      ["page-load", "outbox.record(1, { by: { branch: 'other' } })", /unknown branch/],
      ["page-load", "outbox.record(1, { by: { branch: 1 } })", /a string for each dimension/],
      ["page-load", "outbox.record(1)", /no branch is given/],
      ["sliced", "outbox.record(true)", /one label for each of country, os/],
      ["labels-9", "outbox.record('other')", /unknown label/],
      ["means-18", "outbox.record([1, 10])", /max, 9/],
      ["means-18", "outbox.record([1, 0.5])", /whole numbers/],
      ["means-18", "outbox.record({ a: 1, b: 2 })", /has no metrics/],
      ["ping-18", "outbox.record(850)", /by the names of its metrics/],
      ["ping-18", "outbox.record({ lode: 850 })", /^RangeError.*unknown metric "lode"/],
      ["ping-18", "outbox.record({ errors: { a: 10 } })", /"errors": .* max, 9/],
      ["ping-18", "outbox.record(Promise.resolve({ load: 850 }))", /a value is a number/],
      ["sum-21", "outbox.record(undefined)", /a value is a number/],
      ["sum-21", "outbox.record(-1n)", /a value is a number/],
      ["sum-21", "outbox.record(2n ** 64n)", /a value is a number/],
      ["sum-21", "outbox.record(1, { time: Date.now() })", /not a Date/],
      ["sum-21", "outbox.record(1, time)", /only by and time/],
      ["sum-21", "outbox.record(1, { timestamp: time })", /only by and time/],
      ["sum-21", "outboxOf('sum-21', { max_bytes: 10 })", /only maxBytes and patienceMs/],
      ["sum-21", "outbox.flush(new Event('online'))", /only a function/],
      ["histogram-18", "outbox.record(2 ** 32)", /bucket/],
      ["sum-9", "(await outboxOf('sum-9', { maxBytes: 10 })).record(1)", /^QuotaExceededError.*full/],
      ["sum-9", "outboxOf('sum-9', { maxBytes: NaN })", /maxBytes/],
      ["sum-9", "outboxOf('sum-9', { headers: new Headers({ a: 'b' }) })", /headers is not an object/],
      ["sum-9", "outboxOf('sum-9', { headers: { 'Content-Type': 'b' } })", /the client's own/],
      ["sum-9", "recorderOf('sum-9')", /^RangeError.*no ping/],
      ["sum-9", "recorderOf('recorded', { startsEnabled: undefined })", /^RangeError.*give startsEnabled/],
      ["sum-9", "recorderOf('recorded')", /one label for each of os/],
      ["sum-9", "openFile('<html>')", /not a task's public file/],
      [
        "sum-9",
        "openFile(JSON.stringify({ ...JSON.parse(await fileOf('sum-9')), min_batch_size: 9 }))",
        /other parameters/,
      ],
    ] as const) {
      const [error, queued] = (await tab.run(`
        const outbox = await outboxOf("${name}");
        return [await ${call}.catch(String), await outbox.queued()];
      `)) as [string, string[]];
      assert.match(error, cause);
      assert.deepEqual(queued, []);
    }
  },

  async "a task's file may begin with a byte order mark"(open) {
    const tab = await open();
    const opened = `await openFile(String.fromCharCode(0xfeff) + (await fileOf("sum-9")))`;
    assert.deepEqual(await tab.run(`return (${opened}).queued()`), []);
  },

  async "a tab that is closed during its upload leaves the same IDs and date to another"(open) {
    const [first, second] = [await open(), await open()];
    const recordMany = `window.outbox = await outboxOf("tabs");
      window.recorded = Promise.all(Array.from({ length: 50 }, () => outbox.record(1)));`;
    // A report starts with its ID and its time.
    const noteStart = "window.start ??= [...init.body.subarray(0, 24)]";
    await first.run(recordMany);
    await second.run(recordMany);
    await first.run(`
      await recorded;
      setClockBack(3 / 60);
      onUpload((url, init) => realFetch(url, init).then(() => new Promise(() => ${noteStart})));
      outbox.flush();
    `);
    await eventually(async () => assert(await first.run("return window.start")));
    const start = await first.run("return start");
    assert.deepEqual(await second.run("await recorded; return outbox.flush()"), { state: "busy" });
    await first.close();

    await second.run(`
      setClockBack(2 / 60);
      onUpload(async (url, init) => {
        ${noteStart};
        window.duringFlush ??= await outbox.record(1000);
        return realFetch(url, init);
      });
    `);
    await eventually(async () => assert.deepEqual(await second.run("return outbox.flush()"), DONE));
    const after = await second.run("return [start, (await outbox.queued()).length, await outbox.flush()]");
    assert.deepEqual(after, [start, 1, DONE]);
    await assertCollected("tabs", 101, [1100]);
  },

  async "a value is not dated while the Leader is out of reach"(open) {
    const tab = await open();
    // The browser has then seen both keys.
    await tab.run(
      `window.outbox = await outboxOf("offline"); await outbox.record(1, { time }); await outbox.flush()`,
    );
    for (const { pid } of local.leader.nodes) process.kill(pid, "SIGSTOP");
    const [failed, paused] = (await tab
      .run(`
        setClockBack(24 * 365);
        await outbox.record(2);
        return [await (await outboxOf("offline", { patienceMs: 0 })).flush(), await outbox.flush()];
      `)
      .finally(() => local.leader.nodes.map(({ pid }) => process.kill(pid, "SIGCONT")))) as [
      { until: string; cause: string },
      object,
    ];
    assert.match(failed.cause, /cannot get the Leader's key.*no response within/);
    assert.deepEqual(paused, { state: "paused", until: failed.until });
    assert.deepEqual(await tab.run("setClockBack(2 / 60); return outbox.flush()"), DONE);
    await assertCollected("offline", 2, [3]);
  },

  async "flushes that fail with no network do not delay the one at its return"(open) {
    const tab = await open();
    const flushes = await tab.run(`
      const outbox = await outboxOf("no-network", { patienceMs: 0 });
      for (const value of [1, 2]) await outbox.record(value, { time });
      setOnline(false);
      const { state } = await outbox.flush();
      setOnline(true);
      return [state, await (await outboxOf("no-network")).flush()];
    `);
    assert.deepEqual(flushes, ["paused", DONE]);
    await assertCollected("no-network", 2, [3]);
  },

  async "only the Leader's own word removes a value, and its refusal reaches the caller"(open) {
    const tab = await open();
    const cause = await tab.run(`
      const outbox = await outboxOf("proxy", { patienceMs: 100 });
      for (const value of [1, 2]) await outbox.record(value, { time });
      onUpload(async () => new Response());
      setClockBack(1);
      return (await outbox.flush()).cause;
    `);
    assert.match(String(cause), /without the Leader's receipt/);
    await tab.run(`window.outbox = await outboxOf("proxy"); onUpload(realFetch); setClockBack(0)`);
    assert.deepEqual(await tab.run("return outbox.flush()"), DONE);
    await assertCollected("proxy", 2, [3]);

    const [thrown, refusal, queued] = (await tab.run(`
      await outbox.record(4, { time });
      const results = [await outbox.flush(() => { throw "not noted"; }).catch(String)];
      await outbox.flush(({ refusal }) => results.push(refusal));
      return [...results, await outbox.queued()];
    `)) as unknown[];
    assert.deepEqual([thrown, queued], ["not noted", []]);
    assert.match(String(refusal), /batch is closed/);
  },

  async "the Leader's word is needed even if the task's file does not name its software"(open) {
    const tab = await open();
    const [software, cause] = (await tab.run(`
      const { leader_software, ...file } = JSON.parse(await fileOf("old-file"));
      const outbox = await openFile(JSON.stringify(file), { patienceMs: 100 });
      await outbox.record(1, { time });
      onUpload(async () => new Response());
      return [leader_software, (await outbox.flush()).cause];
    `)) as unknown[];
    assert.equal(software, "splitsum");
    assert.match(String(cause), /without the Leader's receipt/);
  },

  async "an outbox whose database is deleted starts afresh"(open) {
    const tab = await open();
    const [id, queued] = (await tab.run(`
      const outbox = await outboxOf("cleared");
      await outbox.record(1);
      const deletion = indexedDB.deleteDatabase("splitsum/" + JSON.parse(await fileOf("cleared")).id);
      await new Promise((onsuccess, onblocked) => Object.assign(deletion, { onsuccess, onblocked }));
      return [await outbox.record(2), await outbox.queued()];
    `)) as unknown[];
    assert.deepEqual(queued, [id]);
  },

  async "a worker sends what a page recorded under older keys"(open) {
    const tab = await open();
    await tab.run(`
      const outbox = await outboxOf("keys");
      await outbox.record(1, { time });
      await outbox.flush();
      await outbox.record(2, { time });
    `);
    await rotateKeys();
    const flush = await tab.run(`
      const worker = new Worker("worker.js", { type: "module" });
      return new Promise((resolve) => { worker.onmessage = worker.onerror = (event) => resolve(event.data); });
    `);
    assert.deepEqual(flush, DONE);
    await assertCollected("keys", 2, [3]);
  },
};

const WORKER = `import { Outbox } from "/node_modules/splitsum/dist/index.js";
  postMessage(await (await Outbox.open(await (await fetch("keys.task.json")).text())).flush());`;

test(`the browser package in ${process.env.ENGINE}`, async (t) => {
  const folder = process.env.SITE;
  assert(folder, "start this through tools/package/browser.sh");
  cpSync(join(localDir, "leader/tasks"), folder, { recursive: true });
  const files = { "example.html": readme("html"), "test.html": PAGE, "worker.js": WORKER };
  for (const [name, text] of Object.entries(files)) writeFileSync(join(folder, name), text);
  const site = createServer(({ url = "" }, reply) => {
    readFile(join(folder, url)).then(
      (file) => reply.setHeader("content-type", MEDIA[extname(url)] ?? "application/json").end(file),
      () => reply.writeHead(404).end(),
    );
  }).listen(0, "127.0.0.1");
  t.after(() => site.close());
  await once(site, "listening");
  const origin = `http://127.0.0.1:${(site.address() as AddressInfo).port}`;

  await withTabs(async (open) => {
    for (const [name, body] of Object.entries(TESTS)) {
      await t.test(name, () => body((page = "test.html") => open(`${origin}/${page}`)));
    }
  });
});
