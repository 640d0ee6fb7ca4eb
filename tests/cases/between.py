"""What the cases about the link between the operators share: a proxy before the Helper, and the ledgers' rows."""

from wire import *


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def pass_on(operator, request, body):
    """Sends a proxy's request to the operator. Returns the status, the body and the headers."""
    headers = {name: value for name, value in request.headers.items() if name.lower() != "content-length"}
    with contextlib.closing(connect(operator)) as upstream:
        upstream.request(request.command, request.path, body, headers)
        reply = upstream.getresponse()
        return reply.status, reply.read(), reply.getheaders()


def as_other_software(operator, request, body):
    """Like `pass_on`, for a Helper that answers no inquiry and gives none of splitsum's headers."""
    if body.endswith(b"splitsum inquiry"):
        return 404, b"Not Found", []
    status, reply, headers = pass_on(operator, request, body)
    return status, reply, [header for header in headers if not header[0].startswith("splitsum-")]


def is_real_job(request):
    return "aggregation_jobs" in request.path and "splitsum-test" not in request.headers


def link_through(local, name, intercept, *options):
    """Has the Leader reach this task's Helper through a proxy."""
    url = plain_front(local["helper"], intercept)
    splitsum("task", "link", name, "--profile", local["leader"]["profile"], "--helper-address", url, *options)


def rows_of(operator, name):
    return json.loads(splitsum("ledger", name, "--profile", operator["profile"], "--json").stdout)


def row_of(operator, name, at):
    return next((row for row in rows_of(operator, name) if row["start"] == at), collections.defaultdict(int))
