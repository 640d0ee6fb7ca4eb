"""Imported tasks, and a stand-in for a DAP-09 Helper that is not splitsum. It answers without decrypting anything."""

from rig import *
import struct

TOO_EARLY, REPLAYED, BAD_PROOF = 9, 1, 5
STARTS_AT = time.strftime('starts_at = "%Y-%m-%dT00:00:00Z"\n', time.gmtime(time.time() - 30 * 86400))
BASE_POINT = bytes([9]) + bytes(31)


def agreed(local, dap=9, helper_url=None):
    """The fields that two operators share for a new imported task."""
    credential = json.loads(pathlib.Path(local["tasks"][0]["collector_credential"]).read_text())
    config = struct.pack(">BHHHH", credential["id"], 32, 1, 1, 32) + base64.urlsafe_b64decode(
        credential["public_key"] + "=="
    )
    fields = dict(
        id=base64url(os.urandom(32)),
        leader_url=f"{local['leader']['url']}v{dap:02}/",
        helper_url=helper_url or f"{local['helper']['url']}v{dap:02}/",
        verify_key=base64url(os.urandom(16 if dap == 9 else 32)),
        collector_hpke_config=base64url(config),
        aggregator_token=base64url(os.urandom(24)),
        collector_token=credential["token"],
    )
    return fields if helper_url else {**fields, "helper_ca": local["helper"]["ca"]}


def give(verb, operator, text, fields, must=True, starts_at=STARTS_AT):
    """Runs `task import` or `task repair`."""
    text += "\n[task.agreed]\n" + "".join(f'{key} = "{value}"\n' for key, value in fields.items())
    for start in starts_at, "":  # 0.2.0 does not know the key.
        (WORK / "import.toml").write_text(text + start)
        done = splitsum("task", verb, "import.toml", "--profile", operator["profile"], must=False)
        if "unknown field" not in done.stderr:
            break
    if must and done.returncode:
        raise RuntimeError(f"task {verb}: {last_line(done.stderr)}")
    return done


def public_file(name, fields, vdaf, dap=9, precision=3600, minimum=100):
    (WORK / f"{name}.task.json").write_text(
        json.dumps(
            dict(
                id=fields["id"],
                name=name,
                draft=dap,
                vdaf=vdaf,
                leader_url=fields["leader_url"],
                helper_url=fields["helper_url"],
                time_precision_secs=precision,
                min_batch_size=minimum,
            )
        )
    )
    return f"{name}.task.json"


class Imported:
    """A task that each operator writes out by hand, for `task import` and `task repair`."""

    def __init__(self, local, name, dap):
        self.local, self.name, self.dap = local, name, dap
        self.credential = local["tasks"][0]["collector_credential"]
        self.agreed = {
            "id": base64url(os.urandom(32)),
            **{f"{side}_url": f"{local[side]['url']}v{dap:02}/" for side in ("leader", "helper")},
        }
        public = {"name": name, "draft": dap, "time_precision_secs": 3600, "min_batch_size": 100, **self.agreed}
        self.public = WORK / f"{name}.json"
        self.public.write_text(json.dumps({**public, "vdaf": {"histogram": {"length": 32, "chunk_length": 6}}}))
        collector = json.loads(pathlib.Path(self.credential).read_text())
        config = struct.pack(">BHHHH", collector["id"], 32, 1, 1, 32) + base64.urlsafe_b64decode(
            collector["public_key"] + "="
        )
        self.agreed.update(
            verify_key=base64url(os.urandom(32 if dap == 18 else 16)),
            collector_hpke_config=base64url(config),
            aggregator_token=base64url(os.urandom(24)),
            collector_token=collector["token"],
            helper_ca=local["helper"]["ca"],
        )

    def give(self, verb, side, more="", must=True, **changes):
        text = task(self.name, self.dap, '{ type = "histogram", length = 32, chunk_length = 6 }', **changes) + more
        return give(verb, self.local[side], text, self.agreed, must)

    def upload(self, at, number):
        cas = "--ca", self.local["leader"]["ca"], "--helper-ca", self.local["helper"]["ca"]
        return splitsum("upload", self.public, *cas, "--input", "-", "--at", at, input="1\n" * number, must=False)

    def collect(self, at, timeout="15s"):
        access = "--ca", self.local["leader"]["ca"], "--credential", self.credential
        done = splitsum("collect", self.public, *access, "--at", at, "--timeout", timeout, "--json", must=False)
        return json.loads(done.stdout) if done.returncode == 0 else {"error": last_line(done.stderr)}

    def row(self, at):
        rows = json.loads(splitsum("ledger", "--profile", self.local["leader"]["profile"], self.name, "--json").stdout)
        return next(row for row in rows if row["start"] == at)

    def passes_check(self):
        return (
            splitsum("task", "check", "--profile", self.local["leader"]["profile"], self.name, must=False).returncode
            == 0
        )


def reports_of(job):
    """Yields each report's ID, time and verifier share."""
    at = 9

    def opaque(width):
        nonlocal at
        length = int.from_bytes(job[at : at + width])
        at += width + length
        return job[at - length : at]

    while at < len(job):
        report, moment = job[at : at + 16], int.from_bytes(job[at + 16 : at + 24])
        at += 24
        opaque(4)
        at += 1
        opaque(2), opaque(4)
        yield report, moment, opaque(4)


def stand_in(judge, headers=lambda is_test: {}, now=time.time):
    """Starts the Helper, and returns its URL. `judge(id, time, verifier share, is_test)` gives a report's error code."""
    replies, lock = {}, threading.Lock()

    class Helper(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def reply(self, body, kind, more={}):
            self.send_response_only(200)
            for name, value in {
                "date": self.date_time_string(now()),
                "content-type": kind,
                "content-length": len(body),
                **more,
            }.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            config = struct.pack(">BHHHH", 7, 32, 1, 1, 32) + BASE_POINT
            self.reply(struct.pack(">H", len(config)) + config, "application/dap-hpke-config-list")

        def do_PUT(self):
            job, is_test = self.rfile.read(int(self.headers["content-length"])), "splitsum-test" in self.headers
            with lock:
                if (self.path, job) not in replies:
                    replies[self.path, job] = b"".join(
                        one[0] + bytes([2, judge(*one, is_test)]) for one in reports_of(job)
                    )
            body = replies[self.path, job]
            self.reply(struct.pack(">I", len(body)) + body, "application/dap-aggregation-job-resp", headers(is_test))

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Helper)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/v09/"
