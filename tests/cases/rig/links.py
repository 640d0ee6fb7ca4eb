"""TCP relays in front of the ports on which a cluster's nodes call each other, so that single links can be cut or slowed."""

from rig.wire import *
import queue, struct


class Relay:
    """Listens at a node's published cluster address. The node itself moves to another port, and is restarted.

    `delay_of` is given the inode of each caller's socket. It returns a function that says how many seconds to hold the
    next bytes for, or None to break the connection.
    """

    @setting_up()
    def __init__(self, node, delay_of=lambda inode: lambda: 0):
        config = pathlib.Path(node["config"])
        text = config.read_text()
        self.port, self.target = int(re.search(r'(?m)^cluster = ".*:(\d+)"', text)[1]), free_port()
        self.delay_of, self.sockets = delay_of, []
        stop(node, signal.SIGINT)
        config.write_text(re.sub(r"(?m)^cluster = .*", f'cluster = "127.0.0.1:{self.target}"', text))
        self.open()
        undo.callback(self.close)
        node["pid"] = spawn("node", "--config", config).pid

    def open(self):
        listener = socket.create_server(("127.0.0.1", self.port))
        self.sockets.append(listener)
        threading.Thread(target=self.accept, args=(listener,), daemon=True).start()

    def close(self):
        set_up_ends()
        while self.sockets:
            with contextlib.suppress(OSError), self.sockets.pop() as one:
                one.shutdown(socket.SHUT_RDWR)

    def accept(self, listener):
        with contextlib.suppress(OSError):
            while True:
                caller, (_, port) = listener.accept()
                try:
                    node = socket.create_connection(("127.0.0.1", self.target))
                except OSError:
                    caller.close()
                    continue
                self.sockets += caller, node
                delay = self.delay_of(inode_of(port, self.port))
                for one in caller, node:
                    one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for ends in (caller, node), (node, caller):
                    carry(*ends, delay)


def carry(source, sink, delay):
    held = queue.SimpleQueue()

    def read():
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and (wait := delay()) is not None:
                held.put((time.monotonic() + wait, data))
        held.put((0, b""))

    def write():
        with contextlib.suppress(OSError):
            while (item := held.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)
        sink.close()

    for work in read, write:
        threading.Thread(target=work, daemon=True).start()


def inode_of(port, peer_port):
    """Asks the kernel for this one socket on loopback, as sock_diag(7) says. The table of all of them can take seconds to read."""
    sock_diag, by_family, is_request, any_state, no_cookie = 4, 20, 1, -1, -1
    ends = struct.pack("!HH", port, peer_port) + socket.inet_aton("127.0.0.1").ljust(16, b"\0") * 2
    query = struct.pack("=BBxxi36sIq", socket.AF_INET, socket.IPPROTO_TCP, any_state, ends, 0, no_cookie)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, sock_diag) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(query), by_family, is_request) + query)
        kind, inode = struct.unpack_from("=4xH78xI", kernel.recv(4096))
    return inode if kind == by_family else None


def owns(pid, inode):
    for link in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(link) == f"socket:[{inode}]":
                return True
    return False


def local_leads(operator):
    """How many groups each node leads, as `status` prints it."""
    rows = splitsum("status", "--profile", operator["profile"], must=False).stdout.splitlines()
    return {row.split()[0]: row.split()[6] for row in rows if re.match(r"(leader|helper)-\d+ .* ready ", row)}


def settle(operator):
    """Waits until the cluster is healthy, and each of its first three nodes leads its share again."""
    is_even = lambda: sum(int(count) >= 5 for count in local_leads(operator).values()) >= 3
    if not within(60, lambda: is_healthy(operator["profile"], len(operator["nodes"])) and is_even()):
        raise RuntimeError("the cluster did not settle")
