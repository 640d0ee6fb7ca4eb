#!/usr/bin/env bash
# Builds the library for Linux, and installs it under the folder $1, with its header and a file for pkg-config.
set -euo pipefail
prefix=$(realpath -m "${1:?usage: install.sh PREFIX}")
cd "$(dirname "$0")/../.."

cargo build --locked --profile embedded -p splitsum-c
install -D -m 644 -t "$prefix/include" crates/c/include/splitsum.h
install -D -t "$prefix/lib" "${CARGO_TARGET_DIR:-target}/embedded/libsplitsum.so"
install -D -m 644 /dev/stdin "$prefix/lib/pkgconfig/splitsum.pc" <<END
Name: splitsum
Description: Private telemetry
Version: $(cargo pkgid -p splitsum-c | sed 's/.*@//')
Cflags: -I$prefix/include
Libs: -L$prefix/lib -lsplitsum
END
