"""Public certificates that a case issues itself, and a store of the system's authorities that it controls."""

import datetime, ipaddress, socket
from rig.machines import *

(WORK / "no-authorities").mkdir()
ENVIRONMENT.update(SSL_CERT_FILE=str(STORE), SSL_CERT_DIR=str(WORK / "no-authorities"))
HOURS = [hour(ago) for ago in range(4)]


class Certificate:
    """An authority, or with `hosts` a server's certificate. It is self-signed unless it has an `issuer`. `life` is in seconds from now."""

    def __init__(self, name, issuer=None, hosts=(), life=(-86400, 86400 * 90), is_authority=None):
        from cryptography import x509
        from cryptography.hazmat.primitives import hashes, serialization as s
        from cryptography.hazmat.primitives.asymmetric import ec

        self.key, self.name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string(f"CN={name}")
        start, end = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=offset) for offset in life)
        issuer = issuer or self
        draft = x509.CertificateBuilder(
            issuer.name,
            self.name,
            self.key.public_key(),
            x509.random_serial_number(),
            start.replace(tzinfo=None),
            end.replace(tzinfo=None),
        )
        draft = draft.add_extension(
            x509.BasicConstraints(not hosts if is_authority is None else is_authority, None), True
        )
        if hosts:
            draft = draft.add_extension(
                x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host)) for host in hosts]), False
            )
        self.pem = draft.sign(issuer.key, hashes.SHA256()).public_bytes(s.Encoding.PEM).decode()
        self.key_pem = self.key.private_bytes(s.Encoding.PEM, s.PrivateFormat.PKCS8, s.NoEncryption()).decode()

    def install(self, name, *chain):
        """Makes this the certificate in the folder `name`, by swapping a link. Returns the options that give it to a node."""
        folder = pathlib.Path(tempfile.mkdtemp(dir=WORK))
        (folder / "tls.crt").write_text("".join(one.pem for one in (self, *chain)))
        (folder / "tls.key").write_text(self.key_pem)
        (WORK / "swap").symlink_to(folder)
        (WORK / "swap").rename(WORK / name)
        return ["--tls-certificate", WORK / name / "tls.crt", "--tls-key", WORK / name / "tls.key"]


def serve(certificate):
    """Every node that is made from now on gets the options that `certificate` returns for it."""
    options = Node.options
    Node.options = lambda node: [*options(node), *certificate(node)]


@setting_up()
def working_pair(issuer, *chain):
    """Two clusters that have counted an hour. The Leader trusts the system's authorities, and knows the Helper's first node."""
    leader = Cluster("leader", 3, shards=1)
    serve(lambda node: Certificate("helper", issuer, [node.host]).install(f"tls-{node.name}", *chain))
    helper = Cluster("helper", 3, shards=1)
    (WORK / "tasks.toml").write_text(task(vdaf='{ type = "histogram", length = 4 }'))
    splitsum("key", "new-collector", "collector.json")
    url = f"https://{helper['h1'].host}:8443/"
    leader.run("task", "propose", "tasks.toml", "--helper-url", url, "--collector-key", "collector.pub.json")
    helper.run("task", "accept", "t.offer.json")
    submit_to(leader, HOURS[2], "30s").check_returncode()
    if total(leader, HOURS[2]).get("count") != 100:
        raise RuntimeError("nothing was counted before the fault")
    return leader, helper


def submit_to(leader, at, timeout="4s"):
    """Uploads 100 reports, and returns the finished command."""
    options = "--ca", leader.ca, "--input", "-", "--at", at, "--timeout", timeout
    return splitsum("upload", "t.task.json", *options, input="1\n" * 100, must=False)
