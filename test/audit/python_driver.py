"""Makes the audit's calls through the Python package. It serves JSON over HTTP on the listener in descriptor 3."""

import base64
import contextlib
import json
import socket
import threading
from http.server import BaseHTTPRequestHandler

import ringcache

client = ringcache.Client()


def describe_result(result):
    if isinstance(result, OSError):
        return {"Error": {"Type": type(result).__name__, "Message": result.strerror}}
    if isinstance(result, bytes):
        return {"Data": base64.b64encode(result).decode()}
    return {"ETag": result.etag, "Size": result.size} if result else {}


def read_open_file(path, offset, length):
    with client.open(path) as file:
        file.seek(offset)
        data, failure = b"", None
        try:
            while chunk := file.read(min(length - len(data), 1 << 20)):
                data += chunk
        except OSError as error:
            failure = error
    return describe_result(file.version) | describe_result(data) | describe_result(failure)


def run_operation(operation, request):
    path = request["Paths"][0]
    match operation:
        case "stat":
            return list(map(describe_result, client.stat_batch(request["Paths"])))
        case "read":
            return list(map(describe_result, client.read_batch(request["Paths"])))
        case "open":
            return [read_open_file(path, request["Offset"], request["Length"])]
        case "list":
            entries = client.list_entries(path, delimiter=request["Delimiter"])
            return [{"Path": entry.path} | describe_result(entry.version) for entry in entries]
        case "put":
            with client.create(path, attributes=request["Attributes"]) as file:
                file.write(base64.b64decode(request["Data"]))
        case "prefetch":
            client.prefetch(request["Paths"])
        case "restore":
            client.restore(path, entry_id=request["EntryID"], destination=request["Paths"][1])
        case "copy":
            client.copy(*request["Paths"])
        case "delete":
            client.delete(path)
    return []


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        try:
            response = {"Results": run_operation(self.path[1:], request)}
        except OSError as error:
            response = describe_result(error)
        body = json.dumps(response).encode()
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    def handle(self):
        with self.request, contextlib.suppress(ConnectionError):  # The audit cancels some requests.
            super().handle()


listener = socket.socket(fileno=3)
listener.setblocking(True)
while True:
    threading.Thread(target=Handler, args=(*listener.accept(), None), daemon=True).start()
