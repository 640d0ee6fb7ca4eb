"""Certificates that a case issues itself."""

import datetime, ipaddress
from rig.base import *


class Certificate:
    """An authority, or with `hosts`, which are names or IPv4 addresses, a server's certificate. It is self-signed unless it has an
    `issuer`. `life` is in seconds from now.
    """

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
            named = lambda host: (
                x509.IPAddress(ipaddress.ip_address(host)) if host[-1].isdigit() else x509.DNSName(host)
            )
            draft = draft.add_extension(x509.SubjectAlternativeName(list(map(named, hosts))), False)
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
