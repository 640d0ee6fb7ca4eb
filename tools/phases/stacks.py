#!/usr/bin/env python3
"""Says what a machine's busy cores were doing, from the call stacks that `perf` has sampled.

    perf record -a -g -e cpu-clock -- sleep 5
    perf script -F comm,pid,ip,sym | stacks.py PID

It prints JSON: the samples of each kind of work, and the node's busiest functions. Kinds go by functions' names, so
their borders are rough.
"""

import collections
import json
import re
import sys

# The first that matches any frame of the kernel's part of a stack.
KERNEL = {
    "idle": r"^(default_idle|pv_native_safe_halt|cpuidle_enter_state|poll_idle)$",
    "sending: the kernel": r"^(tcp_|udp_|sock_|inet_|__sys_(accept|connect)|net_rx_action|tun_|virtnet_)",
    "disk: the kernel": r"^(ext4_|jbd2_|xfs_|blk_|iomap_|vfs_fsync|wb_|virtblk_|filemap_(read|write))",
    "computing: page faults": r"page_fault|madvise|munmap",
    "computing: wake-ups and the rest of the kernel": r"",
}
# The first that matches the function that ran.
USER = {
    "computing: ciphers and checksums": r"aes|gcm|crc|sha256|sha512|blake|xxh",
    "computing: HPKE, Prio3 and handshakes": r"splitsum_crypto|aws_lc|25519|keccak|mlkem|prio::",
    "computing: copying and allocating": r"mem(cpy|move|set|cmp)|alloc(?!::)|^_?mi_|_rjem|free",
    "computing: the rest": r"",
}
FUNCTIONS_LISTED = 40


def first_match(kinds: dict[str, str], frames: list[str]) -> str:
    return next(kind for kind, pattern in kinds.items() if any(re.search(pattern, frame) for frame in frames))


def main(node: str) -> None:
    kinds: collections.Counter[str] = collections.Counter()
    functions: collections.Counter[str] = collections.Counter()
    for stack, count in collections.Counter(sys.stdin.read().strip().split("\n\n")).items():
        head, *lines = stack.strip().splitlines()
        thread, pid = head.rsplit(maxsplit=1)
        frames = [line.split(maxsplit=1) for line in lines] or [["0", "[unknown]"]]
        kernel = [name for address, name in frames if address.startswith("ffff")]
        # An idle core also serves interrupts, which then lie on top of its stack.
        busy = [name for nth, name in enumerate(kernel) if nth == 0 or not re.search(KERNEL["idle"], name)]
        if pid not in ["0", node] and not thread.startswith(("kworker", "ksoftirqd", "jbd2")):
            kind = f"another process: {thread}"
        else:
            kind = first_match(KERNEL, busy) if kernel else first_match(USER, [frames[0][1]])
        kinds[kind] += count
        if pid == node:
            functions[f"{thread}: {frames[0][1]}"] += count
    print(json.dumps({"kinds": kinds, "functions": dict(functions.most_common(FUNCTIONS_LISTED))}))


if __name__ == "__main__":
    main(sys.argv[1])
