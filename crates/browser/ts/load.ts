import init, { Slices } from "../wasm/core.js";
import type { Uploads } from "./options.js";

let loading: Promise<unknown> | undefined;

/** Loads the WebAssembly, and checks a task's public file. */
export async function load(task: string, uploads: Uploads): Promise<Slices> {
  if (!globalThis.isSecureContext) throw new Error("splitsum runs only in pages from https:// or localhost");
  if (typeof task !== "string") throw new RangeError("the task is not the text of its public file");
  loading ??= init().catch((error) => {
    loading = undefined;
    throw error;
  });
  await loading;
  return new Slices(task, uploads);
}
