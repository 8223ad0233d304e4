"""Real replicas on loopback, for the reproductions beside this file. TestReproductions runs each in namespaces of its own."""

import base64
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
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
        assert os.getpid() == 1, "this changes mounts and the firewall, so run it through TestReproductions"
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


def drop(packets: Iterable[str], hook: str = "output") -> None:
    rules = "".join(f"{match} drop\n" for match in packets)
    run("nft", "-f", "-", feed=f"table inet cut {{ chain {hook} {{ type filter hook {hook} priority 0;\n{rules}}}\n}}\n")


class Cluster:
    """Voters with mutual TLS. A name's first letter is its site, and disks gives some a small volume, in MiB."""

    def __init__(self, names: Sequence[str] = THREE, rules: str = "notes", disks: Mapping[str, int] = {}, domain: str = "") -> None:
        self.names, self.domain, self.dir = names, domain, WORK / "prod"
        self.ports: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.connections: dict[tuple[int, str, str], http.client.HTTPSConnection] = {}
        os.environ["RULEBOOK_CREDENTIALS"] = str(self.dir / "operator")
        self.must("init", "--dir", self.dir, "--rules", BUILT / f"{rules}.wasm", *[f"--replica={self.spec(n)}" for n in names])
        for name, mib in disks.items():
            self.volume(name).mkdir()
            mount(self.volume(name), mib)

    def address(self, name: str) -> str:
        port = self.ports.setdefault(name, 7100 + len(self.ports))
        return f"{name}.{self.domain}:{port}" if self.domain else f"127.0.0.1:{port}"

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

    def start(self, *names: str, log: int | None = None) -> None:
        """Each runs in the group that has its port's number, by which the firewall knows its packets."""
        for name in names:
            port = self.ports[name]
            if (first := self.dir / name / "data").exists():
                shutil.move(first, self.volume(name) / "data")
            flags = [f"--dir={self.dir / name}", f"--data={self.volume(name)}/data", f"--monitor=127.0.0.1:{port + 200}", "--feed-mib=16"]
            with open(WORK / f"{name}.log", "a") as file:
                self.processes[name] = subprocess.Popen([RULEBOOK, "serve", *flags], stdout=file, stderr=log or file, group=port)

    def up(self) -> "Cluster":
        self.start(*[n for n in self.names if n not in self.running()])
        self.must("status", "--wait", "120s")
        return self

    def running(self) -> list[str]:
        return [name for name, process in self.processes.items() if process.poll() is None]

    def stop(self, *names: str, how: signal.Signals = signal.SIGTERM) -> None:
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes[name].wait()

    def kill(self, *names: str) -> None:
        self.stop(*names, how=signal.SIGKILL)

    def forget_witnesses(self, *names: str) -> None:
        for name in names:
            [witness] = Path("/dev/shm").glob(f"rulebook-*/*-{name}")
            witness.unlink()

    def wipe(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.volume(name) / "data")

    def fill(self, name: str, leave_mib: int) -> None:
        """Another program takes nearly all of a voter's volume."""
        if (size := shutil.disk_usage(self.volume(name)).free - (leave_mib << 20)) > 0:
            run("fallocate", "-l", str(size), self.volume(name) / f"other-{leave_mib}")

    def fill_all(self) -> None:
        """Other programs take every voter's volume bit by bit, until calls get disk_full."""

        def full() -> bool:
            return self.call(self.names[0], "get", account="ada") == "disk_full"

        for mib in 40, 30, 24, 20, 16, 12, 10, 8, 6, 4:
            for name in self.names:
                self.fill(name, leave_mib=mib)
            if until(1.5, full):
                break
        need("disk_full", full)

    def hang_disk(self, name: str) -> None:
        pid, syncs = self.processes[name].pid, "fsync,fdatasync"
        subprocess.Popen(["strace", "-fqq", "-o/dev/null", f"-p{pid}", f"-etrace={syncs}", f"-einject={syncs}:delay_enter=600s"])
        need("strace", lambda: "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text())

    def cut(self, these: Sequence[str], those: Sequence[str]) -> None:
        """Drops all packets between two sets of voters. Callers still reach both."""
        drop(
            f"meta skgid {self.ports[sender]} tcp {end} {{ {self.ports[other]}, {self.ports[other] + 100} }}"
            for this in these
            for that in those
            for sender, other in ((this, that), (that, this))
            for end in ("sport", "dport")
        )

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

    def keep_paying(self, name: str, seconds: int) -> None:
        for _ in range(seconds):
            time.sleep(1)
            need("a payment", lambda: self.pays(name))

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

    def leader_first(self) -> list[str]:
        leader = need("a leader", lambda: next((n for n in self.running() if self.status(n).get("role") == "leader"), None))
        return [leader, *[n for n in self.names if n != leader]]

    def metric(self, name: str, metric: str) -> float:
        monitor = http.client.HTTPConnection("127.0.0.1", self.ports[name] + 200, timeout=30)
        monitor.request("GET", "/metrics")
        lines = monitor.getresponse().read().decode().splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(metric + " "))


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
