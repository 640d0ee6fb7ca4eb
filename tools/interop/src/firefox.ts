// Starts the system's Firefox so that it can reach only loopback, and runs privileged scripts in it through
// Marionette, its remote-control protocol.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { eventually } from "./local.js";

const SCRIPT_TIMEOUT_MS = 300_000;

/** Turns off all that Firefox fetches or sends by itself, and leads whatever is left to a dead end. */
function isolation(deadProxyPort: number) {
  return {
    "network.proxy.type": 1,
    "network.proxy.http": "127.0.0.1",
    "network.proxy.http_port": deadProxyPort,
    "network.proxy.ssl": "127.0.0.1",
    "network.proxy.ssl_port": deadProxyPort,
    "network.proxy.allow_bypass": false,
    "network.proxy.failover_direct": false,
    "network.dns.forceResolve": "127.0.0.1",
    "network.dns.native_https_query": false,
    "network.trr.mode": 5,
    "network.captive-portal-service.enabled": false,
    "network.connectivity-service.enabled": false,
    "app.normandy.enabled": false,
    "app.update.disabledForTesting": true,
    "browser.newtabpage.enabled": false,
    "browser.region.update.enabled": false,
    "browser.region.network.url": "",
    "browser.safebrowsing.update.enabled": false,
    "browser.startup.page": 0,
    "datareporting.healthreport.uploadEnabled": false,
    "datareporting.policy.dataSubmissionEnabled": false,
    "datareporting.usage.uploadEnabled": false,
    "dom.push.connection.enabled": false,
    "extensions.getAddons.cache.enabled": false,
    "extensions.systemAddon.update.enabled": false,
    "extensions.update.enabled": false,
    "media.gmp-manager.updateEnabled": false,
    "services.settings.server": "data:,#remote-settings-dummy/v1",
    "toolkit.telemetry.server": "",
    "toolkit.telemetry.shutdownPingSender.enabled": false,
    "toolkit.telemetry.unified": false,
  };
}

/** Marionette's messages: JSON, each behind its length in bytes and a colon. */
async function* messages(socket: Socket) {
  let unread = Buffer.alloc(0);
  for await (const chunk of socket) {
    unread = Buffer.concat([unread, chunk]);
    for (let colon = unread.indexOf(":"); colon > 0; colon = unread.indexOf(":")) {
      const end = colon + 1 + Number(unread.subarray(0, colon));
      if (unread.length < end) break;
      yield JSON.parse(unread.subarray(colon + 1, end).toString());
      unread = unread.subarray(end);
    }
  }
}

/** Runs the body of an async function with the browser's own privileges. It gets `input`, as JSON. */
export type Run = (body: string, input: unknown) => Promise<unknown>;

/** Sends one of Marionette's commands. */
export type Call = (command: string, parameters: object) => Promise<unknown>;

async function openSession(socket: Socket): Promise<[Run, Call]> {
  const incoming = messages(socket);
  const call = async (command: string, parameters: object) => {
    const message = JSON.stringify([0, 1, command, parameters]);
    socket.write(`${Buffer.byteLength(message)}:${message}`);
    const { value: reply } = await incoming.next();
    assert(reply, "Firefox has ended");
    const [, , error, result] = reply;
    assert(!error, `${command}: ${error?.message}`);
    return result && "value" in result ? result.value : result;
  };
  await incoming.next(); // The greeting.
  await call("WebDriver:NewSession", { timeouts: { script: SCRIPT_TIMEOUT_MS } });
  await call("Marionette:SetContext", { value: "chrome" });
  const run: Run = (body, input) => {
    const script = `return (async (input) => { ${body} })(arguments[0]);`;
    return call("WebDriver:ExecuteScript", { script, args: [input], sandbox: "system" });
  };
  return [run, call];
}

/** Makes Firefox trust the authority in the file `ca`. */
export async function trust(run: Run, ca: string) {
  const body = `Cc["@mozilla.org/security/x509certdb;1"].getService(Ci.nsIX509CertDB)
    .addCertFromBase64(input, "C,,");`;
  await run(body, new X509Certificate(readFileSync(ca)).raw.toString("base64"));
}

/** Starts Firefox with a new profile, whose user.js ends in `preferences`, and stops it after `use`. */
export async function withFirefox(preferences: string, use: (run: Run, call: Call) => Promise<void>) {
  const deadProxy = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  await once(deadProxy, "listening");
  const own = { ...isolation((deadProxy.address() as AddressInfo).port), "marionette.port": 0 };
  const lines = Object.entries(own).map(([name, value]) => `user_pref("${name}", ${JSON.stringify(value)});`);
  const profile = mkdtempSync(join(tmpdir(), "splitsum-firefox-"));
  writeFileSync(join(profile, "user.js"), [...lines, preferences].join("\n"));

  const options = ["--headless", "--no-remote", "--marionette", "--remote-allow-system-access"];
  const firefox = spawn(process.env.FIREFOX ?? "firefox-esr", [...options, "--profile", profile], {
    stdio: "ignore",
    env: {
      PATH: process.env.PATH,
      HOME: profile,
      MOZ_CRASHREPORTER_DISABLE: "1",
      // Firefox then aborts before it would connect to another machine.
      MOZ_DISABLE_NONLOCAL_CONNECTIONS: "1",
    },
  });
  const ended = once(firefox, "exit");
  try {
    const port = () => Number(readFileSync(join(profile, "MarionetteActivePort"), "utf8"));
    await eventually(() => assert(port() > 0));
    await use(...(await openSession(connect(port(), "127.0.0.1"))));
  } finally {
    firefox.kill();
    await ended;
    deadProxy.close();
    rmSync(profile, { recursive: true, maxRetries: 10 });
  }
}
