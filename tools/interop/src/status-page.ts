// Drives the status page. With SCREENSHOTS set to a folder, it leaves pictures there.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after } from "node:test";
import type { Page } from "playwright-core";
import { launch } from "./chromium.js";
import { eventually, type Operator } from "./local.js";

const browser = await launch();
after(() => browser.close());

export async function open(operator: Operator) {
  const profile = readFileSync(operator.profile, "utf8");
  const [url, token] = [/"(https:[^"]+)"/, /token = "([^"]+)"/].map((pattern) => pattern.exec(profile)?.[1]);
  assert(url && token);
  const [page, faults] = [await browser.newPage({ viewport: { width: 1280, height: 900 } }), [] as string[]];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (line) => /Policy|Trusted/.test(line.text()) && faults.push(line.text()));
  page.on("request", (request) => request.url().startsWith(url) || faults.push(request.url()));
  await page.goto(url);
  return { page, token, faults };
}

export async function signIn(page: Page, token: string) {
  await page.getByLabel("Token", { exact: true }).fill(token);
  await page.getByRole("button", { name: "Show status" }).click();
}

export function shows(page: Page, selector: string, pattern: RegExp) {
  return eventually(async () => assert.match(await page.locator(selector).innerText(), pattern));
}

/** Searches for a task, and opens it. */
export async function choose(page: Page, name: string) {
  await page.getByLabel("Search tasks").fill(name);
  await shows(page, "#found", /^1 task found/);
  await page.locator("#tasks button", { hasText: name }).click();
}

export async function photograph(page: Page, name: string) {
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: `${folder}/${name}.png`, fullPage: true });
}
