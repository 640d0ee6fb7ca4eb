"""The manual's nginx relay, with only its names and files filled in."""

from rig.between import *

MANUAL = pathlib.Path(__file__).resolve().parents[3] / "docs/guides/relay.md"


def start_relay(leader, workers=1, change=lambda block: block):
    """Returns its URL. Its certificate is relay.pem."""
    port = free_port()
    identity = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=relay -keyout relay.key -out relay.pem"
    uses = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run(f"openssl req -x509 {identity} {uses}".split(), cwd=WORK, check=True, capture_output=True)
    block = change(re.search(r"(?s)```nginx\n(.*?)```", MANUAL.read_text())[1])
    servers = "".join(rf"server 127.0.0.1:{port_of(node)}\1" for node in leader["nodes"])
    block = re.sub(r"server leader.example:443(.*)", servers, block)
    block = block.replace("listen 443", f"listen 127.0.0.1:{port}").replace("leader.example", "localhost")
    block = block.replace("/etc/ssl/certs/ca-certificates.crt", leader["ca"])
    paths = "".join(f"{use}_temp_path temp;" for use in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    (WORK / "nginx.conf").write_text(
        f"daemon off; worker_processes {workers}; worker_rlimit_nofile 16384; pid nginx.pid; "
        f"events {{ worker_connections 16384; }} http {{{paths} {block}}}"
    )
    nginx = launch(program("nginx"), "-p", WORK, "-c", WORK / "nginx.conf", "-e", WORK / "nginx.log")
    # Its workers would outlive a kill.
    undo.callback(nginx.wait)
    undo.callback(nginx.terminate)
    within(10, (WORK / "nginx.pid").exists)
    return f"https://127.0.0.1:{port}/"
