"""What some cases need beyond `rig`: raw connections, stand-in proxies, movable clocks and DNS names."""

from rig import *
import collections, ctypes, email.utils, fcntl, glob, re, socket, struct


def one_task_up(dap=9, vdaf='{ type = "count" }', precision="1h"):
    """Starts both clusters with one task, named t, whose minimum is 10. Returns local.json and that task."""
    local = local_up(task(dap=dap, vdaf=vdaf, precision=precision, minimum=10))
    return local, local["tasks"][0]


def launch(*command, **options):
    """Starts any program, until the case ends."""
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, "env": ENVIRONMENT, **options}
    child = subprocess.Popen(list(map(str, command)), cwd=WORK, **options)
    undo.callback(child.wait)
    undo.callback(child.kill)
    return child


def plain_front(operator, intercept):
    """Starts a plain HTTP proxy for an operator on loopback, and returns its URL. Every node goes on running.

    `intercept` returns a status, a body and headers, or None to pass a request on.
    """

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def serve(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            answer = intercept(self, body)
            if answer is None:
                with contextlib.closing(connect(operator)) as upstream:
                    upstream.request(self.command, self.path, body, dict(self.headers))
                    reply = upstream.getresponse()
                    answer = reply.status, reply.read(), reply.getheaders()
            self.send_response_only(answer[0])
            for name, value in answer[2]:
                if name.lower() != "content-length":
                    self.send_header(name, value)
            self.send_header("content-length", len(answer[1]))
            self.end_headers()
            self.wfile.write(answer[1])

        do_GET = do_PUT = do_POST = do_DELETE = serve

    http.server.ThreadingHTTPServer.request_queue_size = 256
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/"


def folder_via(local, leader, name="via"):
    """A folder for --dir that reaches the Leader at another address."""
    nodes = [{**local["leader"]["nodes"][0], "url": leader}]
    (WORK / name).mkdir(exist_ok=True)
    pathlib.Path(WORK, name, "local.json").write_text(
        json.dumps({**local, "leader": {**local["leader"], "nodes": nodes}})
    )
    return name


def make_uploads(local, count):
    """Requests that `splitsum upload` makes, which no node has seen: method, path, media type and body.
    Under DAP-18 a request holds many reports."""
    made = []

    def keep(request, body):
        if request.command != "GET":
            made.append((request.command, request.path, request.headers["content-type"], body))
            return 200, b"", []

    folder = folder_via(local, plain_front(local["leader"], keep))
    splitsum("upload", "--dir", folder, "t", "--input", "-", "--at", "2h ago", input="1\n" * count)
    return made


def ledger(local, column):
    """The sum of one column of the Leader's ledger."""
    rows = json.loads(splitsum("ledger", "t", "--profile", local["leader"]["profile"], "--json").stdout)
    return sum(row[column] for row in rows)


def refusals(local):
    rows = json.loads(splitsum("ledger", "t", "--profile", local["leader"]["profile"], "--json").stdout)
    return sum(sum(row.get("refused", {}).values()) for row in rows)


def is_healthy(profile, nodes=3):
    done = splitsum("status", "--profile", profile, "--json", must=False)
    status = json.loads(done.stdout or "{}")
    return status.get("healthy", False) and len(status["nodes"]) == nodes


def problems(profile):
    return json.loads(splitsum("status", "--profile", profile, "--json", must=False).stdout or "{}").get("problems")


def port_of(node):
    return urllib.parse.urlsplit(node["url"]).port


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def program(name):
    found = shutil.which(name, path=os.environ["PATH"] + ":/usr/sbin")
    if not found:
        raise RuntimeError(f"{name} is not installed")
    return found


def tally(outcomes):
    return ", ".join(f"{count} {outcome}" for outcome, count in collections.Counter(outcomes).most_common())


def tls_socket(operator, server_name=None, protocol=None, preamble=b""):
    """A TLS connection to an operator's first node. The certificate's chain is checked, and its name is not."""
    trust = ssl.create_default_context(cafile=operator["ca"])
    trust.check_hostname = False
    trust.set_alpn_protocols([protocol or "http/1.1"])
    plain = socket.create_connection(("127.0.0.1", port_of(operator)), timeout=20)
    plain.sendall(preamble)
    return trust.wrap_socket(plain, server_hostname=server_name)


def head_of(upload, *headers):
    method, path, media, _ = upload
    return "\r\n".join(
        [f"{method} {path} HTTP/1.1", "Host: localhost", f"Content-Type: {media}", *headers, "", ""]
    ).encode()


def status_on(stream):
    reply = http.client.HTTPResponse(stream)
    reply.begin()
    reply.read()
    return reply.status


def send_plain(port, upload, timeout=20):
    """Sends an upload to a proxy on loopback. Returns the status, or the name of the error."""
    method, path, media, body = upload
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)) as link:
        try:
            link.request(method, path, body, {"Content-Type": media})
            return link.getresponse().status
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__


def preflight(operator, path, method, headers):
    """Asks as a browser does before a request from a page of another origin. Returns the reply's headers."""
    with contextlib.closing(connect(operator)) as link:
        link.request(
            "OPTIONS",
            path,
            headers={
                "Origin": "https://shop.example",
                "Access-Control-Request-Method": method,
                "Access-Control-Request-Headers": ",".join(headers),
            },
        )
        return link.getresponse().headers


