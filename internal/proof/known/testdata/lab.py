"""Real replicas on loopback, for the reproductions beside this file. TestReproductions runs each in namespaces of its own."""

import base64
import http.client
import json
import os
import shutil
import ssl
import subprocess
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NoReturn, TypeVar

T = TypeVar("T")
Json = dict[str, Any]

CONTROL = os.environ.get("CONTROL") == "1"  # leaves out the trigger, so that all must be right
BUILT, WORK = Path(os.environ["BUILT"]), Path(os.environ["TMPDIR"])
RULEBOOK = BUILT / "rulebook"
THREE = ("a1", "b1", "c1")


def main(check: Callable[[], str | None]) -> NoReturn:
    """Runs a check that returns what is wrong. It exits with 1 if anything is, 0 if not, and 2 if it could not tell."""
    code = 2
    try:
        assert os.getpid() == 1, "this changes mounts, so run it through TestReproductions"
        run("ip", "link", "set", "lo", "up")
        mount(Path("/dev/shm"), 1 << 10)
        mount(WORK, 64 << 10)
        wrong = check()
        print(f"WRONG: {wrong}" if wrong else "right")
        code = 1 if wrong else 0
    except Exception:
        traceback.print_exc()
        for log in sorted(WORK.glob("*.log")):
            print(log.name, *log.read_text().splitlines()[-10:], sep="\n    ")
    os._exit(code)  # The namespaces end with this process, and take every child and mount with them.


def run(*words: str | Path, feed: str = "") -> str:
    return subprocess.run(words, input=feed, stdout=subprocess.PIPE, text=True, check=True).stdout


def mount(path: Path, mib: int) -> None:
    run("mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", path)


def until(seconds: float, test: Callable[[], T]) -> T:
    """Returns the test's first true result, or its last."""
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


def need(what: str, test: Callable[[], T | None]) -> T:
    """Waits for something without which there can be no verdict."""
    result = until(120, test)
    assert result, f"waited in vain for {what}"
    return result


def noise(size: int) -> str:
    return base64.b64encode(os.urandom(size * 3 // 4)).decode()


class Cluster:
    """Voters with mutual TLS. A name's first letter is its site, and disks gives some a small volume, in MiB."""

    def __init__(self, names: Sequence[str] = THREE, disks: Mapping[str, int] = {}) -> None:
        self.names, self.dir = names, WORK / "prod"
        self.ports: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.connections: dict[tuple[int, str, str], http.client.HTTPSConnection] = {}
        os.environ["RULEBOOK_CREDENTIALS"] = str(self.dir / "operator")
        self.must("init", "--dir", self.dir, "--rules", BUILT / "notes.wasm", *[f"--replica={self.spec(n)}" for n in names])
        for name, mib in disks.items():
            self.volume(name).mkdir()
            mount(self.volume(name), mib)

    def address(self, name: str) -> str:
        port = self.ports.setdefault(name, 7100 + len(self.ports))
        return f"127.0.0.1:{port}"

    def spec(self, name: str) -> str:
        return f"{name}@{name[0].upper()}={self.address(name)}:{self.ports[name] + 100}"

    def volume(self, name: str) -> Path:
        return WORK / name

    def spawn(self, *words: str | Path) -> subprocess.Popen[str]:
        return subprocess.Popen([RULEBOOK, *words], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def cli(self, *words: str | Path, limit: float = 150) -> tuple[int, str]:
        """Returns a command's exit status and output. It is killed at the limit."""
        command = self.spawn(*words)
        try:
            said = command.communicate(timeout=limit)[0]
        except subprocess.TimeoutExpired:
            command.kill()
            said = command.communicate()[0]
        return command.returncode, said.strip()

    def must(self, *words: str | Path) -> str:
        code, said = self.cli(*words)
        assert code == 0, f"rulebook {words}: {said}"
        return said

    def start(self, *names: str) -> None:
        for name in names:
            if (first := self.dir / name / "data").exists():
                shutil.move(first, self.volume(name) / "data")
            flags = [f"--dir={self.dir / name}", f"--data={self.volume(name)}/data", "--feed-mib=16"]
            with open(WORK / f"{name}.log", "a") as file:
                self.processes[name] = subprocess.Popen([RULEBOOK, "serve", *flags], stdout=file, stderr=file)

    def up(self) -> "Cluster":
        self.start(*[n for n in self.names if n not in self.running()])
        self.must("status", "--wait", "120s")
        return self

    def running(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is None]

    def request(self, name: str, path: str, body: Json | None = None, who: str = "operator", key: str = "") -> Json:
        """Sends it once, on a connection that this thread keeps."""
        slot = threading.get_ident(), name, who
        if slot not in self.connections:
            tls = ssl.create_default_context(cafile=self.dir / who / "ca.pem")
            tls.load_cert_chain(self.dir / who / "cert.pem", self.dir / who / "key.pem")
            self.connections[slot] = http.client.HTTPSConnection(self.address(name), context=tls, timeout=5)
        connection = self.connections[slot]
        try:
            if body is None:
                connection.request("GET", path)
            else:
                connection.request("POST", path, json.dumps(body).encode(), {"Idempotency-Key": key} if key else {})
            answer: Json = json.load(connection.getresponse())
            return answer
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return {"code": "unanswered", "message": repr(error)}

    def call(self, name: str, method: str, who: str = "caller", key: str = "", **args: object) -> str:
        """Returns a call's outcome, or the code of its refusal."""
        answer = self.request(name, "/v1/call/" + method, args, who, key)
        return str(answer.get("outcome") or answer["code"])

    def pays(self, *names: str) -> bool:
        return all(self.call(name, "add", account="ada", amount=1) == "ok" for name in names)

    def probe(self, seconds: float) -> Counter[str]:
        """Counts what becomes of reads and small writes of an existing record, at every voter that runs."""
        results: Counter[str] = Counter()
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for name in self.running():
                results.update([self.call(name, "get", account="ada"), self.call(name, "add", account="ada", amount=1)])
            time.sleep(0.25)
        return results

    def status(self, name: str) -> Json:
        return self.request(name, "/v1/status")

    def knows(self, name: str, member: str) -> bool:
        return any(m["name"] == member for m in self.status(name)["voters"]["members"])


def load(count: int, call: Callable[[int], str], callers: int = 2, patience: float = 15) -> int:
    """Makes each call until it runs, and gives up once one has been refused for so many seconds. It returns how many ran."""
    refused = threading.Event()

    def insist(i: int) -> bool:
        if refused.is_set() or not until(patience, lambda: call(i) == "ok"):
            refused.set()
            return False
        return True

    with ThreadPoolExecutor(callers) as pool:
        return sum(pool.map(insist, range(count)))


def refusal(program: subprocess.Popen[str]) -> str | None:
    """Waits for a program to say that it is ready. If it ends instead, this returns what it said."""
    assert program.stdout
    said = ""
    for line in program.stdout:
        if line.startswith("ready"):
            threading.Thread(target=program.stdout.read, daemon=True).start()
            return None
        said += line
    return said or "it ended without a word"
