# The npm package did not open under Vite's development server

Found by a model tester, on release 0.6.0.

**Cause.** That server bundles each dependency into a folder of its own, and leaves the `.wasm` file behind.

**Fix.** The package's `development` export holds the WebAssembly as base64. Builds for production, and pages without a
bundler, load the same files as before.

**Not chosen.** Always embedding it would make every visitor download a third more.

**Cost.** The packed package has a second copy of the module.

**Test.** `tests/cases/packages/bundler-loses-the-module`.

**Replaced after 0.7.0,** since esbuild leaves the file behind in production too. The `development` export is gone. If the file does not load, the package imports the
base64 copy. A bundler that splits chunks never fetches that otherwise. One that does not, as esbuild by default, has it in the bundle, and makes one failed request first.
