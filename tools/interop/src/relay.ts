// The manual's relay: stock nginx, with the configuration that the manual shows, less the TLS on the clients' side.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { eventually, local, localDir } from "./local.js";

/** Runs a relay before the Leader during `use`, and returns how many requests it passed on with success. */
export async function withRelay(use: (url: string) => Promise<void>): Promise<number> {
  const probe = createServer().listen(0, "127.0.0.1");
  await once(probe, "listening");
  const address = `127.0.0.1:${(probe.address() as AddressInfo).port}`;
  await once(probe.close(), "close");

  const manual = readFileSync(new URL("../../../docs/guides/relay.md", import.meta.url), "utf8");
  const block = /```nginx([^`]*)```/.exec(manual)?.[1];
  assert(block, "the manual shows a relay");
  const site = block
    .replace("leader.example:443", new URL(local.leader.url).host)
    .replaceAll("leader.example", "localhost")
    .replace("443 ssl", address)
    .replaceAll(/ ssl_certificate.*/g, "")
    .replace("/etc/ssl/certs/ca-certificates.crt", local.leader.ca)
    .replace("access_log off", "access_log relay.log");
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((use) => `${use}_temp_path .;`);
  const main = "daemon off; master_process off; pid nginx.pid; events {}";
  const http = `http { ${temporary.join(" ")} access_log off; ${site} }`;
  writeFileSync(join(localDir, "nginx.conf"), `${main} ${http}`);

  const nginx = spawn("nginx", ["-p", localDir, "-e", "stderr", "-c", "nginx.conf"], { stdio: "inherit" });
  const ended = once(nginx, "exit");
  const url = `http://${address}/`;
  try {
    // It refuses GET, so no client can take the gateway's key from it.
    await eventually(async () => assert.equal((await fetch(url)).status, 403));
    await use(url);
  } finally {
    nginx.kill();
    await ended;
  }
  return readFileSync(join(localDir, "relay.log"), "utf8").split('" 200 ').length - 1;
}
