// The clusters that run.sh has started.

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

export interface Operator {
  url: string;
  ca: string;
  profile: string;
  nodes: { name: string; metrics_url: string; pid: number; config: string; log: string; mark_dir: string }[];
}

interface Local {
  leader: Operator;
  helper: Operator;
  tasks: { name: string; id: string; path: string; time_precision_secs: number }[];
}

const PATIENCE_MS = 90_000;
const { SPLITSUM, LOCAL_DIR } = process.env;
assert(SPLITSUM && LOCAL_DIR, "start this through run.sh");
const binary = SPLITSUM;
export const localDir = LOCAL_DIR;
export const local: Local = JSON.parse(readFileSync(join(localDir, "local.json"), "utf8"));

export function splitsum(...words: string[]): string {
  return execFileSync(binary, words, { encoding: "utf8" });
}

/** Runs a command while the test goes on. */
export const splitsumAside = (...words: string[]) => promisify(execFile)(binary, words);

/** A batch's count and totals. */
export function collect(task: string, ...when: string[]): [number, number[]] {
  const batch = JSON.parse(
    splitsum("collect", task, "--dir", localDir, ...when, "--timeout", "60s", "--json"),
  );
  return [batch.count, batch.totals];
}

/** What @divviup/dap needs to know of a task, besides its type. */
export function parameters(name: string) {
  const task = local.tasks.find((task) => task.name === name);
  assert(task, `tasks.toml has no task ${name}`);
  return {
    id: task.id,
    leader: local.leader.url + task.path,
    helper: local.helper.url + task.path,
    timePrecisionSeconds: task.time_precision_secs,
  };
}

/** Repeats `check` until it no longer throws. */
export async function eventually(check: () => unknown): Promise<void> {
  for (const deadline = Date.now() + PATIENCE_MS; ; await setTimeout(250)) {
    try {
      await check();
      return;
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

/** The ID of an operator's first or second key. The first is drawn at random. */
export function keyId(profile: string, position: 0 | 1): number {
  return JSON.parse(splitsum("key", "list", "--profile", profile, "--json")).keys[position].id;
}

/** Makes both operators advertise their second key. */
export async function rotateKeys() {
  for (const { profile, url } of [local.leader, local.helper]) {
    splitsum("key", "rotate", "--profile", profile);
    await eventually(() => {
      const { keys } = JSON.parse(splitsum("key", "list", "--profile", profile, "--json"));
      assert.deepEqual(
        keys.map((key: { state: string }) => key.state),
        ["retired", "advertised"],
      );
    });
    await eventually(async () => {
      const configs = new Uint8Array(await (await fetch(`${url}v09/hpke_config`)).arrayBuffer());
      assert.equal(configs[2], keyId(profile, 1));
    });
  }
}
