#!/usr/bin/env python3
"""Measures how a backlog drains over a link to the Helper that has a given rate and delay. It needs root, `ip` and `iptables`.

Usage: bench.py SPLITSUM [--kbit 500] [--delay-ms 0] [--seconds 60] [--queue-ms 300] [--other] [--no-outage] [--trace] [--limit N]
    --seconds    the backlog is as much as the link carries in this time
    --delay-ms   the round trip
    --other      the Helper is taken for other software, behind a front that removes splitsum's extensions
    --no-outage  the link narrows unannounced, just as the backlog is uploaded
    --trace      prints how full the link is, every two seconds
    --limit      gives up after so many seconds, by default three times `--seconds`

Both clusters run in a network namespace of their own. The share of the link counts only each report's own bytes, once. "Extra" is all
other TCP payload that has crossed: resends, test jobs, HTTP's heads and TLS.
"""

import collections, concurrent.futures, ctypes, fcntl, pathlib, select, struct, sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "tests/cases"))
from rig.peers_kit import *

KBIT, DELAY, SECONDS = option("--kbit", 500), option("--delay-ms", 0) / 1000, option("--seconds", 60)
QUEUE, LIMIT = option("--queue-ms", 300) / 1000, option("--limit", 3 * SECONDS)
IS_OTHER, HAS_OUTAGE = "--other" in sys.argv, "--no-outage" not in sys.argv
# Python could not pass on small packets at a high rate.
MTU = 1500 if KBIT <= 20_000 else 60_000
FAR = "127.9.0.2"
# What a histogram of 32 buckets adds to a job's request.
REPORT_BYTES = 484


