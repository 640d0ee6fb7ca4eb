"""What the cases in this folder share: a pair of local clusters, driven through the documented commands.

A case is run as `CASE SPLITSUM`. It exits 0 if the behaviour is right, 1 if it is wrong and 2 if it could not be set
up. Its last line says what it saw.
"""

import base64, contextlib, http.client, http.server, json, os, pathlib, shutil, signal, ssl, subprocess, sys, tempfile
import threading, time, urllib.error, urllib.parse, urllib.request

BINARY = os.path.abspath(sys.argv[1])
WORK = pathlib.Path(tempfile.mkdtemp(prefix="case-"))
ENVIRONMENT = {**os.environ, "HOME": str(WORK), "XDG_CACHE_HOME": str(WORK / "cache")}
for _name in "XDG_STATE_HOME", "HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy":
    ENVIRONMENT.pop(_name, None)
BEGAN = int(time.time())
undo = contextlib.ExitStack()


def splitsum(*args, must=True, binary=BINARY, timeout=600, prefix=(), **options):
    command = [*prefix, binary, *map(str, args)]
    done = subprocess.run(
        command, cwd=WORK, env=ENVIRONMENT, capture_output=True, text=True, timeout=timeout, **options
    )
    if must and done.returncode:
        raise RuntimeError(f"splitsum {args[0]}: {last_line(done.stderr)}")
    return done


def spawn(*args, binary=BINARY, stdout=subprocess.DEVNULL):
    command = [binary, *map(str, args)]
    child = subprocess.Popen(command, cwd=WORK, env=ENVIRONMENT, stdout=stdout, stderr=subprocess.DEVNULL, text=True)
    undo.callback(child.wait)
    undo.callback(child.kill)
    return child


def last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def task(name="t", dap=18, vdaf='{ type = "histogram", length = 32 }', precision="1h", minimum=100):
    return f'[[task]]\nname = "{name}"\ndap = {dap}\nvdaf = {vdaf}\ntime_precision = "{precision}"\nmin_batch_size = {minimum}\n'


def local_up(tasks=None, *extra, **options):
    """Starts both clusters in the folder `dap`, or restarts their stopped nodes. Returns local.json."""
    if tasks:
        (WORK / "tasks.toml").write_text(tasks)
        extra += ("--tasks", "tasks.toml")
    undo.callback(splitsum, "local", "down", "--dir", "dap", must=False)
    splitsum("local", "up", "--dir", "dap", *extra, **options)
    return json.loads((WORK / "dap/local.json").read_text())


def hour(ago):
    """It counts from the case's start, so that it names one hour even if the next begins meanwhile."""
    return BEGAN // 3600 * 3600 - ago * 3600


def upload(name, at, values, **options):
    lines = "".join(f"{value}\n" for value in values)
    return splitsum("upload", "--dir", "dap", name, "--input", "-", "--at", at, input=lines, **options)


def collect(name, at, timeout="60s", **options):
    done = splitsum("collect", "--dir", "dap", name, "--at", at, "--timeout", timeout, "--json", must=False, **options)
    return json.loads(done.stdout) if done.returncode == 0 else {"error": last_line(done.stderr)}


def is_running(pid):
    with contextlib.suppress(OSError):
        # The first thread is a zombie before the others have let go of the node's files.
        return (
            pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z"
            or len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    return False


def stop(node, how=signal.SIGKILL):
    os.kill(node["pid"], how)
    if not within(60, lambda: not is_running(node["pid"]), gap=0.05):
        raise RuntimeError(f"{node['name']} did not stop")


def readiness(node):
    """The status of a node's /readyz, or None if it does not answer. A full cluster's 200, which only keeps it in the balancer, counts as 503."""
    try:
        reply = urllib.request.urlopen(node["metrics_url"].replace("/metrics", "/readyz"), timeout=2)
        return 503 if reply.read().strip() == b"full" else reply.status
    except urllib.error.HTTPError as error:
        return error.code
    except (OSError, http.client.HTTPException):
        return None


def connect(operator, timeout=30):
    url = urllib.parse.urlsplit(operator["url"])
    trust = ssl.create_default_context(cafile=operator["ca"])
    return http.client.HTTPSConnection(url.hostname, url.port, context=trust, timeout=timeout)


def front(operator, intercept, until=undo):
    """Stops the operator's first node, and puts a proxy for the second at its address, which the tasks publish.

    `intercept` returns a status and a body, or None to pass a request on. Returns the proxy's certificate.
    """

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def serve(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            answer, headers = intercept(self, body), []
            if answer is None:
                with contextlib.closing(connect({**operator, "url": operator["nodes"][1]["url"]})) as upstream:
                    upstream.request(self.command, self.path, body, dict(self.headers))
                    reply = upstream.getresponse()
                    answer, headers = (reply.status, reply.read()), reply.getheaders()
            self.send_response_only(answer[0])
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("content-length", len(answer[1]))
            self.end_headers()
            self.wfile.write(answer[1])

        do_GET = do_PUT = do_POST = do_DELETE = serve

    port = urllib.parse.urlsplit(operator["url"]).port
    key, certificate = WORK / f"{port}.key", WORK / f"{port}.pem"
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ec",
            "-pkeyopt",
            "ec_paramgen_curve:P-256",
            "-nodes",
            "-subj",
            "/CN=proxy",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-addext",
            "basicConstraints=CA:FALSE",
            "-keyout",
            key,
            "-out",
            certificate,
        ],
        check=True,
        capture_output=True,
    )
    stop(operator["nodes"][0], signal.SIGINT)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Proxy)
    server.handle_error = lambda *_: None
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    until.callback(server.server_close)
    until.callback(server.shutdown)
    return certificate


def base64url(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def within(seconds, holds, gap=0.5):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(gap)
    return True


def main(check):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    # A shell's background job ignores SIGINT. Nodes would inherit that, and miss one that is sent as they start.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with undo:
            undo.callback(shutil.rmtree, WORK, ignore_errors=True)
            is_right, seen = check()
    except Exception as error:
        print(f"ERROR: the case could not be set up: {error!r}")
        sys.exit(2)
    print(f"{'PASS' if is_right else 'FAIL'}: {seen}")
    sys.exit(0 if is_right else 1)
