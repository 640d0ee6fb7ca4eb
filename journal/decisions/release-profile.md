# Thin or fat link-time optimisation

The measurement and the choice are a model's.

## The question
A prototype had saved 0.3 to 0.8 µs of 16 with fat LTO, one codegen unit and no frame pointers, for a build of eight minutes. The
README's first command is a release build, so its time is a new user's first wait.

## What was measured
One commit was linked both ways. The fat build used `-C lto=fat -C codegen-units=1` for the final link, over the same compiled crates.
The two ran at the same moment on the same 8 Zen 5 cores, 3 + 3 nodes each, for 10 s at a fixed rate. The yardstick was 240 to 390 µs.

| CPU a report, fat over thin | Three runs |
|---|---|
| Bulk, 40,000/s | 1.02, 0.99, 0.99 |
| Pooled, 15,000/s | 0.98, 0.99, 0.97 |
| Browsers, 3,000/s | 0.99, 0.99, 0.98 |
| Thin against a copy of itself, in bulk | 1.01 |

| Build, on a busy machine of 32 cores | Time | CPU | Binary, stripped |
|---|--:|--:|--:|
| Thin: the workspace's crates, some of their dependencies, and the link | 3 min | 17 min | 36 MB |
| Fat: the last crate and the link alone | 10 min | 9 min | 30 MB |

## The choice
Thin stays. Fat gains 1 to 2%, and nothing that could be told from noise in bulk, where the time goes to the kernel and to vector
code that is already inlined by hand. Its link runs on one core, so no larger machine shortens it.

Whoever builds once for a large deployment can have it with `CARGO_PROFILE_RELEASE_LTO=fat cargo build --release --no-default-features`.

Not tried: one codegen unit for every crate as well.

## A profiled build
`tools/release/build-with-profile.sh` trains on five loads and builds again. `crypto` is left out, so that its selections stay free of branches.

| CPU a report, profiled over plain, on a busy AMD EPYC without IFMA | Three pairs |
|---|---|
| Bulk, 60,000/s | 1.00, 0.96, 0.94 |
| HTTP/2, 60,000/s | 0.97, 0.97, 0.98 |
| Pooled, 3,000/s | 0.93, 0.89, 0.92 |

It is a script and not the default, since it takes two builds and an `llvm-profdata` that matches the compiler. Its binary has the test tools, which the training needs.
Training under `bench` failed: that kills its nodes, and the counts that they wrote as they ran (`%c`) could not be read.
