//! This crate's tests mostly wait for timers, so many run at once however few the cores. Cargo sets the variable
//! only for this package, and `--test-threads` overrides it.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-env=RUST_TEST_THREADS=12");
}
