"""The replica that the console uses is cut off from the other voters, which go on serving."""

import http.client
import json
import time

from lab import CONTROL, Cluster, main, need, until


def get(path: str) -> tuple[int, bytes]:
    console = http.client.HTTPConnection("127.0.0.1", 7099, timeout=60)
    console.request("GET", path)
    response = console.getresponse()
    return response.status, response.read()


def check() -> str | None:
    c = Cluster().up()
    need("a payment", lambda: c.pays(*c.names))
    console = c.spawn("console", "--records")
    assert console.stdout and console.stdout.readline()
    need("the console", lambda: get("/v1/status")[0] == 200)
    used = json.loads(get("/v1/status")[1])["name"]
    assert get("/v1/record?key=ada")[0] == 200
    alone = next(n for n in c.names if n != used) if CONTROL else used
    others = [n for n in c.names if n != alone]
    c.cut([alone], others)
    time.sleep(5)
    need("the other two to serve", lambda: c.pays(*others))
    if not until(20, lambda: get("/v1/record?key=ada")[0] == get("/v1/versions")[0] == 200):
        return f"the cluster serves, and 25 s after the cut the console still gives {get('/v1/record?key=ada')}"
    return None


main(check)
