"""Runs moto, an S3 server that we did not write, with one bucket, until stdin closes.

Arguments: the bucket, then any request headers that the server is to ignore. If RECORD names a
file, each request is added to it as a line of JSON.
"""

import json
import logging
import os
import sys
import threading
import urllib.request

from moto.moto_server.werkzeug_app import create_backend_app
from werkzeug.serving import make_server

bucket, *ignored = sys.argv[1:]
logging.getLogger("werkzeug").setLevel(logging.ERROR)
moto = create_backend_app("s3")


def app(environ, start_response):
    for header in ignored:
        environ.pop("HTTP_" + header.upper().replace("-", "_"), None)
    if "RECORD" in os.environ:
        with open(os.environ["RECORD"], "a") as record:
            print(json.dumps({k: v for k, v in environ.items() if k.isupper()}), file=record)
    return moto(environ, start_response)


# One request at a time: moto checks a condition and then writes, with no lock between.
server = make_server("127.0.0.1", 0, app, threaded=False)
threading.Thread(target=server.serve_forever, daemon=True).start()
url = f"http://127.0.0.1:{server.port}/{bucket}"
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
direct.open(urllib.request.Request(url, method="PUT"))
print(url, flush=True)
sys.stdin.read()
