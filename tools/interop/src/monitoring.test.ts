// A real Prometheus scrapes both clusters, and is asked everything that the dashboard and the alert rules ask.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { eventually, local, localDir, splitsum } from "./local.js";

interface Dashboard {
  panels: { title: string; targets: { expr: string }[] }[];
}

const RULES = resolve("../../deploy/alerts.yml");
const dashboard: Dashboard = JSON.parse(readFileSync("../../deploy/dashboard.json", "utf8"));
const jobs = { "splitsum-leader": local.leader, "splitsum-helper": local.helper };

async function startPrometheus(): Promise<string> {
  const scrapes = Object.entries(jobs).map(([job_name, { nodes }]) => ({
    job_name,
    static_configs: [{ targets: nodes.map((node) => new URL(node.metrics_url).host) }],
  }));
  const global = { scrape_interval: "1s", evaluation_interval: "1s" };
  const config = join(localDir, "prometheus.yml");
  writeFileSync(config, JSON.stringify({ global, rule_files: [RULES], scrape_configs: scrapes }));
  const options = [`--config.file=${config}`, `--storage.tsdb.path=${join(localDir, "tsdb")}`];
  const server = spawn("prometheus", [...options, "--web.listen-address=127.0.0.1:0"]);
  after(() => server.kill("SIGKILL"));
  for await (const line of createInterface(server.stderr)) {
    const address = /msg="Listening on".* address=(\S+)/.exec(line)?.[1];
    if (address) return `http://${address}/api/v1`;
  }
  assert.fail("Prometheus did not start");
}

const api = await startPrometheus();

async function ask(path: string) {
  const reply = await (await fetch(`${api}/${path}`)).json();
  assert.equal(reply.status, "success", reply.error);
  return reply.data;
}

async function query(expression: string): Promise<number[]> {
  const { result } = await ask(`query?query=${encodeURIComponent(expression)}`);
  return result.map((series: { value: [number, string] }) => Number(series.value[1]));
}

test("promtool accepts every node's metrics, and the rules pass their tests", async () => {
  for (const node of [...local.leader.nodes, ...local.helper.nodes]) {
    const input = await (await fetch(node.metrics_url)).text();
    assert.match(input, /^splitsum_ready 1$/m);
    execFileSync("promtool", ["check", "metrics"], { input });
  }
  execFileSync("promtool", ["check", "rules", "--lint-fatal", RULES]);
  execFileSync("promtool", ["test", "rules", "alerts.test.yml"]);
});

test("every query in the dashboard returns numbers, and the counts are the uploads", async () => {
  await eventually(async () => assert.deepEqual(await query("sum(splitsum_ready)"), [6]));
  const stored = async () => (await query("sum(splitsum_reports_stored_total)"))[0] ?? Number.NaN;
  const before = await stored();
  splitsum("fleet", "--dir", localDir, "load", "--rate", "500", "--seconds", "2");
  await eventually(async () => assert.equal((await stored()) - before, 1000));
  for (const job of Object.keys(jobs)) {
    for (const { title, targets } of dashboard.panels) {
      if (title.endsWith("(Leader)") && job !== "splitsum-leader") continue;
      for (const { expr } of targets) {
        const values = await query(expr.replaceAll("$job", job).replaceAll("$__rate_interval", "5m"));
        assert(
          values.length > 0 && values.every(Number.isFinite),
          `${job}, ${title}: ${expr} gives [${values}]`,
        );
      }
    }
  }
});

test("every rule is evaluated, reads series that exist, and is in the manual", async () => {
  const manual = readFileSync("../../docs/reference/monitoring.md", "utf8");
  await eventually(async () => {
    const [{ rules }] = (await ask("rules")).groups;
    for (const rule of rules) {
      assert.equal(rule.health, "ok", rule.name);
      assert(manual.includes(`\`${rule.name}\``), `docs/reference/monitoring.md lacks ${rule.name}`);
      for (const name of rule.query.match(/splitsum_\w+/g) ?? []) {
        assert((await query(name)).length > 0, `${rule.name} reads ${name}, which no node has`);
      }
    }
  });
});
