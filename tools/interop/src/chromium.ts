// Starts the system's Chromium, trusting the local nodes' keys and no others.

import { createHash, X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { chromium } from "playwright-core";
import { local } from "./local.js";

/** Chromium caches no reply that came with a certificate error, so merely ignoring errors would hide its cache. */
export function launch() {
  const keys = [...local.leader.nodes, ...local.helper.nodes].map((node) => {
    const { publicKey } = new X509Certificate(readFileSync(join(dirname(node.config), "keys/server.pem")));
    return createHash("sha256")
      .update(publicKey.export({ type: "spki", format: "der" }))
      .digest("base64");
  });
  const args = [`--ignore-certificate-errors-spki-list=${keys.join(",")}`];
  return chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args });
}