def run(command):
    subprocess.run(command, shell=True, env={"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}, check=True)


class Link:
    """Takes the packets for some ports through a TUN device, and hands them back late, with their addresses swapped."""

    def __init__(self, ports):
        self.ports, self.rate, self.delay, self.carried = ports, float("inf"), 0, 0
        self.match = f"OUTPUT -p tcp -m multiport --dports {','.join(map(str, ports))}"
        self.device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.device, 0x400454CA, struct.pack("16sH22x", b"link0", 0x1001))
        pathlib.Path("/proc/sys/net/ipv4/conf/all/route_localnet").write_text("1")
        run(f"ip link set link0 up mtu {MTU} txqueuelen 20000")
        run(f"ip route add {FAR} dev link0 src 127.0.0.1 table local")
        run(f"iptables -w -t nat -A {self.match} -j DNAT --to {FAR}")
        threading.Thread(target=self.carry, daemon=True).start()
        # Connections that were made before would not cross the link.
        run(f"iptables -w -A {self.match} ! -d {FAR} -j REJECT --reject-with tcp-reset")

    def refuse(self, is_refusing):
        run(f"iptables -w -{'A' if is_refusing else 'D'} {self.match} -j REJECT --reject-with tcp-reset")

    def carry(self):
        queues, free_at = [collections.deque(), collections.deque()], [0, 0]
        while True:
            due = min((queue[0][0] for queue in queues if queue), default=time.monotonic() + 1)
            if select.select([self.device], [], [], max(0, due - time.monotonic()))[0]:
                packet, now = os.read(self.device, 65536), time.monotonic()
                is_forward = int.from_bytes(packet[22:24]) in self.ports
                if packet[0] == 0x45 and free_at[is_forward] - now < QUEUE:
                    free_at[is_forward] = max(now, free_at[is_forward]) + len(packet) / self.rate
                    swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                    queues[is_forward].append((free_at[is_forward] + self.delay / 2, swapped))
                    self.carried += is_forward * (len(packet) - 20 - 4 * (packet[32] >> 4))
            for queue in queues:
                while queue and queue[0][0] <= time.monotonic():
                    os.write(self.device, queue.popleft()[1])


def cpu_seconds(operator):
    stats = (pathlib.Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[1].split() for node in operator["nodes"])
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def cores_during(operator, seconds):
    before = cpu_seconds(operator)
    time.sleep(seconds)
    return (cpu_seconds(operator) - before) / seconds


def check():
    if ctypes.CDLL(None, use_errno=True).unshare(0x40000000):
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")
    run("ip link set lo up")
    ports = set()
    text = lambda name: task(name, vdaf='{ type = "histogram", length = 32, chunk_length = 6 }')
    if IS_OTHER:
        local = local_up(task("unused"), "--set", "cores=2", "--shards", "2")
        front = lambda request, body: ports.add(request.server.server_port) or plain_dap(local, request, body)
        shared = {name: Shared(local, text(name), 18, front, name) for name in ("t", "small")}
        send = lambda name, at, count: shared[name].must_upload(at, count, patience=300)
        total = lambda name, at: shared[name].collect("--at", at, timeout=f"{LIMIT}s")
    else:
        local = local_up(text("t") + text("small"), "--set", "cores=2", "--shards", "2")
        ports.update(port_of(node) for node in local["helper"]["nodes"])
        send = lambda name, at, count: upload(name, at, [1] * count)
        total = lambda name, at: collect(name, at, f"{LIMIT}s")
    leader = local["leader"]
    pending = lambda name="t": sum(row["pending"] for row in rows_of(leader, name))

    def count(name, reports):
        send(name, hour(9), reports)
        need(120, lambda: not pending(name), "the reports count on a link without limits")

    count("small", 100), count("t", 100)
    link = Link(ports)
    count("t", 60_000)
    backlog = int(KBIT * 125 * SECONDS / REPORT_BYTES)
    awaited, idle = max(100, backlog // 50), cores_during(leader, 3)

    def open_link():
        link.rate, link.delay = KBIT * 125, DELAY
        return time.monotonic(), link.carried, cpu_seconds(leader)

    def time_of_result(name, at, reports):
        began = time.monotonic()
        is_right = total(name, at).get("count") == reports
        return f"{time.monotonic() - began:.1f} s" if is_right else "never"

    link.refuse(True) if HAS_OUTAGE else (start := open_link())
    send("t", hour(4), backlog - awaited), send("t", hour(2), awaited)
    if HAS_OUTAGE:
        time.sleep(3)
        down = cores_during(leader, 5)
        start = open_link()
        link.refuse(False)

    def results():
        time.sleep(SECONDS / 6)
        send("small", hour(2), 100)
        return time_of_result("small", hour(2), 100), time_of_result("t", hour(2), awaited)

    def trace():
        while True:
            before = link.carried
            time.sleep(2)
            print(f"{(link.carried - before) / KBIT / 2.5:.0f}%", end=" ", flush=True)

    if "--trace" in sys.argv:
        threading.Thread(target=trace, daemon=True).start()
    waits = concurrent.futures.ThreadPoolExecutor().submit(results)
    within(LIMIT, lambda: not pending(), gap=0.25)
    took, carried, cpu = (now - then for now, then in zip(open_link(), start))
    left = pending()
    useful = (backlog - left + 100) * REPORT_BYTES
    link.rate = float("inf") if left else link.rate
    small, batch = waits.result()
    is_exact = not left and total("t", hour(4)).get("count") == backlog - awaited
    cores = f"{idle:.2f} idle, " + (f"{down:.2f} in the outage, " if HAS_OUTAGE else "") + f"{cpu / took:.2f} draining"
    return is_exact, (
        f"{KBIT} kbit/s, {DELAY * 1000:.0f} ms: {backlog - left} of {backlog} reports in {took:.0f} s, "
        f"{useful / took / KBIT / 1.25:.0f}% of the link, {100 * (carried / useful - 1):.1f}% extra. "
        f"A small task's result took {small}, and an awaited batch's {batch}. The Leader's cores: {cores}"
    )


main(check)