def unlisted(reply, headers):
    allowed = {name.strip().lower() for name in reply.get("access-control-allow-headers", "").split(",")}
    return [] if "*" in allowed else [name for name in headers if name not in allowed]


def with_movable_clocks(operator, nodes):
    """Restarts these nodes under libfaketime. Returns a function that sets their wall clocks so many seconds ahead."""
    libraries = glob.glob("/usr/lib*/**/faketime/libfaketimeMT.so.1") + glob.glob(
        "/usr/lib*/faketime/libfaketimeMT.so.1"
    )
    if not libraries:
        raise RuntimeError("libfaketime is not installed")
    offset = WORK / "offset"
    offset.write_text("+0\n")
    settings = {
        "LD_PRELOAD": libraries[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }
    for node in nodes:
        stop(node, signal.SIGINT)
        pid = launch(BINARY, "node", "--config", node["config"], env={**ENVIRONMENT, **settings}).pid
        for name in f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}":
            undo.callback(pathlib.Path("/dev/shm", name).unlink, missing_ok=True)
        if not within(30, lambda: is_healthy(operator["profile"])):
            raise RuntimeError(f"{node['name']} did not come back")

    def lead_of(node):
        with contextlib.closing(connect({**operator, "url": node["url"]})) as link:
            link.request("GET", "/v09/hpke_config")
            shown = link.getresponse().headers["date"]
        return email.utils.parsedate_to_datetime(shown).timestamp() - time.time()

    def step(seconds):
        offset.with_suffix(".new").write_text(f"{seconds:+}\n")
        offset.with_suffix(".new").replace(offset)
        # A cached Date header may never go back, so only a step forward is confirmed.
        if not within(15, lambda: all(lead_of(node) > seconds - 30 for node in nodes)):
            raise RuntimeError("the nodes' clocks did not move")

    return step


def isolate():
    """Moves this process into network and mount namespaces of its own, with nothing but a loopback device."""
    user, group = os.getuid(), os.getgid()
    if ctypes.CDLL(None, use_errno=True).unshare(0x10000000 | 0x40000000 | 0x20000):  # user, network and mount
        raise OSError(ctypes.get_errno(), "this machine does not allow namespaces")
    for name, text in ("setgroups", "deny"), ("uid_map", f"0 {user} 1"), ("gid_map", f"0 {group} 1"):
        pathlib.Path("/proc/self", name).write_text(text)
    with socket.socket() as handle:
        fcntl.ioctl(handle, 0x8914, struct.pack("16sH22x", b"lo", 0x49))


def use_hosts(text):
    """Shows this process, and those that it starts, this text as their hosts file."""
    path = WORK / "hosts"
    path.write_text("127.0.0.1 localhost\n" + text)
    if ctypes.CDLL(None, use_errno=True).mount(bytes(path), b"/etc/hosts", None, 4096, None):  # a bind mount
        raise OSError(ctypes.get_errno(), "cannot mount a hosts file")


def found(role, subnet, *init_options):
    """Starts a cluster whose three nodes are at 127.0.SUBNET.N, port 8443. Returns their processes, by address."""
    (WORK / role).mkdir()
    nodes, invite = {}, ["member", "invite", "--profile", f"{role}/admin.toml"]
    for number in 1, 2, 3:
        host, name = f"127.0.{subnet}.{number}", f"{role}-{number}"
        options = [
            "--dir",
            role,
            "--name",
            name,
            "--host",
            host,
            "--mark-dir",
            f"{WORK}/marks-{name}",
            "--disposable",
            "--metrics-listen",
            f"{host}:8445",
            "--set",
            "cores=1",
        ]
        if number == 1:
            splitsum("init", "--role", role, *options, *init_options)
        else:
            within(20, lambda: splitsum(*invite, must=False).returncode == 0)
            splitsum("join", "-", *options, input=splitsum(*invite).stdout)
        config = pathlib.Path(WORK, role, name, "node.toml")
        config.write_text(re.sub(r"(?m)^dap = .*", f'dap = "{host}:8443"', config.read_text()))
        nodes[host] = spawn("node", "--config", config)
    if not within(40, lambda: is_healthy(f"{role}/admin.toml")):
        raise RuntimeError(f"the {role}'s cluster did not form")
    return nodes


def agree_on_task(helper_url):
    (WORK / "tasks.toml").write_text(
        '[[task]]\nname = "t"\ndap = 18\nvdaf = { type = "count" }\ntime_precision = "1h"\nmin_batch_size = 100\n'
    )
    splitsum("key", "new-collector", "collector.json")
    splitsum(
        "task",
        "propose",
        "tasks.toml",
        "--profile",
        "leader/admin.toml",
        "--helper-url",
        helper_url,
        "--helper-ca",
        "helper/ca.pem",
        "--collector-key",
        "collector.pub.json",
    )
    splitsum("task", "accept", "t.offer.json", "--profile", "helper/admin.toml")


def first_address(name):
    addresses = [entry[4][0] for entry in socket.getaddrinfo(name, 8443, type=socket.SOCK_STREAM)]
    if len(addresses) != 3:
        raise RuntimeError(f"the resolver gives {len(addresses)} of the name's three addresses")
    return addresses[0]
