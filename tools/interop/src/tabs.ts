// Tabs of Chromium or Firefox, behind one interface.

import { launch } from "./chromium.js";
import { trust, withFirefox } from "./firefox.js";
import { local } from "./local.js";

export interface Tab {
  /** Runs the body of an async function in the page, and returns its result as JSON has it. */
  run(body: string): Promise<unknown>;
  close(): Promise<unknown>;
}

type Use = (open: (url: string) => Promise<Tab>) => Promise<void>;

const expression = (body: string) =>
  `(async () => { ${body} })().then((result) => JSON.stringify(result ?? null))`;

async function chromium(use: Use) {
  const browser = await launch();
  const context = await browser.newContext();
  await use(async (url) => {
    const page = await context.newPage();
    await page.goto(url);
    return {
      run: async (body) => JSON.parse(await page.evaluate(expression(body))),
      close: () => page.close(),
    };
  }).finally(() => browser.close());
}

/** Marionette takes one command at a time. */
function firefox(use: Use) {
  return withFirefox("", async (run, call) => {
    for (const { ca } of [local.leader, local.helper]) await trust(run, ca);
    await call("Marionette:SetContext", { value: "content" });
    const first = await call("WebDriver:GetWindowHandle", {});
    const callIn = async (handle: unknown, command: string, parameters = {}) => {
      await call("WebDriver:SwitchToWindow", { handle });
      return call(`WebDriver:${command}`, parameters);
    };
    await use(async (url) => {
      const { handle } = (await callIn(first, "NewWindow", { type: "tab" })) as { handle: string };
      await callIn(handle, "Navigate", { url });
      return {
        run: async (body) =>
          JSON.parse(String(await callIn(handle, "ExecuteScript", { script: `return ${expression(body)}` }))),
        close: () => callIn(handle, "CloseWindow"),
      };
    });
  });
}

export const withTabs = process.env.ENGINE === "firefox" ? firefox : chromium;
