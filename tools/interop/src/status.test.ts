// The status page, in Chromium.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, local, localDir, splitsum } from "./local.js";
import { choose, open, photograph, shows, signIn } from "./status-page.js";

const MARKUP = '<img src=x onerror=alert(1)><b>&amp;"</b>';

test("the page shows nothing without the operator's own token", async () => {
  const { page } = await open(local.leader);
  await signIn(page, (await open(local.helper)).token);
  await shows(page, "#refusal", /not one of this cluster's admin tokens/);
  assert.doesNotMatch(await page.content(), /leader-1|page-load/);
  await photograph(page, "sign-in");
});

test("a token that only reads shows the page, all but the test of the Helper", async () => {
  const profile = `${localDir}/reader.toml`;
  splitsum("token", "new", "reader", "--out", profile, "--profile", local.leader.profile);
  const { page, token, faults } = await open({ ...local.leader, profile });
  await signIn(page, token);
  await choose(page, "errors");
  await shows(page, "#nodes", /leader-1.*leader-2.*leader-3/s);
  await shows(page, "#peer", /^Testing the Helper needs the admin token/);
  assert.deepEqual(faults, []);
  await photograph(page, "reader");
  await page.close();
});

test("the page shows nodes, rates, the Helper and the ledger, and a name with markup as text", async () => {
  const fleet = ["fleet", "--dir", localDir, MARKUP, "--rate", "500", "--seconds", "4"];
  splitsum(...fleet, "--at", "3h ago", "--invalid", "0.1", "--repeated", "0.05");
  splitsum("upload", "--new", "--dir", localDir, MARKUP, "--at", "2h ago", ...Array(700).fill("3"));
  const { page, token, faults } = await open(local.leader);
  await signIn(page, token);
  await shows(page, "#verdict", /^Healthy$/);
  await shows(page, "#nodes", /leader-1\s+ready.*leader-2\s+ready.*leader-3\s+ready/s);
  await choose(page, MARKUP);
  await shows(page, "#ledger tbody tr:first-child", /open\s+700\s+700\s+0/);
  await shows(page, "#peer", /(passed: address, keys, clock, task.*){3}/s);
  await eventually(async () => {
    const line = await page
      .locator("#rates path.stored.whole")
      .evaluate((path: SVGPathElement) => path.getBBox().height);
    assert(line > 20, "the chart shows the uploads");
  });
  assert.equal(await page.locator("#task-name").textContent(), MARKUP);
  assert.equal(await page.locator("main img, main b").count(), 0);
  assert.deepEqual(faults, []);
  await photograph(page, "leader");
  await page.setViewportSize({ width: 390, height: 800 });
  assert(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "it fits a phone");
  await eventually(async () =>
    assert(((await page.locator("#ledger svg").boundingBox())?.height ?? 0) > 150),
  );
  await photograph(page, "phone");
  await assert.rejects(
    page.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b>")),
    /TrustedHTML/,
  );
});

test("the page follows a replaced task, and shows what it does not know as unknown", async () => {
  const { page, token, faults } = await open(local.leader);
  let id = "first";
  const tasks = JSON.parse(splitsum("task", "list", "--profile", local.leader.profile, "--json"));
  const real = tasks.find((task: { name: string }) => task.name === MARKUP);
  await page.route("**/v1/describe", (route) => {
    const isFound = route.request().postDataJSON().tasks.words?.includes(id) ?? true;
    return route.fulfill({
      json: { tasks: isFound ? [{ ...real, time_precision_secs: 150, id }] : [], more_tasks: 0 },
    });
  });
  await page.route("**/v1/overview", async (route) => {
    const overview = await page.evaluate(async (token) => {
      const headers = { authorization: `Bearer ${token}` };
      return (await fetch("v1/overview?direct", { method: "POST", headers, body: "{}" })).json();
    }, token);
    const { status } = overview;
    status.nodes[0].crashed_before = status.time;
    const sample = { stored: 0, aggregated: 0, rejected: 0, deferred: 0, lanes: 3, nodes: 3 };
    overview.recent = [3, 3, 1, 3].map((counted, at) => ({
      ...sample,
      time: status.time - (status.time % 5) - 20 + 5 * at,
      pending: counted === 3 ? 900 : 0,
      lanes_counted: counted,
    }));
    await route.fulfill({ json: overview });
  });
  await signIn(page, token);
  await shows(page, "#about", /Buckets of 150 s/);
  const line = page.locator("#strain path.pending");
  assert.equal(await line.evaluate((path: SVGPathElement) => path.getBBox().height), 0);
  id = real.id;
  await shows(page, "#ledger", /Refusals may be undercounted: leader-1 crashed/);
  assert.deepEqual(faults, []);
  await page.close();
});

test("the pages say when the Helper's nodes stop, and name the task in the alarm as text", async () => {
  const [leader, helper] = [await open(local.leader), await open(local.helper)];
  for (const { page, token } of [leader, helper]) await signIn(page, token);
  await shows(helper.page, "#verdict", /^Healthy$/);
  const [first, second, third] = local.helper.nodes.map((node) => node.pid);
  assert(first && second && third);

  process.kill(third);
  await shows(helper.page, "#nodes", /helper-3\s+no answer/);
  await shows(helper.page, "#problems", /fewer than three replicas/);
  await shows(helper.page, "#problems", /What to do.*Start each node that does not answer/s);
  await photograph(helper.page, "helper");
  process.kill(second);
  await shows(helper.page, "#problems", /no leader is known: control/);
  await shows(
    helper.page,
    "#problems",
    /majority is out of reach.*Start the nodes.*recover.*control_unreadable/s,
  );
  assert.doesNotMatch(await helper.page.locator("#problems").innerText(), /hears of no new task/);
  await photograph(helper.page, "lost-majority");
  // The last node still gives clients its key.
  splitsum("upload", "--new", "--dir", localDir, MARKUP, "3");
  process.kill(first);
  await shows(helper.page, "#verdict", /^No answer$/);
  assert.match(await helper.page.title(), /^! /);

  await shows(leader.page, "#problems", /helper_unavailable/);
  await shows(
    leader.page,
    "#notes",
    /Outlook: the backlog is (growing by .*|not shrinking); no end in sight/,
  );
  assert(
    (await leader.page.locator("#problems dt:text-is('Tasks') + dd").allInnerTexts()).join().includes(MARKUP),
  );
  assert.equal(await leader.page.locator("main img, main b").count(), 0);
  assert.deepEqual([...leader.faults, ...helper.faults], []);
  await leader.page.emulateMedia({ colorScheme: "dark" });
  await photograph(leader.page, "alarm");
});
