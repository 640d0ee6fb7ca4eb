// The status page's figures stay true with a paused task, a long ledger, and a node that restarts.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { test } from "node:test";
import { eventually, local, localDir, splitsum, splitsumAside } from "./local.js";
import { choose, open, photograph, shows, signIn } from "./status-page.js";

const profile = ["--profile", local.leader.profile];
const { page, token, faults } = await open(local.leader);
await signIn(page, token);

const fleet = (task: string, rate: number, seconds: number, ...more: string[]) =>
  splitsumAside("fleet", "--dir", localDir, task, `--rate=${rate}`, `--seconds=${seconds}`, ...more);
const nextOverview = async () => (await page.waitForResponse("**/v1/overview")).json();

/** The heights of a solid line's points above zero, from left to right. */
async function heights(series: string) {
  const path = await page.locator(`path.${series}.whole`).getAttribute("d");
  const points = new Map(
    path
      ?.split(/[ML]/)
      .slice(1)
      .map((point) => point.split(",") as [string, string]),
  );
  return [...points.values()].map((y) => 148 - Number(y)).filter((height) => height > 0);
}

test("a backlog with a paused task in it is given no end, however other reports come and go", async () => {
  splitsum("task", "pause", "load", ...profile);
  await fleet("load", 100, 1);
  await shows(page, "#problems", /task_paused/);
  await shows(page, "#notes", /Outlook/);
  // The page's last reading is made larger, as if other reports had been on their way through.
  await page.route("**/v1/overview", (route) => {
    const postData = route.request().postDataJSON();
    for (const lane of postData.earlier[0]) lane.waiting.bytes += 1e6;
    return route.continue({ postData });
  });
  await shows(page, "#notes", /backlog is shrinking by .*; no end in sight/);
  await page.unrouteAll();
  await shows(page, "#problems", /run splitsum task resume load/);
});

test("after a node's restart and a reload the charts are as they were, and the backlog after its reboot too", async () => {
  await fleet("load", 700, 25);
  await nextOverview();
  await eventually(async () => assert.equal((await nextOverview()).recent.at(-1).stored, 0));
  await nextOverview();
  const [stored, pending] = [await heights("stored"), await heights("pending")];
  assert(stored.length >= 5 && pending.length >= 5);
  for (const [at, reboots] of [
    [1, false],
    [2, true],
  ] as const) {
    const node = local.leader.nodes[at];
    assert(node);
    process.kill(node.pid, "SIGKILL");
    await shows(page, "#nodes", /no answer/);
    if (reboots) rmSync(node.mark_dir, { recursive: true });
    splitsum("local", "up", "--dir", localDir);
    await page.reload();
    await signIn(page, token);
    await shows(page, "#figures", /3 of 3/);
    await photograph(page, reboots ? "after-reboot" : "after-restart");
    // While the backlog grows, two replicas do not count at quite the same moment.
    const shown = await heights("pending");
    const isNear = (height: number, at: number) =>
      Math.abs(height - (shown[at] ?? Number.NaN)) <= (reboots ? 10 : 0);
    assert(pending.every(isNear), `${pending} became ${shown}`);
    if (!reboots) assert.deepEqual(await heights("stored"), stored);
  }
});

test("a ledger says how much of it is listed, and lists the rest on request", async () => {
  await fleet("browser", 300, 2, "--late=1", "--late-span=2d");
  await choose(page, "browser");
  await shows(page, "#ledger", /newest 500 of [5-9]\d\d buckets/);
  await page.getByRole("button", { name: "Show older ones" }).click();
  await eventually(async () => assert((await page.locator("#ledger tbody tr").count()) > 500));
  assert.doesNotMatch(await page.locator("#ledger").innerText(), /newest/);
  assert.deepEqual(faults, []);
});
