"""A forward proxy, such as HTTPS_PROXY names."""

from rig.pods import *


def forward_proxy(locate):
    """Listens on 127.0.0.1:3128, takes the account reports:new, and connects to `locate(name, port)`. Returns the list of tries that it refuses."""
    refused = []

    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_CONNECT(self):
            if self.headers["proxy-authorization"] != "Basic " + base64.b64encode(b"reports:new").decode():
                refused.append(self.path)
                self.wfile.write(b'HTTP/1.1 407 No\r\nProxy-Authenticate: Basic realm="a"\r\nContent-Length: 0\r\n\r\n')
                return
            name, port = self.path.rsplit(":", 1)
            with socket.create_connection(locate(name, int(port))) as far:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                while data := (end := select.select([far, self.connection], [], [])[0][0]).recv(65536):
                    (self.connection if end is far else far).sendall(data)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 3128), Proxy)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return refused
