// A Leader with 1,000 tasks, as its operator sees it through a node's restart and the Helper's outage.

import assert from "node:assert/strict";
import { readFileSync, rmSync } from "node:fs";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { eventually, local, localDir, splitsum, splitsumAside } from "./local.js";
import { choose, open, photograph, shows, signIn } from "./status-page.js";

const profile = ["--profile", local.leader.profile];
const { page, token, faults } = await open(local.leader);
await signIn(page, token);

async function refreshed() {
  const before = await page.locator("#updated").innerText();
  await eventually(async () => assert.notEqual(await page.locator("#updated").innerText(), before));
}

const metrics = () =>
  Promise.all(
    local.leader.nodes.map(async (node) => (await fetch(new URL("/metrics", node.metrics_url))).text()),
  );

/** The highest rate of uploads that is drawn. It is read off the axis, which grows when a backlog is summed. */
const peak = (page: Page) =>
  page.locator("#rates svg").evaluate((chart) => {
    const [zero, first] = [...chart.querySelectorAll("line")].map((line) => line.y1.baseVal.value);
    const label = chart.querySelectorAll("text")[1]?.textContent?.replace("K", "e3");
    const top = chart.querySelector<SVGPathElement>("path.stored.whole")?.getBBox().y;
    return (Number(label) * (Number(zero) - Number(top))) / (Number(zero) - Number(first));
  });

test("tasks are searched and paused ones shown, and a refresh keeps the focus and the choice", async () => {
  await shows(page, "#found", /^1,000 tasks found/);
  assert.equal(await page.locator("#tasks button").count(), 24);
  for (const [text, found] of [
    ["metrics/metric-77", /^1[01] tasks/],
    ["Metrics/", /^1,000 tasks/],
  ] as const) {
    await page.getByLabel("Search tasks").fill(text);
    await shows(page, "#found", found);
  }
  await choose(page, "METRIC-777");
  await shows(page, "#task-name", /^metrics\/metric-777$/);
  splitsum("task", "pause", "metric-777", ...profile);
  await shows(page, "#paused", /Paused tasks: 1\b.*metric-777/s);
  await shows(page, "#tasks button:focus", /metric-777\s+paused/);
  splitsum("task", "resume", "metric-777", ...profile);
  await page.reload();
  await signIn(page, token);
  await shows(page, "#task-name", /metric-777$/);
});

test("a Helper's outage is one alarm on the page, in status, in the metrics and in each log", async () => {
  const logs = () => local.leader.nodes.map((node) => readFileSync(node.log, "utf8"));
  const before = logs();
  const fleet = splitsumAside("fleet", "--dir", localDir, "--seconds", "6", "--rate", "1000");
  // By its first upload the fleet has the Helper's key.
  await eventually(async () =>
    assert.match((await metrics()).join(""), /^splitsum_reports_stored_total [1-9]/m),
  );
  for (const node of local.helper.nodes) process.kill(node.pid, "SIGKILL");
  await fleet;

  await shows(page, "#problems", /Helper does not answer.*What to do.*task check.*the Helper metrics /s);
  // On a busy machine the Leader's own replicas can lag for a moment, which is another problem. The outage lasts.
  await eventually(async () => {
    const notices = await page.locator("#problems article").allInnerTexts();
    assert.equal(notices.length, 1, String(notices));
  });
  const advised = await page.locator("#problems code", { hasText: "task check" }).innerText();
  const check = await splitsumAside(...advised.split(" ").slice(1), ...profile).catch((failure) => failure);
  assert.match(check.stdout, /address/, `${advised} tests the Helper: ${check.stderr}`);
  await page.locator("#problems .detail").selectText();
  const selected = await page.evaluate(() => String(getSelection()));
  // The next refresh takes this notice away, which moves the alarm up.
  await page.locator("#problems").evaluate((list) => list.prepend(document.createElement("article")));
  for (let round = 0; round < 4; round++) await refreshed();
  assert(selected);
  assert.equal(await page.evaluate(() => String(getSelection())), selected);

  await eventually(() => {
    const { problems } = JSON.parse(splitsum("status", "--json", ...profile));
    assert.equal(problems.length, 1, String(problems));
  });
  for (const text of await metrics()) {
    assert.match(text, /^splitsum_alarms\{kind="helper_unavailable"\} [01]$/m);
  }
  // A node's alarm ends and begins anew if it loses and regains its lanes.
  const levels = logs().map(
    (log, at) => log.slice(before[at]?.length).match(/(WARN|INFO)(?=.*HelperUnavailable)/g) ?? [],
  );
  for (const own of levels) assert.match(own.join(""), /^(WARNINFO){0,5}(WARN)?$/);
  assert(levels.flat().length);

  await photograph(page, "outage");
  await page.setViewportSize({ width: 390, height: 800 });
  await refreshed();
  const hidden = await page
    .locator("html, .scroll")
    .evaluateAll((all) => all.map((one) => one.scrollWidth - one.clientWidth));
  assert.equal(Math.max(...hidden), 0, "a phone need not scroll sideways");
  await photograph(page, "outage-phone");
});

test("a rebooted node leaves a gap in the charts, and lowers nothing that was drawn", async () => {
  const second = await open(local.leader);
  await signIn(second.page, token);
  await second.page.locator("#nodes").getByRole("link", { name: "leader-2" }).click();
  await second.page.waitForLoadState();
  await signIn(second.page, token);
  await shows(second.page, "#updated", /From leader-2/);
  const before = await peak(page);
  assert(before > 10, "the chart shows the uploads");

  const node = local.leader.nodes[1];
  assert(node);
  process.kill(node.pid, "SIGKILL");
  await shows(second.page, "#problems", /leader-2 gives no status.*leader-1, leader-3.*the node is down/s);
  await photograph(second.page, "node-down");
  rmSync(node.mark_dir, { recursive: true });
  splitsum("local", "up", "--dir", localDir);
  await shows(second.page, "#verdict", /Healthy|Needs attention/);
  await refreshed();
  const after = await peak(page);
  assert(Math.abs(after - before) < 0.01, `the peak went from ${before} to ${after}`);

  const fresh = await open(local.leader);
  await signIn(fresh.page, token);
  await shows(fresh.page, "#rates", /Shaded: a gap/);
  const widths = await fresh.page
    .locator("#rates rect.gap")
    .evaluateAll((all) => all.map((one) => one.getBoundingClientRect().width));
  assert(Math.max(...widths) > 80, "the gap covers the time before the restart");
  await photograph(fresh.page, "restarted");
  assert.deepEqual([...faults, ...fresh.faults], []);
});
