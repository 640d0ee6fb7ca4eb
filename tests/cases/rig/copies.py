"""What the cases about copied and mixed data directories share, beyond `rig` and `disks`."""

import struct
from rig.disks import *
from rig.wire import folder_via, head_of, plain_front, receipt, status_on, tls_socket

LANE = 1


def entries(path):
    """The term and index of each record in a segment's file. Headers are not encrypted."""
    data, at, found = path.read_bytes(), 0, []
    while len(data) >= at + 40:
        term, index, _, first, closes, low, head, body = struct.unpack_from("<QQBBBBII", data, at)
        if index != int(path.name) + len(found) or not any(data[at : at + 40]):
            break
        found.append((term, index))
        at += 40 + head + (first >> 1 << 8 | low) + body
        at += -at % 4096 if closes else 0
    return found


def requests(local, at, value, count, size):
    """So many requests of `size` reports each, which no node has seen."""
    made = []

    def keep(request, body):
        if request.command != "GET":
            made.append((request.command, request.path, request.headers["content-type"], body))
            return 200, b"", [("content-type", receipt(body))]

    via = folder_via(local, plain_front(local["leader"], keep))
    splitsum("upload", "--dir", via, "t", "--input", "-", "--at", at, input=f"{value}\n" * (count * size))
    reports = b"".join(one[3] for one in made)
    step = len(reports) // count
    return [(*made[0][:3], reports[start : start + step]) for start in range(0, len(reports), step)]


def post(link, request):
    link.sendall(head_of(request, f"Content-Length: {len(request[3])}") + request[3])
