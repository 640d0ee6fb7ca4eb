import init, { Slices } from "../wasm/core.js";
import type { Uploads } from "./options.js";

let loading: Promise<unknown> | undefined;

/**
 * Some bundlers move a package's scripts away from its other files, as esbuild and Vite's development server do. They then have the
 * copy that is in a script. It is a third larger, so it comes second.
 */
async function start(): Promise<void> {
  try {
    await init();
  } catch (error) {
    const { base64 } = await import("../wasm/base64.js").catch(() => Promise.reject(error));
    await init({ module_or_path: Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)) });
  }
}

/** Loads the WebAssembly, and checks a task's public file. */
export async function load(task: string, uploads: Uploads): Promise<Slices> {
  if (!globalThis.isSecureContext) throw new Error("splitsum runs only in pages from https:// or localhost");
  if (typeof task !== "string") throw new RangeError("the task is not the text of its public file");
  loading ??= start().catch((error) => {
    loading = undefined;
    throw error;
  });
  await loading;
  return new Slices(task, uploads);
}
