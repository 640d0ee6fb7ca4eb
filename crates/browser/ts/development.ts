// The entry for development servers. Vite's moves a package's scripts away from its other files, so this one holds the
// WebAssembly itself.

import { base64 } from "../wasm/base64.js";
import { initSync } from "../wasm/core.js";

initSync({ module: Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)) });

export * from "./index.js";
